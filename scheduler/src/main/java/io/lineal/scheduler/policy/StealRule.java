package io.lineal.scheduler.policy;

/**
 * Decides how much work an idle worker takes from an owner. The owner has the input already, and
 * the other worker must first fetch it from every source. All times are in milliseconds.
 *
 * @param millisPerWeight the time of the mean slot
 * @param startMillis when the idle worker's slot is free
 * @param slotSpeed the relative speed of that slot
 */
public record StealRule(
    double millisPerWeight, double startMillis, double slotSpeed, int sourceCount) {
  /** The fetch takes about twice as long as the computation; see journal/owner-prefetch.md. */
  private static final double FETCH_FACTOR = 3;

  /** This includes the wait for the busiest source. */
  private static final double MILLIS_PER_REQUEST = 3;

  /** Returns when the idle worker would finish work of this weight. */
  public double estimateFinishMillis(long weight) {
    return startMillis
        + (sourceCount * MILLIS_PER_REQUEST + FETCH_FACTOR * millisPerWeight * (double) weight)
            / slotSpeed;
  }

  /**
   * Returns the weight with which both workers finish together. It may be negative.
   *
   * @param ownerSpeed the sum of the relative speeds of the owner's slots
   */
  public long getBalancedWeight(double ownerFinishMillis, double ownerSpeed) {
    return (long)
        ((ownerFinishMillis - estimateFinishMillis(0))
            / (millisPerWeight * (FETCH_FACTOR / slotSpeed + 1 / ownerSpeed)));
  }
}
