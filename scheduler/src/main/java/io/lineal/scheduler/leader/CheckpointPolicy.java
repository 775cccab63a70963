package io.lineal.scheduler.leader;

import io.lineal.scheduler.api.CheckpointScope;
import io.lineal.scheduler.state.AttemptState;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.scheduler.state.StageState;
import io.lineal.scheduler.status.JobStatusFactory;

/** Decides which stages are copied. See journal/checkpoint-policy.md. */
final class CheckpointPolicy {
  /** From this many expected losses, a rollback is too likely to go without checkpoints. */
  private static final double NONDETERMINISTIC_STAGES_LOSS_COUNT = 0.1;

  /** Below this many workers, one loss takes so much output that recomputing it dominates. */
  private static final double SMALL_CLUSTER_WORKER_COUNT = 20;

  /** The rate at which one slot processes a stage's estimated input, before any is measured. */
  private static final double SLOT_BYTES_PER_SECOND = 200e6;

  /** Until the first batches finish, the completed share says nothing. */
  private static final double MIN_COMPLETED_SHARE = 0.05;

  /** However slow copies are, frequent repairs of repairs would never end. */
  private static final double MAX_COST_FACTOR = 4;

  private CheckpointPolicy() {}

  static boolean isCheckpointed(StageRun run) {
    DurableJob job = run.job.state;
    CheckpointScope requiredScope =
        run.stage.isDeterministic()
            ? CheckpointScope.ALL_STAGES
            : CheckpointScope.NONDETERMINISTIC_STAGES;
    return run.stage.isShuffle()
        && switch (run.job.checkpointMode) {
          case NEVER -> false;
          case ALWAYS -> true;
          case AUTO ->
              job.getGraph().isSharedAcrossCommits(run.stage.getId())
                  || job.getCheckpointScope().compareTo(requiredScope) >= 0;
        };
  }

  /** Returns worker count x estimated duration. */
  static double estimateWorkerSeconds(LeaderContext context, JobRun job) {
    double totalBytes = 1;
    double completedBytes = 0;
    for (StageState stage : job.state.getStages()) {
      double bytes = (double) stage.getPlan().estimatedBytes();
      AttemptState attempt = stage.findAttempt();
      totalBytes += bytes;
      if (attempt != null) {
        completedBytes +=
            bytes * attempt.getAcceptedTaskCount() / Math.max(1, attempt.getTaskCount());
      }
    }
    double elapsedSeconds = JobStatusFactory.getElapsedSeconds(job.state, context.getNowMillis());
    double seconds =
        Math.max(
            totalBytes / SLOT_BYTES_PER_SECOND / context.getSlotCount(),
            elapsedSeconds / Math.max(MIN_COMPLETED_SHARE, completedBytes / totalBytes));
    return context.workers.getConnectedWorkerCount() * seconds;
  }

  static CheckpointScope chooseScope(LeaderContext context, JobRun job, double workerSeconds) {
    if (workerSeconds * context.lossRate.getLossesPerSecond()
        <= NONDETERMINISTIC_STAGES_LOSS_COUNT) {
      return CheckpointScope.NO_STAGE;
    }
    double sizeFactor =
        Math.min(1, context.workers.getConnectedWorkerCount() / SMALL_CLUSTER_WORKER_COUNT);
    // A copy that takes longer than its segment's recomputation must prevent more stalls to pay.
    double costFactor =
        Math.clamp(CheckpointTargets.getRelativeCopyTime(context, job), 1, MAX_COST_FACTOR);
    double outageCount = workerSeconds * context.lossRate.getOutagesPerSecond();
    return outageCount > sizeFactor * costFactor * context.config.allStagesLossCount()
        ? CheckpointScope.ALL_STAGES
        : CheckpointScope.NONDETERMINISTIC_STAGES;
  }
}
