package io.lineal.coordinator.term;

import java.time.Duration;

/** Tracks whether a term has had a job lately. Thread-safe. */
public final class TermActivity {
  /** The longest interval between two heartbeats of an idle coordinator in the store. */
  public static final Duration IDLE_INTERVAL = Duration.ofSeconds(8);

  /** A leader that has not reached the store for this long answers no more requests. */
  public static final Duration ISOLATION_TIMEOUT = Duration.ofSeconds(5);

  /** Keeps a series of jobs, such as a session's, from alternating with idle periods. */
  private static final Duration QUIET_DELAY = Duration.ofSeconds(5);

  private volatile long activityNanos = System.nanoTime();
  private volatile boolean hasRunningJob;

  public boolean isQuiet() {
    return !hasRunningJob && System.nanoTime() - activityNanos > QUIET_DELAY.toNanos();
  }

  /** Returns after {@code timeout}, or once a quiet term becomes active. */
  public synchronized void awaitActivity(Duration timeout) throws InterruptedException {
    boolean wasQuiet = isQuiet();
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (deadlineNanos - System.nanoTime() > 0 && !(wasQuiet && !isQuiet())) {
      wait(1 + (deadlineNanos - System.nanoTime()) / 1_000_000);
    }
  }

  public synchronized void recordActivity() {
    activityNanos = System.nanoTime();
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
