package io.lineal.scheduler.state;

import io.lineal.client.Quantiles;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Counts non-negative values in buckets that are at most 12.5% wide. */
public final class Histogram {
  private static final int MANTISSA_BITS = 3;

  private int[] counts = new int[0];
  private long totalCount;
  private long minimum = Long.MAX_VALUE;
  private long maximum;

  void addValue(long value, int count) {
    long bounded = Math.max(0, value);
    int shift = Math.max(0, Long.SIZE - 1 - MANTISSA_BITS - Long.numberOfLeadingZeros(bounded));
    int bucket = (shift << MANTISSA_BITS) + (int) (bounded >>> shift);
    if (bucket >= counts.length) {
      counts = Arrays.copyOf(counts, bucket + 1);
    }
    counts[bucket] += count;
    totalCount += count;
    minimum = Math.min(minimum, bounded);
    maximum = Math.max(maximum, bounded);
  }

  /** Returns the quantiles divided by {@code divisor}, or null if there is no value. */
  public @Nullable Quantiles getQuantiles(double divisor) {
    if (totalCount == 0) {
      return null;
    }
    return new Quantiles(
        minimum / divisor,
        estimateQuantile(0.5) / divisor,
        estimateQuantile(0.9) / divisor,
        estimateQuantile(0.99) / divisor,
        maximum / divisor);
  }

  private long estimateQuantile(double fraction) {
    long remainingCount = (long) Math.ceil(fraction * totalCount);
    int bucket = 0;
    while (remainingCount > counts[bucket]) {
      remainingCount -= counts[bucket++];
    }
    int shift = Math.max(0, (bucket >> MANTISSA_BITS) - 1);
    long lowerBound = (long) (bucket - (shift << MANTISSA_BITS)) << shift;
    return Math.clamp(lowerBound + (1L << shift) / 2, minimum, maximum);
  }
}
