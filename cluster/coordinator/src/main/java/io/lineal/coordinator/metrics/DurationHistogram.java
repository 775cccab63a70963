package io.lineal.coordinator.metrics;

import java.util.List;

/** Cumulative counts of durations. Thread-safe. */
final class DurationHistogram {
  private static final List<Integer> BOUND_SECONDS =
      List.of(1, 3, 10, 30, 100, 300, 1000, 3600, 10_800, 36_000);

  private final long[] counts = new long[BOUND_SECONDS.size()];
  private long totalCount;
  private double totalSeconds;

  synchronized void recordSeconds(double seconds) {
    for (int index = 0; index < counts.length; index++) {
      counts[index] += seconds <= BOUND_SECONDS.get(index) ? 1 : 0;
    }
    totalCount++;
    totalSeconds += seconds;
  }

  /** {@code label} is a result of {@link MetricsText#formatLabel}. */
  synchronized void addSamples(MetricsText text, String name, String label) {
    String bucket = name + "_bucket{" + label + ",le=\"%s\"}";
    for (int index = 0; index < counts.length; index++) {
      text.addSample(bucket.formatted(BOUND_SECONDS.get(index)), counts[index]);
    }
    text.addSample(bucket.formatted("+Inf"), totalCount);
    text.addSample(name + "_sum{" + label + "}", totalSeconds);
    text.addSample(name + "_count{" + label + "}", totalCount);
  }
}
