package io.lineal.coordinator.election;

import java.time.Duration;

/** Skips most runs of a periodic store request while the cluster is idle. */
final class IdleSchedule {
  private volatile long successNanos = System.nanoTime();

  /** Runs {@code request} unless its last successful run started within {@code minInterval}. */
  void runIfDue(Duration minInterval, Runnable request) {
    long startNanos = System.nanoTime();
    if (startNanos - successNanos >= minInterval.toNanos()) {
      request.run();
      successNanos = startNanos;
    }
  }

  /** Returns the time since the start of the last successful run. */
  Duration getTimeSinceSuccess() {
    return Duration.ofNanos(System.nanoTime() - successNanos);
  }
}
