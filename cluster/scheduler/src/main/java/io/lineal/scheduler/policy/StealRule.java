package io.lineal.scheduler.policy;

/**
 * Decides how much work an idle worker takes from an owner. The owner has the input already, and
 * the other worker must first fetch it from every source. All times are in milliseconds.
 *
 * @param millisPerWeight the time of the mean slot
 * @param startMillis when the idle worker's slot is free
 * @param slotSpeed the relative speed of that slot
 * @param shuffleShare the part of the weight that is shuffle input; a row lookup scans the rest
 * @param waitShare the part of the finished batches' time in which they did not compute
 */
public record StealRule(
    double millisPerWeight,
    double startMillis,
    double slotSpeed,
    int sourceCount,
    double shuffleShare,
    double waitShare) {
  /** The fetch takes about twice as long as the computation; see journal/owner-prefetch.md. */
  private static final double FETCH_FACTOR = 3;

  /** The owner of a lookup has only a part of the scanned columns in its cache. */
  private static final double SCAN_FACTOR = 1.25;

  /**
   * The idle worker repeats reads that the owner has made ahead, and adds footers and boundary
   * pages. A store that the batches wait for already then delays all workers.
   */
  private static final double STORE_WAIT_FACTOR = 3;

  /** This includes the wait for the busiest source. */
  private static final double MILLIS_PER_REQUEST = 3;

  /** Returns when the idle worker would finish work of this weight. */
  public double estimateFinishMillis(long weight) {
    return startMillis
        + (shuffleShare * sourceCount * MILLIS_PER_REQUEST
                + getCostFactor() * millisPerWeight * (double) weight)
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
            / (millisPerWeight * (getCostFactor() / slotSpeed + 1 / ownerSpeed)));
  }

  private double getCostFactor() {
    return shuffleShare * FETCH_FACTOR
        + (1 - shuffleShare) * (SCAN_FACTOR + waitShare * STORE_WAIT_FACTOR);
  }
}
