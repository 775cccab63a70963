package io.lineal.simulator.timed;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.task.TaskRange;
import io.lineal.simulator.plan.SimulatedPlan;
import io.lineal.simulator.plan.StageGraphBuilder;
import io.lineal.simulator.timed.JobShape.StageCost;
import java.util.Map;

/**
 * The attribution job, scaled linearly.
 *
 * @param scale the multiple of 100 million clicks
 * @param cpuFactor the multiple of the shape's CPU time per click
 */
public record TimedWorkload(JobShape shape, double scale, int taskCount, double cpuFactor) {
  public TimedWorkload(double scale, int taskCount) {
    this(JobShape.SHORT_ROWS, scale, taskCount, 1);
  }

  /** Returns the workload whose Parquet input has a size. */
  public static TimedWorkload createForInput(JobShape shape, double inputBytes, int taskCount) {
    return new TimedWorkload(shape, inputBytes / shape.getInputBytes(), taskCount, 1);
  }

  StageCost getBatchCost(BatchId batch) {
    StageCost cost = getStageCost(batch.stage().stageId());
    return cost.multiply(
        (double) batch.tasks().getTaskCount() / cost.getTaskCount(taskCount), cpuFactor);
  }

  private StageCost getStageCost(int stageId) {
    return shape.getCost(stageId).multiply(shape.isBroadcast(stageId) ? 1 : scale, 1);
  }

  /** Divides a batch's shuffle input between its producers, in the ratio of their outputs. */
  double getInputBytes(CoordinatorMessage.RunBatch run, StageAttempt input) {
    if (shape.isBroadcast(input.stageId())) {
      return getOutputBytes(input);
    }
    return getBatchCost(run.batch()).shuffleReadBytes()
        * getOutputBytes(input)
        / run.inputs().stream().mapToDouble(this::getOutputBytes).sum();
  }

  /** Returns the size of some partitions with all their columns. */
  double getPartitionBytes(StageAttempt attempt, TaskRange partitions) {
    return getOutputBytes(attempt) * partitions.getTaskCount() / getPartitionCount(attempt);
  }

  double getOutputBytes(StageAttempt attempt) {
    return getStageCost(attempt.stageId()).outputBytes();
  }

  int getPartitionCount(StageAttempt attempt) {
    return shape.getCost(attempt.stageId()).getPartitionCount(taskCount);
  }

  /**
   * Returns the share of the job's CPU time, which stands for the stage's share of the hot code.
   */
  double getCpuShare(int stageId) {
    return shape.getCost(stageId).cpuSeconds()
        / shape.getCosts().stream().mapToDouble(StageCost::cpuSeconds).sum();
  }

  SimulatedPlan createPlan(Map<String, String> settings) {
    StageGraphBuilder builder = shape.createBuilder(taskCount);
    settings.forEach(builder::setSetting);
    for (int stageId = 1; stageId <= shape.getCosts().size(); stageId++) {
      StageCost cost = getStageCost(stageId);
      // The planner estimates uncompressed bytes, about three times the stored ones.
      builder
          .getStage(stageId)
          .setEstimatedBytes(
              (long) (3 * (cost.scanBytes() + cost.lookupBytes() + cost.shuffleReadBytes())));
    }
    return builder.buildPlan();
  }
}
