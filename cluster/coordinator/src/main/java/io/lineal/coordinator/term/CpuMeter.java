package io.lineal.coordinator.term;

import io.lineal.core.ProcessCpu;

/**
 * One job's share of the coordinator's CPU time. The process's time is divided equally among the
 * meters that are open meanwhile, and belongs to no job while none is. Thread-safe.
 */
public final class CpuMeter implements AutoCloseable {
  private static final Object LOCK = new Object();

  private static int openCount;

  /** What a meter would show if it had always been open. */
  private static double nanosPerMeter;

  private final double offsetNanos;
  private boolean closed;
  private long nanos;

  public CpuMeter(long initialNanos) {
    synchronized (LOCK) {
      divideProcessTime(1);
      offsetNanos = (double) initialNanos - nanosPerMeter;
    }
  }

  public long getNanos() {
    return readMeter(false);
  }

  /** Stops the meter, which keeps its value. */
  @Override
  public void close() {
    var _ = readMeter(true);
  }

  private long readMeter(boolean closes) {
    synchronized (LOCK) {
      if (!closed) {
        divideProcessTime(closes ? -1 : 0);
        nanos = Math.round(nanosPerMeter + offsetNanos);
        closed = closes;
      }
      return nanos;
    }
  }

  private static void divideProcessTime(int openCountChange) {
    long processNanos = ProcessCpu.takeNanos();
    nanosPerMeter += openCount == 0 ? 0 : (double) processNanos / openCount;
    openCount += openCountChange;
  }
}
