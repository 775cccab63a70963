package io.lineal.simulator.plan;

import io.lineal.client.Pool;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.StageInput;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** Draws chains, diamonds and forests of all three classes, with one to three outputs. */
public final class RandomPlans {
  private static final int[] PARTITION_COUNTS = {1, 2, 3, 4, 5, 6, 8, 12, 24, 40};
  private static final String[] CHECKPOINT_MODES = {"never", "never", "auto", "auto", "always"};
  private static final String[] ROLLBACK_LIMITS = {"1", "3", "3", "100"};

  private RandomPlans() {}

  public static SimulatedPlan createPlan(SplittableRandom random) {
    StageGraphBuilder builder =
        new StageGraphBuilder(PARTITION_COUNTS[random.nextInt(PARTITION_COUNTS.length)]);
    builder.setSetting("checkpoint", CHECKPOINT_MODES[random.nextInt(CHECKPOINT_MODES.length)]);
    builder.setSetting("shuffle.prefetch", random.nextBoolean() ? "always" : "auto");
    builder.setSetting("rollback.limit", ROLLBACK_LIMITS[random.nextInt(ROLLBACK_LIMITS.length)]);
    builder.setSetting(
        "checkpoint.target", List.of("peer", "store", "auto").get(random.nextInt(3)));
    int shuffleCount = random.nextInt(1, 6);
    // These clusters are too small for the default to use relays.
    builder.setSetting("shuffle.relay_threshold", shuffleCount % 3 == 2 ? "1g" : "auto");
    if (shuffleCount % 2 == 0) {
      builder.addJar();
    }
    BitSet unreadIds = new BitSet();
    for (int stageId = 1; stageId <= shuffleCount; stageId++) {
      StageGraphBuilder.Stage stage =
          addStage(builder, random, drawProducers(random, stageId - 1), unreadIds);
      if (random.nextInt(4) == 0) {
        stage.markSkewed();
      }
      unreadIds.set(stageId);
    }
    int outputCount = random.nextInt(3) == 0 ? random.nextInt(2, 4) : 1;
    if (shuffleCount >= 3) {
      builder.getStage(1).addPairedScan();
    }
    if (outputCount == 1 && shuffleCount == 3) {
      builder.getStage(1).markRefuted();
    }
    int commitGroup = 0;
    Set<String> writes = new HashSet<>();
    for (int outputIndex = 1; outputIndex <= outputCount; outputIndex++) {
      BitSet producerIds = drawProducers(random, shuffleCount);
      boolean last = outputIndex == outputCount;
      if (last) {
        producerIds.or(unreadIds);
      }
      StageGraphBuilder.Stage stage = addStage(builder, random, producerIds, unreadIds);
      if (last && shuffleCount >= 3) {
        stage.addPairedScan();
      }
      if (last && random.nextInt(6) == 0) {
        stage.writeResult(commitGroup);
      } else {
        // The planner combines the writes of a commit group to one table.
        String name = "t" + random.nextInt(3);
        while (!writes.add(name + " " + commitGroup)) {
          name += "x";
        }
        stage.writeTable(name, commitGroup);
      }
      commitGroup += random.nextInt(2);
    }
    return builder.buildPlan();
  }

  /**
   * Draws a chain of up to three stages, which may be large enough for its tasks to have owners.
   */
  public static SimulatedPlan createChain(SplittableRandom random, int taskCount) {
    StageGraphBuilder builder = new StageGraphBuilder(taskCount);
    builder.setSetting("checkpoint", CHECKPOINT_MODES[random.nextInt(CHECKPOINT_MODES.length)]);
    builder.setSetting("shuffle.prefetch", random.nextBoolean() ? "always" : "auto");
    builder.setSetting("progress.timeout_seconds", "30");
    StageGraphBuilder.Stage stage =
        builder
            .addStage(Determinism.DETERMINISTIC)
            .setEstimatedBytes((long) taskCount << random.nextInt(10, 28));
    for (int stageId = 1, lastId = random.nextInt(1, 4); stageId < lastId; stageId++) {
      stage = builder.addStage(Determinism.DETERMINISTIC, stageId);
    }
    stage.writeTable("t" + random.nextInt(3), 0);
    return builder.buildPlan();
  }

  /** Draws three pools, one with a minimum share and one that may have a timeout. */
  public static List<Pool> createPools(SplittableRandom random, boolean hasTimeout) {
    return List.of(
        Pool.DEFAULT,
        new Pool("reserved", 1, random.nextDouble(0.8), null),
        new Pool(
            "weighted",
            random.nextInt(1, 5),
            0,
            hasTimeout ? Double.valueOf(random.nextDouble(0.1, 10)) : null));
  }

  /** Favours the latest stage, which makes long chains. */
  private static BitSet drawProducers(SplittableRandom random, int candidateCount) {
    BitSet producerIds = new BitSet();
    for (int stageId = 1; stageId <= candidateCount; stageId++) {
      producerIds.set(stageId, random.nextInt(100) < (stageId == candidateCount ? 75 : 25));
    }
    return producerIds;
  }

  private static StageGraphBuilder.Stage addStage(
      StageGraphBuilder builder, SplittableRandom random, BitSet producerIds, BitSet unreadIds) {
    int draw = random.nextInt(20);
    StageGraphBuilder.Stage stage =
        builder.addStage(
            draw < 5
                ? Determinism.RANDOM
                : draw < 7 ? Determinism.ORDER_SENSITIVE : Determinism.DETERMINISTIC);
    if (draw == 7) {
      stage.markMislabelled();
    }
    // With the id, each determinism class occurs with both partitionings.
    if ((draw + stage.getId()) % 4 == 3) {
      stage.partitionByTask();
    }
    boolean partitioned = false;
    for (int producerId : producerIds.stream().toArray()) {
      boolean broadcast = random.nextInt(5) == 0;
      stage.addInput(new StageInput(producerId, broadcast, !broadcast && random.nextBoolean()));
      partitioned |= !broadcast;
    }
    unreadIds.andNot(producerIds);
    return partitioned ? stage : stage.setTaskCount(random.nextInt(1, 13));
  }
}
