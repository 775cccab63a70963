package io.lineal.scheduler.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.message.PartitionSizes;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartitionStatisticsTest {
  @Test
  void summariesListMoreThan64PartitionsOnlyIfTheyAreOutliers() {
    long[] partitionBytes = new long[60_000];
    Arrays.fill(partitionBytes, 100);
    IntStream.range(0, 300).forEach(index -> partitionBytes[200 * index + 1] = 500);
    assertThat(PartitionSizes.summarize(partitionBytes).heavyPartitions()).hasSize(64);

    IntStream.range(0, 300).forEach(index -> partitionBytes[200 * index] = 5000);
    assertThat(PartitionSizes.summarize(partitionBytes).heavyBytes())
        .hasSize(300)
        .containsOnly(5000);
  }

  @Test
  void summariesKeepTheTotalAndTheHeaviestPartitions() {
    long[] partitionBytes = new long[60_000];
    Arrays.fill(partitionBytes, 100);
    IntStream.range(0, 200).forEach(index -> partitionBytes[300 * index] = 1000 + 1000L * index);
    PartitionStatistics statistics = new PartitionStatistics(partitionBytes.length);

    statistics.addSizes(PartitionSizes.summarize(partitionBytes));
    long[] estimates = statistics.estimatePartitionBytes();

    assertThat(estimates[300 * 199]).isBetween(200_000L, 200_200L);
    assertThat(estimates[300 * 136]).isBetween(137_000L, 137_500L);
    long totalBytes = Arrays.stream(partitionBytes).sum();
    assertThat(Arrays.stream(estimates).sum())
        .isBetween(totalBytes - partitionBytes.length, totalBytes);
  }
}
