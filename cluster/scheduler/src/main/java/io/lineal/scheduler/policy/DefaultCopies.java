package io.lineal.scheduler.policy;

import io.lineal.core.message.BatchMetrics;
import io.lineal.core.settings.RecoverySettings;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.scheduler.state.StageState;
import java.util.function.IntPredicate;

/**
 * Finds the stages that {@code checkpoint=auto} copies although it expects no outage. A forecast
 * cannot foresee the first burst of preemptions, which may take most workers. See
 * journal/mass-loss.md.
 */
public final class DefaultCopies {
  /** A smaller job takes about as long as a few requests to the store. */
  private static final long MIN_JOB_BYTES = 64L << 20;

  // The limits for one narrow stage and for all, as shares of the bytes that the job reads.
  private static final double MAX_STAGE_SHARE = 0.1;
  private static final double MAX_TOTAL_SHARE = 0.2;

  private DefaultCopies() {}

  /** Uses the planner's estimates, so that the answer is known before the first batch. */
  public static boolean isLargeJob(DurableJob job) {
    return job.getStages().stream()
            .mapToDouble(stage -> (double) stage.getPlan().estimatedBytes())
            .sum()
        >= MIN_JOB_BYTES;
  }

  /**
   * Returns whether a started stage's output is so small that its copy costs the job little. That
   * copy cuts the lineage: no later loss repeats the stage or its ancestors.
   *
   * @param isNarrow whether another stage is already copied for this reason
   */
  public static boolean isNarrowStage(DurableJob job, int stageId, IntPredicate isNarrow) {
    double readBytes = 0;
    double copiedBytes = 0;
    for (StageState stage : job.getStages()) {
      readBytes +=
          StageEstimate.projectTotal(stage, BatchMetrics::scanBytes)
              + projectShuffleReadBytes(job, stage);
      copiedBytes +=
          isNarrow.test(stage.getId())
              ? StageEstimate.projectTotal(stage, BatchMetrics::outputBytes)
              : 0;
    }
    double outputBytes =
        StageEstimate.projectTotal(job.getStage(stageId), BatchMetrics::outputBytes);
    return outputBytes < MAX_STAGE_SHARE * readBytes
        && copiedBytes + outputBytes < MAX_TOTAL_SHARE * readBytes;
  }

  /**
   * Returns whether the copies of the stages that pass {@code isCopied} fit {@code
   * checkpoint.budget_percent}. The input of a stage that generates its rows is its output.
   */
  public static boolean fitsBudget(DurableJob job, IntPredicate isCopied) {
    double inputBytes = 0;
    double copiedBytes = 0;
    for (StageState stage : job.getStages()) {
      double scanBytes = StageEstimate.projectTotal(stage, BatchMetrics::scanBytes);
      double outputBytes = StageEstimate.projectTotal(stage, BatchMetrics::outputBytes);
      inputBytes += scanBytes == 0 && stage.getPlan().inputs().isEmpty() ? outputBytes : scanBytes;
      copiedBytes += isCopied.test(stage.getId()) ? outputBytes : 0;
    }
    return 100 * copiedBytes <= job.getSetting(RecoverySettings.CHECKPOINT_BUDGET) * inputBytes;
  }

  /** Heavy partitions run first, so the first batches can suggest many times the whole input. */
  private static double projectShuffleReadBytes(DurableJob job, StageState stage) {
    double inputBytes =
        job.getGraph().getProducers(stage.getId()).stream()
            .mapToDouble(
                id -> StageEstimate.projectTotal(job.getStage(id), BatchMetrics::outputBytes))
            .sum();
    return Math.min(StageEstimate.projectTotal(stage, BatchMetrics::shuffleReadBytes), inputBytes);
  }
}
