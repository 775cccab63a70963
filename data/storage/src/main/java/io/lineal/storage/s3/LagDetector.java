package io.lineal.storage.s3;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;

/**
 * Applies the break-even rule to comparable transfers: one is started again when it has lost more
 * time than a new one takes, and would still end later. See journal/store-traffic.md. Thread-safe.
 */
final class LagDetector {
  /** What a second request costs on top of its own time; the leader's reaction time is the same. */
  static final long RETRY_OVERHEAD_NANOS = 750_000_000;

  /** A request's latency, expressed as the bytes that a connection moves in that time. */
  private static final long LATENCY_BYTES = 1 << 20;

  private static final int MIN_SAMPLE_COUNT = 4;
  private static final int MAX_SAMPLE_COUNT = 16;

  /** The nanoseconds per byte of the latest finished transfers. */
  private final Deque<Double> samples = new ArrayDeque<>();

  private final Set<ObjectTransfer> runningTransfers = new HashSet<>();

  synchronized void startTransfer(ObjectTransfer transfer) {
    runningTransfers.add(transfer);
  }

  synchronized void finishTransfer(ObjectTransfer transfer, long nowNanos) {
    runningTransfers.remove(transfer);
    if (transfer.isBodyComplete()) {
      samples.add(computeNanosPerByte(transfer, nowNanos));
      if (samples.size() > MAX_SAMPLE_COUNT) {
        samples.remove();
      }
    }
  }

  synchronized boolean isLagging(ObjectTransfer transfer, long nowNanos) {
    if (samples.size() < MIN_SAMPLE_COUNT) {
      return false;
    }
    double typicalNanosPerByte = getTypicalNanosPerByte(transfer, nowNanos);
    double alternativeNanos = typicalNanosPerByte * (transfer.getTotalBytes() + LATENCY_BYTES);
    long byteCount = transfer.getTransferredBytes();
    double delayNanos = nowNanos - transfer.getStartNanos() - typicalNanosPerByte * byteCount;
    double remainingNanos =
        Math.max(
            computeNanosPerByte(transfer, nowNanos) * (transfer.getTotalBytes() - byteCount),
            (double) (nowNanos - transfer.getProgressNanos()));
    return delayNanos > alternativeNanos + RETRY_OVERHEAD_NANOS
        && remainingNanos > alternativeNanos;
  }

  /**
   * Returns the second slowest of the finished transfers, or the fastest of the other running ones
   * if that is slower. So a store that has just become slow for all gets no additional requests.
   */
  private double getTypicalNanosPerByte(ObjectTransfer transfer, long nowNanos) {
    return Math.max(
        samples.stream().sorted(Comparator.reverseOrder()).skip(1).findFirst().orElseThrow(),
        runningTransfers.stream()
            .filter(other -> !other.equals(transfer))
            .mapToDouble(other -> computeNanosPerByte(other, nowNanos))
            .min()
            .orElse(0));
  }

  private static double computeNanosPerByte(ObjectTransfer transfer, long nowNanos) {
    return (double) (nowNanos - transfer.getStartNanos())
        / (transfer.getTransferredBytes() + LATENCY_BYTES);
  }
}
