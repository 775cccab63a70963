package io.lineal.coordinator.election;

import io.lineal.coordinator.common.CoordinatorClock;
import java.time.Duration;

/** Skips most runs of a periodic store request while the cluster is idle. */
final class IdleSchedule {
  private final CoordinatorClock clock;
  private volatile long successNanos;

  IdleSchedule(CoordinatorClock clock) {
    this.clock = clock;
    successNanos = clock.readNanos();
  }

  /** Runs {@code request} unless its last successful run started within {@code minInterval}. */
  void runIfDue(Duration minInterval, Runnable request) {
    long startNanos = clock.readNanos();
    if (startNanos - successNanos >= minInterval.toNanos()) {
      request.run();
      successNanos = startNanos;
    }
  }

  /** Returns the time since the start of the last successful run. */
  Duration getTimeSinceSuccess() {
    return Duration.ofNanos(clock.readNanos() - successNanos);
  }
}
