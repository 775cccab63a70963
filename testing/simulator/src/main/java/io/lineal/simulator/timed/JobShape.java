package io.lineal.simulator.timed;

import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.StageInput;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.List;

/**
 * A plan of the attribution job, with each stage's costs for 100 million clicks. They are from the
 * runs in journal/checkpoint-policy.md and journal/recovery-on-vms.md.
 */
public enum JobShape {
  /** Rows of 35 bytes, which every shuffle carries whole. */
  SHORT_ROWS(
      2,
      new StageCost(36.0, 3507e6, 0, 0, 3178e6),
      new StageCost(34.4, 0, 0, 3415e6, 3179e6, 1),
      new StageCost(1.5, 246e6, 0, 0, 210e6),
      new StageCost(9.5, 0, 0, 2199e6, 262e6, 2, 3),
      new StageCost(1.7, 0, 0, 261e6, 154e6, 4),
      new StageCost(43.3, 0, 0, 3330e6, 2636e6, 2, 5)),

  /** Rows of 137 bytes. The last stage scans the clicks again, and there is no input cache. */
  REALISTIC_ROWS(
      2,
      new StageCost(91, 13_700e6, 0, 0, 5720e6),
      new StageCost(56, 0, 0, 5960e6, 4180e6, 1),
      new StageCost(3.5, 140e6, 0, 0, 162e6),
      new StageCost(25, 0, 0, 3710e6, 209e6, 2, 3),
      new StageCost(3.5, 0, 0, 208e6, 134e6, 4),
      new StageCost(29, 0, 0, 3930e6, 568e6, 2, 5),
      new StageCost(184, 13_700e6, 0, 588e6, 11_850e6, 6)),

  /**
   * The plan of release 0.3.0 for the same rows: the random and the last stage look the clicks up.
   */
  CACHED_LOOKUPS(
      4,
      new StageCost(64, 13_700e6, 0, 0, 2140e6),
      new StageCost(9.5, 0, 0, 2250e6, 470e6, 1),
      new StageCost(4, 140e6, 0, 0, 163e6),
      new StageCost(58, 0, 3300e6, 690e6, 2000e6, 2),
      new StageCost(23, 0, 0, 1890e6, 238e6, 3, 4),
      new StageCost(3.6, 0, 0, 238e6, 134e6, 5),
      new StageCost(19, 0, 0, 2020e6, 410e6, 4, 6),
      new StageCost(170, 0, 13_700e6, 430e6, 11_470e6, 7)),
  /**
   * The default plan, from journal/exception-rows.md: one wide shuffle of keys, whose exceptions
   * pass through the random stage and the joins. Only the last stage reads the URLs. Stage 4 stands
   * for the four small broadcasts.
   */
  EXCEPTION_ROWS(
      7,
      new StageCost(4, 200e6, 0, 0, 0.15e6).withKind(StageKind.SAMPLE),
      new StageCost(0.07, 0, 0, 0.15e6, 1e3, 1).withKind(StageKind.BROADCAST),
      new StageCost(88, 5360e6, 0, 0, 5580e6, 2).withKind(StageKind.PAIRED),
      new StageCost(0.2, 16e3, 0, 0, 130e3).withKind(StageKind.BROADCAST),
      new StageCost(6, 140e6, 0, 0, 128e6, 4),
      new StageCost(54, 0, 0, 5690e6, 600e6, 3, 4, 5),
      new StageCost(9, 0, 0, 600e6, 560e6, 4, 6),
      new StageCost(13, 0, 0, 616e6, 177e6, 5, 7),
      new StageCost(5, 0, 0, 177e6, 135e6, 8),
      new StageCost(8, 0, 0, 645e6, 60e6, 7, 9),
      new StageCost(262, 8340e6, 5360e6, 200e6, 10_730e6, 6, 10).withKind(StageKind.PAIRED));

  enum StageKind {
    PARTITIONED,
    /** The scan with row ids, or the lookup whose batches follow that scan's. */
    PAIRED,
    /** It reads a sixteenth of the files, and writes one partition. */
    SAMPLE,
    /** It has one task, whose costs do not grow with the clicks. */
    BROADCAST
  }

  /**
   * The costs of one stage. A consumer reads only its columns, so inputs differ from outputs.
   *
   * @param lookupBytes of the first stage's table, which the input cache may hold
   */
  record StageCost(
      double cpuSeconds,
      double scanBytes,
      double lookupBytes,
      double shuffleReadBytes,
      double outputBytes,
      List<Integer> producerIds,
      StageKind kind) {
    StageCost(
        double cpuSeconds,
        double scanBytes,
        double lookupBytes,
        double shuffleReadBytes,
        double outputBytes,
        Integer... producerIds) {
      this(
          cpuSeconds,
          scanBytes,
          lookupBytes,
          shuffleReadBytes,
          outputBytes,
          List.of(producerIds),
          StageKind.PARTITIONED);
    }

    StageCost withKind(StageKind newKind) {
      return new StageCost(
          cpuSeconds, scanBytes, lookupBytes, shuffleReadBytes, outputBytes, producerIds, newKind);
    }

    StageCost multiply(double factor, double cpuFactor) {
      return new StageCost(
          factor * cpuFactor * cpuSeconds,
          factor * scanBytes,
          factor * lookupBytes,
          factor * shuffleReadBytes,
          factor * outputBytes,
          producerIds,
          kind);
    }

    int getTaskCount(int partitionCount) {
      return switch (kind) {
        case PARTITIONED, PAIRED -> partitionCount;
        case SAMPLE -> Math.ceilDiv(partitionCount, 16);
        case BROADCAST -> 1;
      };
    }

    /** Returns the partitions of the stage's output. */
    int getPartitionCount(int partitionCount) {
      return kind == StageKind.PARTITIONED || kind == StageKind.PAIRED ? partitionCount : 1;
    }
  }

  private final int randomStageId;

  @SuppressWarnings("ImmutableEnumChecker") // List.of returns an immutable list.
  private final List<StageCost> costs;

  JobShape(int randomStageId, StageCost... costs) {
    this.randomStageId = randomStageId;
    this.costs = List.of(costs);
  }

  int getRandomStageId() {
    return randomStageId;
  }

  List<StageCost> getCosts() {
    return costs;
  }

  StageCost getCost(int stageId) {
    return costs.get(stageId - 1);
  }

  boolean isBroadcast(int stageId) {
    return getCost(stageId).kind() == StageKind.BROADCAST;
  }

  /** Returns the bytes of the clicks, which some stage reads whole, and of the orders. */
  double getInputBytes() {
    double clickBytes =
        costs.stream()
            .mapToDouble(cost -> cost.scanBytes() + cost.lookupBytes())
            .max()
            .orElseThrow();
    double orderBytes =
        costs.stream()
            .filter(cost -> cost.kind() == StageKind.PARTITIONED && cost.shuffleReadBytes() == 0)
            .mapToDouble(StageCost::scanBytes)
            .min()
            .orElseThrow();
    return clickBytes + orderBytes;
  }

  StageGraphBuilder createBuilder(int taskCount) {
    StageGraphBuilder builder = new StageGraphBuilder(taskCount);
    for (int stageId = 1; stageId <= costs.size(); stageId++) {
      StageCost cost = getCost(stageId);
      StageGraphBuilder.Stage stage =
          builder
              .addStage(stageId == randomStageId ? Determinism.RANDOM : Determinism.DETERMINISTIC)
              .setTaskCount(cost.getTaskCount(taskCount))
              .setPartitionCount(cost.getPartitionCount(taskCount));
      cost.producerIds().forEach(id -> stage.addInput(new StageInput(id, isBroadcast(id), false)));
      if (cost.kind() == StageKind.PAIRED) {
        stage.addPairedScan();
      }
    }
    builder.getStage(costs.size()).writeTable("attributed_clicks", 0);
    return builder;
  }
}
