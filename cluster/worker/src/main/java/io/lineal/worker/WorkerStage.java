package io.lineal.worker;

import io.lineal.core.plan.StagePlan;
import io.lineal.execution.StageExecutor;
import io.lineal.format.output.UploadSchedule;
import io.lineal.format.parquet.write.EncodingHistory;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the batches of one stage attempt share on a worker. Reference-counted and thread-safe. */
final class WorkerStage {
  private final StagePlan plan;
  private final long attemptStartMillis;
  private final Supplier<StageExecutor> executorFactory;
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private final Queue<EncodingHistory> idleHistories = new ConcurrentLinkedQueue<>();
  private final UploadSchedule uploadSchedule;
  private @Nullable StageExecutor executor;

  WorkerStage(
      StagePlan plan,
      long attemptStartMillis,
      int slotCount,
      Supplier<StageExecutor> executorFactory) {
    uploadSchedule = UploadSchedule.createForShardedBucket(slotCount);
    this.attemptStartMillis = attemptStartMillis;
    this.plan = plan;
    this.executorFactory = executorFactory;
  }

  long getAttemptStartMillis() {
    return attemptStartMillis;
  }

  /** Returns what an earlier batch has learned about the output columns, if one is finished. */
  EncodingHistory acquireEncodingHistory() {
    return Objects.requireNonNullElseGet(idleHistories.poll(), EncodingHistory::new);
  }

  void releaseEncodingHistory(EncodingHistory history) {
    idleHistories.add(history);
  }

  UploadSchedule getUploadSchedule() {
    return uploadSchedule;
  }

  StagePlan getPlan() {
    return plan;
  }

  /**
   * Creates the executor on the first batch's thread, because that may download and load user code.
   */
  synchronized StageExecutor getExecutor() {
    if (executor == null) {
      executor = executorFactory.get();
    }
    return executor;
  }

  void retainReference() {
    referenceCount.incrementAndGet();
  }

  void releaseReference() {
    if (referenceCount.decrementAndGet() == 0) {
      closeExecutor();
    }
  }

  private synchronized void closeExecutor() {
    if (executor != null) {
      executor.close();
    }
  }
}
