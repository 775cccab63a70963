package io.lineal.coordinator.election;

import java.time.Duration;

/** Skips most runs of a periodic store request while the cluster is idle. */
final class IdleSchedule {
  /** Below the 10 s after which a silent leader is replaced although it answers. */
  static final Duration INTERVAL = Duration.ofSeconds(8);

  /** A request that has failed or hangs leaves its run due for longer. */
  private static final Duration MAX_DELAY = Duration.ofSeconds(1);

  private volatile long successNanos = System.nanoTime();

  void runIfDue(boolean isIdle, Runnable request) {
    long startNanos = System.nanoTime();
    if (!isIdle || startNanos - successNanos >= INTERVAL.toNanos()) {
      request.run();
      successNanos = startNanos;
    }
  }

  boolean isOverdue() {
    return System.nanoTime() - successNanos > INTERVAL.plus(MAX_DELAY).toNanos();
  }
}
