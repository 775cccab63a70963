package io.lineal.shuffle.transport.fetch;

import io.lineal.core.message.BatchProgress;
import io.lineal.core.message.WorkerAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The transfers for which one read currently waits, as heartbeats report them. Thread-safe. */
final class ActiveTransfers {
  /** Bounds the size of a heartbeat. */
  private static final int MAX_REPORTED_WAIT_COUNT = 8;

  /**
   * A local read is reported only after this many silent intervals, which a busy CPU does not
   * cause.
   */
  private static final int LOCAL_SILENCE_INTERVALS = 4;

  private final WorkerAddress self;
  private final boolean isBroadcast;
  private final Set<Transfer> transfers = ConcurrentHashMap.newKeySet();

  ActiveTransfers(WorkerAddress self, boolean isBroadcast) {
    this.self = self;
    this.isBroadcast = isBroadcast;
  }

  /** Lists {@code transfer} while {@code action} runs. */
  void runTransfer(Transfer transfer, Runnable action) {
    transfers.add(transfer);
    try {
      action.run();
    } finally {
      transfers.remove(transfer);
    }
  }

  /**
   * Returns the oldest transfers that have lasted for {@code interval}. A broadcast is as slow as
   * its readers are many, so there only silence counts.
   */
  List<BatchProgress.SourceWait> listWaits(int stageId, Duration interval) {
    long thresholdNanos = System.nanoTime() - interval.toNanos();
    long localThresholdNanos = System.nanoTime() - LOCAL_SILENCE_INTERVALS * interval.toNanos();
    List<Transfer> current =
        transfers.stream()
            .filter(
                transfer ->
                    !transfer.source.equals(self)
                        || transfer.getArrivalNanos() - localThresholdNanos < 0)
            .toList();
    return current.stream()
        .filter(
            transfer ->
                (isBroadcast ? transfer.getArrivalNanos() : transfer.startNanos) - thresholdNanos
                    < 0)
        .sorted(Comparator.comparingLong(transfer -> transfer.startNanos))
        .limit(MAX_REPORTED_WAIT_COUNT)
        .map(
            transfer ->
                new BatchProgress.SourceWait(
                    stageId,
                    transfer.source.workerId(),
                    current.size(),
                    transfer.getArrivalNanos() - thresholdNanos < 0))
        .toList();
  }
}
