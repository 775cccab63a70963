package io.lineal.simulator.timed;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.task.TaskRange;
import io.lineal.simulator.plan.PlanBuilder;
import io.lineal.simulator.plan.SimulatedPlan;
import io.lineal.simulator.timed.JobShape.StageCost;
import java.util.Map;

/**
 * The attribution job, scaled linearly.
 *
 * @param scale the multiple of 100 million clicks
 * @param cpuFactor the multiple of the shape's CPU time per click
 */
public record Workload(JobShape shape, double scale, int taskCount, double cpuFactor) {
  public Workload(double scale, int taskCount) {
    this(JobShape.SHORT_ROWS, scale, taskCount, 1);
  }

  /** Returns the workload whose Parquet input has a size. */
  public static Workload createForInput(JobShape shape, double inputBytes, int taskCount) {
    return new Workload(shape, inputBytes / shape.getInputBytes(), taskCount, 1);
  }

  StageCost getBatchCost(BatchId batch) {
    StageCost cost = shape.getCosts().get(batch.stage().stageId() - 1);
    double share = scale * batch.tasks().getTaskCount() / taskCount;
    return new StageCost(
        share * cpuFactor * cost.cpuSeconds(),
        share * cost.scanBytes(),
        share * cost.lookupBytes(),
        share * cost.shuffleReadBytes(),
        share * cost.outputBytes(),
        cost.producerIds());
  }

  /** Divides a batch's shuffle input between its producers, in the ratio of their outputs. */
  double getInputBytes(CoordinatorMessage.RunBatch run, StageAttempt input) {
    return getBatchCost(run.batch()).shuffleReadBytes()
        * getOutputBytes(input)
        / run.inputs().stream().mapToDouble(this::getOutputBytes).sum();
  }

  /** Returns the size of some partitions with all their columns. */
  double getPartitionBytes(StageAttempt attempt, TaskRange partitions) {
    return scale * getOutputBytes(attempt) * partitions.getTaskCount() / taskCount;
  }

  private double getOutputBytes(StageAttempt attempt) {
    return shape.getCosts().get(attempt.stageId() - 1).outputBytes();
  }

  SimulatedPlan createPlan(Map<String, String> settings) {
    PlanBuilder builder = shape.createBuilder(taskCount);
    settings.forEach(builder::setSetting);
    for (int stageId = 1; stageId <= shape.getCosts().size(); stageId++) {
      StageCost cost = shape.getCosts().get(stageId - 1);
      // The planner estimates uncompressed bytes, about three times the stored ones.
      builder
          .getStage(stageId)
          .setEstimatedBytes(
              (long)
                  (3 * scale * (cost.scanBytes() + cost.lookupBytes() + cost.shuffleReadBytes())));
    }
    return builder.buildPlan();
  }
}
