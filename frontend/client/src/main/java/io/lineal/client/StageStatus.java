package io.lineal.client;

import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.Origin;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The progress of a stage. Its size does not depend on the task count.
 *
 * @param completedTaskCount in the current attempt, so it decreases at a rollback or a loss
 * @param attemptCount 1 plus the number of rollbacks that included the stage
 * @param recomputedTaskCount tasks run again within an attempt, because their output was lost
 * @param checkpointed whether most of its completed tasks have a copy in the store
 * @param checkpointReadCount reads of an input segment from its copy in the store, and restores of
 *     the stage's own segments from there
 * @param batchCount the accepted batches of the current attempt
 * @param skewSplitCount the tasks added to {@code taskCount} by splitting oversized partitions
 * @param startSeconds since submit, or null if no task has started
 * @param endSeconds since submit, or null while the stage is incomplete
 * @param taskSeconds the time of a batch divided by its task count
 * @param taskRows the output rows of a task, which show skew
 * @param repeatedWork the last 20 periods
 */
public record StageStatus(
    int id,
    String description,
    List<Integer> inputStageIds,
    Determinism determinism,
    Determinism effectiveDeterminism,
    List<Origin> origins,
    List<Origin> inheritedOrigins,
    int taskCount,
    int completedTaskCount,
    int runningTaskCount,
    int attemptCount,
    long recomputedTaskCount,
    boolean checkpointed,
    long rowCount,
    long outputBytes,
    long shuffleReadBytes,
    long spilledBytes,
    long checkpointReadCount,
    int batchCount,
    int speculativeBatchCount,
    int skewSplitCount,
    double cpuSeconds,
    @Nullable Double startSeconds,
    @Nullable Double endSeconds,
    @Nullable Quantiles taskSeconds,
    @Nullable Quantiles taskRows,
    List<RepeatedWork> repeatedWork) {

  public StageStatus {
    repeatedWork = Objects.requireNonNullElse(repeatedWork, List.of());
  }

  /**
   * An attempt up to its last accepted batch, or a series of recomputed batches; in seconds since
   * submit.
   */
  public record RepeatedWork(Kind kind, double startSeconds, double endSeconds) {
    public enum Kind {
      DISCARDED,
      RECOMPUTED
    }
  }
}
