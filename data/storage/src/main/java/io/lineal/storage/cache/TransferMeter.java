package io.lineal.storage.cache;

import java.util.function.LongSupplier;

/**
 * The bytes of some transfers, and the time in which at least one of them ran. Their ratio is the
 * throughput, whatever the concurrency. Thread-safe.
 */
final class TransferMeter {
  private final LongSupplier nanoClock;
  private int runningCount;
  private long updateNanos;
  private long busyNanos;
  private long totalBytes;

  TransferMeter(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  synchronized void startTransfer() {
    advanceTime();
    runningCount++;
  }

  synchronized void finishTransfer(long byteCount) {
    advanceTime();
    runningCount--;
    totalBytes += byteCount;
  }

  synchronized long getBusyNanos() {
    advanceTime();
    return busyNanos;
  }

  synchronized long getTotalBytes() {
    return totalBytes;
  }

  synchronized double getNanosPerByte() {
    return (double) getBusyNanos() / Math.max(totalBytes, 1);
  }

  @Override
  public synchronized String toString() {
    return "%d MB in %d ms".formatted(totalBytes / 1_000_000, busyNanos / 1_000_000);
  }

  private void advanceTime() {
    long nowNanos = nanoClock.getAsLong();
    busyNanos += runningCount > 0 ? nowNanos - updateNanos : 0;
    updateNanos = nowNanos;
  }
}
