package io.lineal.scheduler.policy;

/**
 * The least delay on which the leader acts. It grows when several workers are late, as on saturated
 * machines, and decays to its configured value. One late worker is a fault, and does not raise it.
 */
public final class ReactionTime {

  private record Peak(String workerId, double gapMillis, long timeMillis) {
    double getDecayedMillis(long nowMillis) {
      return gapMillis * Decay.computeWeight((double) Math.abs(nowMillis - timeMillis));
    }
  }

  private final long minMillis;
  private final long maxMillis;

  // The longest recent gap, and the longest of any other worker.
  private Peak longest = new Peak("", 0, 0);
  private Peak secondLongest = longest;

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
    boolean otherWorker = !workerId.equals(longest.workerId());
    if (peak.gapMillis() > longest.getDecayedMillis(nowMillis)) {
      secondLongest = otherWorker ? longest : secondLongest;
      longest = peak;
    } else if (otherWorker && peak.gapMillis() > secondLongest.getDecayedMillis(nowMillis)) {
      secondLongest = peak;
    }
  }

  public long getMillis(long nowMillis) {
    return Math.clamp((long) (2 * secondLongest.getDecayedMillis(nowMillis)), minMillis, maxMillis);
  }
}
