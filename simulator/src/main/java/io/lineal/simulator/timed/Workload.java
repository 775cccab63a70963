package io.lineal.simulator.timed;

import io.lineal.core.message.BatchId;
import io.lineal.simulator.plan.PlanBuilder;
import io.lineal.simulator.plan.SimulatedPlan;
import java.util.List;
import java.util.Map;

/**
 * The attribution job, scaled linearly from a measured run on 100 million clicks (4 workers of 4
 * cores, compiled code). journal/checkpoint-policy.md has that run.
 *
 * @param scale the multiple of 100 million clicks
 * @param cpuFactor the multiple of the measured CPU time per click
 */
public record Workload(double scale, int taskCount, double cpuFactor) {
  public Workload(double scale, int taskCount) {
    this(scale, taskCount, 1);
  }

  /** The costs of one stage. A consumer reads only its columns, so inputs differ from outputs. */
  record StageCost(
      double cpuSeconds, double scanBytes, double shuffleReadBytes, double outputBytes) {}

  private static final List<StageCost> MEASURED_COSTS =
      List.of(
          new StageCost(36.0, 3507e6, 0, 3178e6),
          new StageCost(34.4, 0, 3415e6, 3179e6),
          new StageCost(1.5, 246e6, 0, 210e6),
          new StageCost(9.5, 0, 2199e6, 262e6),
          new StageCost(1.7, 0, 261e6, 154e6),
          new StageCost(43.3, 0, 3330e6, 2636e6));

  /** Returns the workload whose Parquet input has a size. */
  public static Workload createForInput(double inputBytes, int taskCount) {
    return new Workload(
        inputBytes / MEASURED_COSTS.stream().mapToDouble(StageCost::scanBytes).sum(), taskCount);
  }

  StageCost getBatchCost(BatchId batch) {
    StageCost cost = MEASURED_COSTS.get(batch.stage().stageId() - 1);
    double share = scale * batch.tasks().getTaskCount() / taskCount;
    return new StageCost(
        share * cpuFactor * cost.cpuSeconds(),
        share * cost.scanBytes(),
        share * cost.shuffleReadBytes(),
        share * cost.outputBytes());
  }

  SimulatedPlan createPlan(Map<String, String> settings) {
    PlanBuilder builder = PlanBuilder.createAttributionJob(taskCount);
    settings.forEach(builder::setSetting);
    for (int stageId = 1; stageId <= MEASURED_COSTS.size(); stageId++) {
      StageCost cost = MEASURED_COSTS.get(stageId - 1);
      // The planner estimates uncompressed bytes, about three times the stored ones.
      builder
          .getStage(stageId)
          .setEstimatedBytes((long) (3 * scale * (cost.scanBytes() + cost.shuffleReadBytes())));
    }
    return builder.buildPlan();
  }
}
