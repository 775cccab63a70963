package io.lineal.coordinator.term;

import io.lineal.coordinator.common.CoordinatorClock;
import java.time.Duration;

/** Tracks whether a term has had a job lately. Thread-safe. */
public final class TermActivity {
  /** The longest interval between two heartbeats of an idle coordinator in the store. */
  public static final Duration IDLE_INTERVAL = Duration.ofSeconds(8);

  /** A leader that has not reached the store for this long answers no more requests. */
  public static final Duration ISOLATION_TIMEOUT = Duration.ofSeconds(5);

  /** Keeps a series of jobs, such as a session's, from alternating with idle periods. */
  private static final Duration QUIET_DELAY = Duration.ofSeconds(5);

  private final CoordinatorClock clock;
  private volatile long activityNanos;
  private volatile boolean hasRunningJob;

  public TermActivity(CoordinatorClock clock) {
    this.clock = clock;
    activityNanos = clock.readNanos();
  }

  public boolean isQuiet() {
    return !hasRunningJob && clock.readNanos() - activityNanos > QUIET_DELAY.toNanos();
  }

  /** Returns after {@code timeout}, or once a quiet term becomes active. */
  public synchronized void awaitActivity(Duration timeout) throws InterruptedException {
    boolean wasQuiet = isQuiet();
    long deadlineNanos = clock.readNanos() + timeout.toNanos();
    while (deadlineNanos - clock.readNanos() > 0 && !(wasQuiet && !isQuiet())) {
      wait(1 + (deadlineNanos - clock.readNanos()) / 1_000_000);
    }
  }

  public synchronized void recordActivity() {
    activityNanos = clock.readNanos();
    notifyAll();
  }

  /** Called by the event thread after each round. */
  void setHasRunningJob(boolean value) {
    if (value != hasRunningJob) {
      recordActivity();
      hasRunningJob = value;
    }
  }
}
