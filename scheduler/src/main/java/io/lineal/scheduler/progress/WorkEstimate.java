package io.lineal.scheduler.progress;

import io.lineal.core.plan.StageInput;
import io.lineal.core.plan.StagePlan;
import io.lineal.scheduler.jobs.JobRun;
import io.lineal.scheduler.jobs.StageRun;
import io.lineal.scheduler.jobs.TaskClaims;
import io.lineal.scheduler.state.StageState;
import io.lineal.scheduler.workers.Execution;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How much of a job's work is done, in slot time. A started stage is projected from its own
 * batches, and any other from the planner's estimate, at the rate of the started ones. See
 * journal/progress.md.
 *
 * @param remainingSeconds null while no work is measured, or the job has no slot
 */
record WorkEstimate(double fraction, @Nullable Double remainingSeconds) {
  /**
   * Encoding and compressing a byte for a table costs this many times reading and processing it.
   */
  private static final double WRITE_COST_FACTOR = 2;

  /** The round trips at the start and the end of a stage. */
  private static final double STAGE_LATENCY_SECONDS = 0.03;

  /** A batch that has read all its expected rows has still to finish its output. */
  private static final double MAX_READ_FRACTION = 0.9;

  /** The slot seconds of one stage, and the longest time that one of its batches still needs. */
  private record StageWork(double doneSeconds, double remainingSeconds, double longestSeconds) {}

  static WorkEstimate estimateJob(JobRun job, int slotCount, long nowMillis) {
    List<StageState> stages = job.state.getStages();
    @Nullable StageWork[] works = new StageWork[stages.size()];
    double measuredSeconds = 0;
    double measuredCost = 0;
    for (StageRun run : job.getRuns()) {
      StageWork work = measureStage(run, nowMillis);
      works[run.stage.getId() - 1] = work;
      if (work != null) {
        measuredSeconds += work.doneSeconds() + work.remainingSeconds();
        measuredCost += estimateCost(run.stage);
      }
    }
    if (measuredCost == 0) {
      return new WorkEstimate(0, null);
    }
    double doneSeconds = 0;
    double remainingSlotSeconds = 0;
    double remainingSeconds = 0;
    for (StageState stage : stages) {
      StageWork work = works[stage.getId() - 1];
      if (work == null) {
        work = new StageWork(0, measuredSeconds / measuredCost * estimateCost(stage), 0);
      }
      doneSeconds += work.doneSeconds();
      remainingSlotSeconds += work.remainingSeconds();
      if (work.remainingSeconds() > 0) {
        int parallelism = Math.max(1, Math.min(slotCount, stage.getPlan().taskCount()));
        remainingSeconds +=
            STAGE_LATENCY_SECONDS
                + Math.max(work.remainingSeconds() / parallelism, work.longestSeconds());
      }
    }
    return new WorkEstimate(
        remainingSlotSeconds == 0 ? 1 : doneSeconds / (doneSeconds + remainingSlotSeconds),
        slotCount == 0 && remainingSlotSeconds > 0 ? null : remainingSeconds);
  }

  static boolean isRunning(Execution execution) {
    return execution.hasStarted() && execution.findReport() == null;
  }

  private static double estimateCost(StageState stage) {
    return (1.0 + (double) stage.getPlan().estimatedBytes())
        * (stage.findTarget() == null ? 1 : 1 + WRITE_COST_FACTOR);
  }

  /** Returns null if no batch of the attempt has finished or read a row. */
  private static @Nullable StageWork measureStage(StageRun run, long nowMillis) {
    double doneSeconds = run.attempt.getMetrics().wallNanos() / 1e9;
    if (run.attempt.isSealed() && !run.isActive()) {
      return new StageWork(doneSeconds, 0, 0);
    }
    double secondsPerWeight =
        run.sizer.getNanosPerWeight() > 0
            ? run.sizer.getNanosPerWeight() / 1e9
            : estimateRateFromRows(run, nowMillis);
    if (secondsPerWeight == 0) {
      return null;
    }
    double remainingSeconds = secondsPerWeight * (double) run.claims.pending.getWeight();
    double longestSeconds = 0;
    for (TaskClaims.Claim claim : run.claims.getClaims()) {
      Execution execution = claim.executions().getFirst();
      double expectedSeconds = secondsPerWeight * (double) run.weights.getWeight(claim.tasks());
      double ageSeconds = execution.getAgeMillis(nowMillis) / 1000.0;
      // An overdue batch is expected to take half of its delay again.
      double batchSeconds =
          execution.findReport() != null
              ? 0
              : Math.max(expectedSeconds - ageSeconds, (ageSeconds - expectedSeconds) / 2);
      doneSeconds += ageSeconds;
      remainingSeconds += batchSeconds;
      longestSeconds = Math.max(longestSeconds, batchSeconds);
    }
    return new StageWork(doneSeconds, remainingSeconds, longestSeconds);
  }

  /** Returns the seconds per weight of the running batches, judging by their input rows, or 0. */
  private static double estimateRateFromRows(StageRun run, long nowMillis) {
    StagePlan plan = run.stage.getPlan();
    double rowCount = (double) plan.estimatedSourceRowCount();
    for (StageInput input : plan.inputs()) {
      rowCount +=
          input.broadcast()
              ? 0
              : (double) run.job.state.getStage(input.stageId()).getAttempt().getRowCount();
    }
    double weightPerRow = (double) run.weights.getTotalWeight() / Math.max(1, rowCount);
    double seconds = 0;
    double readWeight = 0;
    for (Execution execution : run.claims.listExecutions()) {
      if (isRunning(execution) && execution.getInputRowCount() > 0) {
        seconds += execution.getAgeMillis(nowMillis) / 1000.0;
        readWeight +=
            Math.min(
                weightPerRow * (double) execution.getInputRowCount(),
                MAX_READ_FRACTION * (double) run.weights.getWeight(execution.getBatch().tasks()));
      }
    }
    return readWeight == 0 ? 0 : seconds / readWeight;
  }
}
