package io.lineal.worker;

/** How long the batches of a stage have held their slots while waiting for uploads. Thread-safe. */
final class UploadWaits {
  /** About the CPU time that the smaller files cost (journal/last-stage.md). */
  private static final double MIN_LIMITING_SHARE = 0.1;

  private long totalSlotNanos;
  private long totalWaitNanos;

  synchronized void recordBatch(long slotNanos, long waitNanos) {
    totalSlotNanos += slotNanos;
    totalWaitNanos += waitNanos;
  }

  synchronized boolean isStoreLimiting() {
    return (double) totalWaitNanos > MIN_LIMITING_SHARE * (double) totalSlotNanos;
  }
}
