package io.lineal.scheduler.policy;

import io.lineal.core.message.BatchMetrics;
import java.util.Arrays;

/**
 * The one rule for delays: start an alternative once some work has lost more time than the
 * alternative takes. A stall then costs at most twice its alternative, and so does a wrong guess.
 * All times are in milliseconds. See journal/break-even-rule.md.
 *
 * @param reactionMillis what any alternative costs on top of its own time: noticing the delay, and
 *     sending the work elsewhere
 */
public record BreakEvenRule(long reactionMillis) {
  /** Times below this share of the reaction time are mostly noise. */
  private static final double NOISE_SHARE = 1 / 3.0;

  /**
   * @param typicalDelay the delay of comparable work now, which the alternative would have too. So
   *     a uniformly slow cluster starts no alternative.
   */
  public boolean shouldStartAlternative(double delay, double typicalDelay, double alternativeTime) {
    return delay - typicalDelay > alternativeTime + reactionMillis;
  }

  /**
   * Returns the time in which the finished batches of a stage did as much computation. A batch with
   * heavy rows is long for that reason on any worker, so only the rest of its age is a delay.
   */
  public static double estimateComputationTime(long cpuNanos, BatchMetrics finishedBatches) {
    double wallPerCpu =
        finishedBatches.cpuNanos() == 0
            ? 1
            : (double) finishedBatches.wallNanos() / finishedBatches.cpuNanos();
    return cpuNanos / 1e6 * wallPerCpu;
  }

  /**
   * Returns the longest of {@code delays} and of {@code undelayedCount} zeros, without the longest
   * tenth, which may be faulty. Behind a saturated store, healthy delays are often twice the
   * median.
   */
  public static double getTypicalDelay(double[] delays, int undelayedCount) {
    int count = delays.length + undelayedCount;
    int faultyCount = Math.min(count / 2, Math.max(2, count / 10));
    int index = delays.length - 1 - faultyCount;
    if (index < 0) {
      return 0;
    }
    double[] sorted = delays.clone();
    Arrays.sort(sorted);
    return Math.max(0, sorted[index]);
  }

  /**
   * Returns whether a worker that is {@code slowdown} times slower than the others would finish a
   * batch before they have done the remaining work and that batch.
   *
   * @param remainingTime the time in which all slots finish the pending tasks
   */
  public boolean finishesInTime(double slowdown, double batchTime, double remainingTime) {
    return (slowdown - 1) * (batchTime + getResolution())
        <= Math.max(batchTime, remainingTime) + reactionMillis;
  }

  /** Returns whether {@link #finishesInTime} rejects even an empty batch at a stage's end. */
  public static boolean delaysEveryBatch(double slowdown) {
    return (slowdown - 1) * NOISE_SHARE > 1;
  }

  /** Returns how many times slower than expected some work was, at least 1. */
  public double computeSlowdown(double actualTime, double expectedTime) {
    return Math.max(1, (actualTime + getResolution()) / (expectedTime + getResolution()));
  }

  /** Is added to both sides of a ratio. */
  private double getResolution() {
    return reactionMillis * NOISE_SHARE;
  }
}
