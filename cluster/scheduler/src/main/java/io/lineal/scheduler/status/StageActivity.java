package io.lineal.scheduler.status;

import io.lineal.core.message.BatchMetrics;

/**
 * What only the leader knows about a stage.
 *
 * @param missingTaskCount accepted tasks that are being recomputed
 * @param restoreCount its checkpoints that a worker downloaded in place of their readers
 * @param discardedMetrics the sums over the executions that were not accepted
 */
public record StageActivity(
    int runningTaskCount,
    int missingTaskCount,
    int speculativeBatchCount,
    int restoreCount,
    BatchMetrics discardedMetrics) {
  public static final StageActivity NONE = new StageActivity(0, 0, 0, 0, BatchMetrics.ZERO);
}
