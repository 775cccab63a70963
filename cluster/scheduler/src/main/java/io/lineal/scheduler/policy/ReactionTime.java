package io.lineal.scheduler.policy;

import java.util.ArrayList;
import java.util.List;

/**
 * The least delay on which the leader acts. It grows when several workers are late, as on saturated
 * machines, and decays to its configured value. A few late workers are faults, and do not raise it.
 */
public final class ReactionTime {
  private static final int MAX_FAULTY_COUNT = 40;

  private record Peak(String workerId, double gapMillis, long timeMillis) {
    double getDecayedMillis(long nowMillis) {
      return gapMillis * Decay.computeWeight((double) Math.abs(nowMillis - timeMillis));
    }
  }

  private final long minMillis;
  private final long maxMillis;

  /** The longest recent gaps, of different workers, in an order that their decay preserves. */
  private final List<Peak> peaks = new ArrayList<>();

  public ReactionTime(long minMillis, long maxMillis) {
    this.minMillis = minMillis;
    this.maxMillis = Math.max(minMillis, maxMillis);
  }

  /** Accounts for the time between two messages of one worker. */
  public void observeGap(String workerId, long gapMillis, long nowMillis) {
    if (2 * gapMillis <= minMillis) {
      return;
    }
    Peak peak = new Peak(workerId, (double) Math.min(gapMillis, maxMillis), nowMillis);
    int index = 0;
    while (index < peaks.size()
        && peaks.get(index).getDecayedMillis(nowMillis) >= peak.gapMillis()) {
      if (peaks.get(index++).workerId().equals(workerId)) {
        return;
      }
    }
    peaks.removeIf(other -> other.workerId().equals(workerId));
    peaks.add(index, peak);
    if (peaks.size() > MAX_FAULTY_COUNT + 1) {
      peaks.removeLast();
    }
  }

  /** Returns twice the longest gap, without those of the {@code faultyCount} latest workers. */
  public long getMillis(long nowMillis, int faultyCount) {
    int index = Math.min(faultyCount, MAX_FAULTY_COUNT);
    double gapMillis = index < peaks.size() ? peaks.get(index).getDecayedMillis(nowMillis) : 0;
    return Math.clamp((long) (2 * gapMillis), minMillis, maxMillis);
  }
}
