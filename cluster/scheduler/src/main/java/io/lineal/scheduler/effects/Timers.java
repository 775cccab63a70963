package io.lineal.scheduler.effects;

import java.util.Comparator;
import java.util.PriorityQueue;

/** The time of the current event, and actions that run at the first tick after their deadline. */
public final class Timers {
  private record Timer(long deadlineMillis, long sequence, Runnable action) {}

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(
          Comparator.comparingLong(Timer::deadlineMillis).thenComparingLong(Timer::sequence));
  private long nowMillis;
  private long nextSequence;

  public Timers(long nowMillis) {
    this.nowMillis = nowMillis;
  }

  public long getNowMillis() {
    return nowMillis;
  }

  public void advanceTime(long timeMillis) {
    nowMillis = Math.max(nowMillis, timeMillis);
  }

  /** {@code delayMillis} must be positive. */
  public void scheduleAction(long delayMillis, Runnable action) {
    timers.add(new Timer(nowMillis + delayMillis, nextSequence++, action));
  }

  public void runDueActions() {
    while (!timers.isEmpty() && timers.element().deadlineMillis() <= nowMillis) {
      timers.remove().action().run();
    }
  }
}
