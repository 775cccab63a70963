package io.lineal.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a running job is doing.
 *
 * @param fraction the estimated part of its work that is done, from 0 to 1
 * @param remainingSeconds null until some work is measured, and while the job has no slot
 * @param waitReason why the job runs fewer tasks than it could, or null
 * @param pendingTaskCount the tasks that are ready and have no slot
 * @param runningBatches the oldest of the {@code runningBatchCount} batches, oldest first
 */
public record JobProgress(
    double fraction,
    @Nullable Double remainingSeconds,
    @Nullable WaitReason waitReason,
    @Nullable String waitMessage,
    long pendingTaskCount,
    int runningBatchCount,
    List<RunningBatch> runningBatches) {

  public enum WaitReason {
    NO_WORKERS,
    NO_USABLE_WORKER,
    SLOTS,
    FAILOVER,
    INPUT,
    CHECKPOINT,
    STORE,
    COMMIT
  }

  /**
   * Consecutive tasks that run on one slot.
   *
   * @param estimatedInputBytes of all its tasks
   * @param inputRowCount the rows that it has read so far
   * @param waitingFor the worker or store on which it is blocked, or null
   */
  public record RunningBatch(
      int stageId,
      int firstTask,
      int taskCount,
      String workerId,
      String workerAddress,
      double ageSeconds,
      double cpuSeconds,
      long estimatedInputBytes,
      long inputRowCount,
      @Nullable String waitingFor) {}

  public JobProgress removeBatches() {
    return new JobProgress(
        fraction,
        remainingSeconds,
        waitReason,
        waitMessage,
        pendingTaskCount,
        runningBatchCount,
        List.of());
  }
}
