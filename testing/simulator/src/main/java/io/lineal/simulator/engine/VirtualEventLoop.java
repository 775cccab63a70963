package io.lineal.simulator.engine;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Virtual time. Actions run in order of time and then of scheduling, so a run is reproducible. */
public final class VirtualEventLoop {
  private record Entry(long timeMillis, long sequence, Runnable action)
      implements Comparable<Entry> {
    @Override
    public int compareTo(Entry other) {
      int order = Long.compare(timeMillis, other.timeMillis);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Entry> entries = new PriorityQueue<>();
  private long nowMillis;
  private long nextSequence;

  public long getNowMillis() {
    return nowMillis;
  }

  public void scheduleAction(long delayMillis, Runnable action) {
    entries.add(new Entry(nowMillis + delayMillis, nextSequence++, action));
  }

  /** Runs actions until the condition holds, and returns false if the timeout comes first. */
  public boolean runUntil(BooleanSupplier condition, long timeoutMillis) {
    long deadlineMillis = nowMillis + timeoutMillis;
    while (!condition.getAsBoolean()) {
      if (entries.isEmpty() || entries.element().timeMillis() > deadlineMillis) {
        nowMillis = deadlineMillis;
        return false;
      }
      Entry entry = entries.remove();
      nowMillis = entry.timeMillis();
      entry.action().run();
    }
    return true;
  }

  public void runFor(long durationMillis) {
    runUntil(() -> false, durationMillis);
  }
}
