package io.lineal.scheduler.policy;

import java.util.Arrays;

/**
 * Divides a sequence of weights into adjacent ranges, one per owner, whose sums are in proportion
 * to the owners' throughputs. A weight can exceed a whole share, as the partition of a hot key
 * does. See journal/skewed-owners.md.
 */
public final class RangeDivider {
  /** An owner that stops before each large weight still has a quarter of a share on average. */
  private static final double MAX_LOAD = 4;

  private static final int BISECTION_COUNT = 24;

  /** A slower owner leaves a weight beyond its share to the next one. */
  private static final double MIN_SPEED_FOR_LARGE_WEIGHT = 0.75;

  private final long[] weights;
  private final double[] throughputs;
  private final double meanThroughput;
  private final double weightPerThroughput;

  /** Half of a typical weight, by which a range may be rounded up or down. */
  private final double tolerance;

  private RangeDivider(long[] weights, double[] throughputs) {
    this.weights = weights;
    this.throughputs = throughputs;
    meanThroughput = Arrays.stream(throughputs).average().orElseThrow();
    weightPerThroughput = (double) Arrays.stream(weights).sum() / Arrays.stream(throughputs).sum();
    long[] sorted = weights.clone();
    Arrays.sort(sorted);
    tolerance = sorted[sorted.length / 2] / 2.0;
  }

  /**
   * Returns the exclusive end of each owner's range, which may be empty. The last one is {@code
   * weights.length}.
   */
  public static int[] divideWeights(long[] weights, double[] throughputs) {
    if (throughputs.length == 0) {
      return new int[0];
    }
    RangeDivider divider = new RangeDivider(weights, throughputs);
    int last = throughputs.length - 1;
    // The others get less than their shares only if one weight is larger than a share.
    double share = divider.weightPerThroughput * divider.meanThroughput;
    double low = Arrays.stream(weights).anyMatch(weight -> (double) weight > share) ? 0 : 1;
    double high = MAX_LOAD;
    for (int i = 0; i < BISECTION_COUNT; i++) {
      double load = (low + high) / 2;
      if (divider.fillRanges(load)[last] == weights.length) {
        high = load;
      } else {
        low = load;
      }
    }
    int[] ends = divider.fillRanges(high);
    ends[last] = weights.length;
    return ends;
  }

  /** Gives each owner up to {@code load} times its share, or else one large weight. */
  private int[] fillRanges(double load) {
    int[] ends = new int[throughputs.length];
    int end = 0;
    double capacity = 0;
    for (int owner = 0; owner < ends.length; owner++) {
      // Only the rounding error carries over, and not the room that a large weight left unused.
      capacity =
          Math.clamp(capacity, -tolerance, tolerance)
              + load * weightPerThroughput * throughputs[owner];
      int start = end;
      while (end < weights.length && (double) weights[end] <= capacity + tolerance) {
        capacity -= (double) weights[end++];
      }
      if (start == end
          && end < weights.length
          && throughputs[owner] >= MIN_SPEED_FOR_LARGE_WEIGHT * meanThroughput) {
        end++;
        capacity = 0;
      }
      ends[owner] = end;
    }
    return ends;
  }
}
