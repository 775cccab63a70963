package io.lineal.scheduler.progress;

import io.lineal.core.plan.StageInput;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.jobs.TaskClaims;
import io.lineal.scheduler.state.StageState;
import io.lineal.scheduler.workers.Execution;
import org.jspecify.annotations.Nullable;

/**
 * How much of a job's work is done, in slot time. A stage is projected from its own batches, or
 * else from the planner's estimate at the rate of the job's other stages. See journal/progress.md.
 *
 * @param remainingSeconds null until the job has read a row, and while it has no slot
 */
record WorkEstimate(double fraction, @Nullable Double remainingSeconds) {
  /** The cost of writing a byte to a shuffle or a table. Reading and processing one costs 1. */
  private static final double OUTPUT_BYTE_COST = 1.75;

  /**
   * The assumed output of a shuffle stage per input byte, until one of its batches has finished.
   */
  private static final double SHUFFLE_OUTPUT_RATIO = 0.5;

  /** The rate of a job that has finished no batch. */
  private static final double DEFAULT_SECONDS_PER_COST = 2.5e-9;

  /** A batch opens its input first, so its rows outweigh the expected rate only after this time. */
  private static final double PRIOR_SECONDS_PER_BATCH = 2;

  /** The round trips at the start and the end of a stage. */
  private static final double STAGE_LATENCY_SECONDS = 0.03;

  /** A batch that has read all its expected rows has still to finish its output. */
  private static final double MAX_READ_FRACTION = 0.9;

  /** The slot seconds of one stage, and the longest time that one of its batches still needs. */
  private record StageWork(double doneSeconds, double remainingSeconds, double longestSeconds) {}

  static WorkEstimate estimateJob(JobRuntime job, int slotCount, long nowMillis) {
    if (job.getRuns().stream().noneMatch(WorkEstimate::hasAdvanced)) {
      return new WorkEstimate(0, null);
    }
    double secondsPerCost = measureRate(job, slotCount);
    double doneSeconds = 0;
    double remainingSlotSeconds = 0;
    double remainingSeconds = 0;
    for (StageState stage : job.state.getStages()) {
      StageRuntime run = job.findRun(stage.getId());
      double expectedSeconds = secondsPerCost * estimateCost(stage, run);
      StageWork work =
          run == null
              ? new StageWork(0, expectedSeconds, 0)
              : measureStage(run, expectedSeconds, nowMillis);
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

  private static boolean hasAdvanced(StageRuntime run) {
    return run.attempt.getAcceptedTaskCount() > 0
        || run.claims.listExecutions().stream()
            .anyMatch(execution -> execution.getInputRowCount() > 0);
  }

  /**
   * The time of the first small stages is mostly latency, so the default rate counts as one more
   * wave, of at most a tenth of the job.
   */
  private static double measureRate(JobRuntime job, int slotCount) {
    double cost = 0;
    for (StageState stage : job.state.getStages()) {
      cost += estimateCost(stage, job.findRun(stage.getId())) / 10;
    }
    cost =
        Math.min(cost, Math.max(1, slotCount) * PRIOR_SECONDS_PER_BATCH / DEFAULT_SECONDS_PER_COST);
    double seconds = DEFAULT_SECONDS_PER_COST * cost;
    for (StageRuntime run : job.getRuns()) {
      seconds += run.attempt.getMetrics().wallNanos() / 1e9;
      cost += estimateCost(run.stage, run) * getAcceptedShare(run);
    }
    return seconds / cost;
  }

  private static double getAcceptedShare(StageRuntime run) {
    return (double) run.attempt.getAcceptedTaskCount() / Math.max(1, run.attempt.getTaskCount());
  }

  /** A table's output counts uncompressed, like the input from which it is encoded. */
  private static double estimateCost(StageState stage, @Nullable StageRuntime run) {
    double inputBytes = 1.0 + (double) stage.getPlan().estimatedBytes();
    double outputBytes = inputBytes;
    if (stage.findTarget() == null) {
      outputBytes =
          run == null || getAcceptedShare(run) == 0
              ? SHUFFLE_OUTPUT_RATIO * inputBytes
              : (double) run.attempt.getMetrics().outputBytes() / getAcceptedShare(run);
    }
    return inputBytes + OUTPUT_BYTE_COST * outputBytes;
  }

  private static StageWork measureStage(StageRuntime run, double expectedSeconds, long nowMillis) {
    double doneSeconds = run.attempt.getMetrics().wallNanos() / 1e9;
    if (run.attempt.isSealed() && !run.isActive()) {
      return new StageWork(doneSeconds, 0, 0);
    }
    double secondsPerWeight = run.sizer.getNanosPerWeight() / 1e9;
    if (secondsPerWeight == 0) {
      // A new leader has measured no batch, but its log has the time of the accepted ones.
      double acceptedWeight = getAcceptedShare(run) * (double) run.weights.getTotalWeight();
      secondsPerWeight =
          doneSeconds > 0 && acceptedWeight > 0
              ? doneSeconds / acceptedWeight
              : estimateRateFromRows(run, expectedSeconds, nowMillis);
    }
    double remainingSeconds = secondsPerWeight * (double) run.claims.pending.getWeight();
    double longestSeconds = 0;
    for (TaskClaims.Claim claim : run.claims.getClaims()) {
      Execution execution = claim.executions().getFirst();
      double ageSeconds = getAgeSeconds(execution, nowMillis);
      double delaySeconds =
          ageSeconds - secondsPerWeight * (double) run.weights.getWeight(claim.tasks());
      // An overdue batch is expected to take half of its delay again.
      double batchSeconds =
          execution.findReport() != null ? 0 : Math.max(-delaySeconds, delaySeconds / 2);
      doneSeconds += ageSeconds;
      remainingSeconds += batchSeconds;
      longestSeconds = Math.max(longestSeconds, batchSeconds);
    }
    return new StageWork(doneSeconds, remainingSeconds, longestSeconds);
  }

  /** A new leader counts a batch's age from its adoption, but gets its whole CPU time. */
  private static double getAgeSeconds(Execution execution, long nowMillis) {
    return Math.max(execution.getAgeMillis(nowMillis) / 1000.0, execution.getCpuNanos() / 1e9);
  }

  /** Returns the seconds per weight of a stage that has finished no batch. */
  private static double estimateRateFromRows(
      StageRuntime run, double expectedSeconds, long nowMillis) {
    double rowCount = (double) run.stage.getPlan().estimatedSourceRowCount();
    for (StageInput input : run.stage.getPlan().inputs()) {
      rowCount +=
          input.broadcast()
              ? 0
              : (double) run.job.state.getStage(input.stageId()).getAttempt().getRowCount();
    }
    double totalWeight = Math.max(1, (double) run.weights.getTotalWeight());
    double expectedRate = expectedSeconds / totalWeight;
    double seconds = 0;
    double readWeight = 0;
    for (Execution execution : run.claims.listExecutions()) {
      if (isRunning(execution) && execution.getInputRowCount() > 0) {
        double batchWeight = (double) run.weights.getWeight(execution.getBatch().tasks());
        double ageSeconds = getAgeSeconds(execution, nowMillis);
        // A batch that is still running long after its expected end has refuted that rate.
        double priorWeight =
            ageSeconds > PRIOR_SECONDS_PER_BATCH + 2 * batchWeight * expectedRate
                ? 0
                : Math.min(batchWeight, PRIOR_SECONDS_PER_BATCH / expectedRate);
        seconds += ageSeconds + priorWeight * expectedRate;
        readWeight +=
            priorWeight
                + Math.min(
                    totalWeight * (double) execution.getInputRowCount() / Math.max(1, rowCount),
                    MAX_READ_FRACTION * batchWeight);
      }
    }
    return readWeight == 0 ? expectedRate : seconds / readWeight;
  }
}
