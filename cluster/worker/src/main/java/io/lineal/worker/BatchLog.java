package io.lineal.worker;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.BatchMetrics;
import io.lineal.core.message.BatchProgress;
import io.lineal.core.message.WorkerMessage;
import io.lineal.storage.StoreWaits;
import java.lang.System.Logger.Level;
import java.util.List;

/**
 * Logs the phases of one batch, and whom it waited for, at the level DEBUG.
 * benchmarks/cluster/print_time_table.py reads these lines.
 */
final class BatchLog {
  private static final System.Logger LOG = System.getLogger(BatchLog.class.getName());

  private final long arrivalMillis = System.currentTimeMillis();
  private long startMillis;
  private long tasksEndMillis;
  private long shuffleWaitNanos;
  private volatile String lastAwaitedPeer = "none";

  void recordStart() {
    startMillis = System.currentTimeMillis();
  }

  void recordShuffleWait(long nanos) {
    shuffleWaitNanos += nanos;
  }

  /** Any thread may call this. */
  void recordAwaitedPeers(List<BatchProgress.SourceWait> waits) {
    if (!waits.isEmpty()) {
      lastAwaitedPeer = waits.getFirst().workerId();
    }
  }

  /** What follows is the end of the output: a segment's last run, or the last uploads. */
  void recordTasksEnd() {
    tasksEndMillis = System.currentTimeMillis();
  }

  void logOutcome(BatchId id, WorkerMessage report, StoreWaits storeWaits) {
    if (!LOG.isLoggable(Level.DEBUG)) {
      return;
    }
    BatchMetrics metrics =
        report instanceof WorkerMessage.BatchFailed failure
            ? failure.metrics()
            : ((WorkerMessage.BatchSucceeded) report).metrics();
    BatchProgress.StoreWait longestStoreWait = storeWaits.findLongestWait();
    long endMillis = System.currentTimeMillis();
    LOG.log(
        Level.DEBUG,
        String.format(
            "batch job=%s stage=%d attempt=%d first_task=%d task_count=%d outcome=%s arrival_ms=%d"
                + " start_ms=%d tasks_end_ms=%d end_ms=%d cpu_ms=%d rows=%d output_bytes=%d"
                + " shuffle_wait_ms=%d peer=%s store_wait_ms=%d server=%s",
            id.stage().jobId(),
            id.stage().stageId(),
            id.stage().attempt(),
            id.tasks().start(),
            id.tasks().getTaskCount(),
            report instanceof WorkerMessage.BatchFailed failure ? failure.code() : "SUCCEEDED",
            arrivalMillis,
            startMillis,
            tasksEndMillis == 0 ? endMillis : tasksEndMillis,
            endMillis,
            metrics.cpuNanos() / 1_000_000,
            metrics.inputRowCount(),
            metrics.outputBytes(),
            shuffleWaitNanos / 1_000_000,
            lastAwaitedPeer,
            storeWaits.sumWaitNanos() / 1_000_000,
            longestStoreWait == null ? "none" : longestStoreWait.server()));
  }
}
