package io.lineal.scheduler.leader;

import io.lineal.core.plan.Settings;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.scheduler.state.StageState;
import io.lineal.scheduler.status.JobStatusFactory;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Decides which stages are copied to the store. See journal/checkpoint-policy.md. */
final class CheckpointPolicy {
  private static final double MAX_EXPECTED_LOSS_COUNT = 0.1;

  /** The rate at which one slot processes a stage's estimated input, for want of a measurement. */
  private static final double SLOT_BYTES_PER_SECOND = 200e6;

  private CheckpointPolicy() {}

  static boolean isCheckpointed(SchedulerConfig config, StageRun run) {
    DurableJob job = run.job.state;
    return run.stage.isShuffle()
        && switch (run.job.checkpointMode) {
          case NEVER -> false;
          case ALWAYS -> true;
          case AUTO ->
              job.getGraph().isSharedAcrossCommits(run.stage.getId())
                  || (job.isCheckpointingEnabled()
                      && (config.checkpointScope() == SchedulerConfig.CheckpointScope.ALL_STAGES
                          || !run.stage.isDeterministic()));
        };
  }

  /** A rollback shows that peers were not enough, and after a commit none would be possible. */
  static boolean usesPeers(StageRun run) {
    DurableJob job = run.job.state;
    return run.job.checkpointTarget == Settings.CheckpointTarget.PEER
        && job.getRollbackCount() == 0
        && !job.getGraph().isSharedAcrossCommits(run.stage.getId());
  }

  /** Returns why {@code checkpoint=auto} should begin to copy the job's segments, or null. */
  static @Nullable String findReasonToCheckpoint(LeaderContext context, JobRun job) {
    double estimatedBytes = 0;
    for (StageState stage : job.state.getStages()) {
      estimatedBytes += stage.getPlan().estimatedBytes();
    }
    // A job that has outlived its estimate is expected to run as long again.
    double seconds =
        Math.max(
            estimatedBytes / SLOT_BYTES_PER_SECOND / context.getSlotCount(),
            JobStatusFactory.getElapsedSeconds(job.state, context.getNowMillis()));
    int workerCount = context.workers.getConnectedWorkerCount();
    double lossCount = workerCount * seconds * context.lossRate.getLossesPerSecond();
    return lossCount <= MAX_EXPECTED_LOSS_COUNT
        ? null
        : String.format(
            Locale.ROOT,
            "%.2f worker losses are expected on %d workers in %.0f s",
            lossCount,
            workerCount,
            seconds);
  }
}
