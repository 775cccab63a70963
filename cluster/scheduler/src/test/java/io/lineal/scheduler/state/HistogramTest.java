package io.lineal.scheduler.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.lineal.client.Quantiles;
import java.util.Arrays;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HistogramTest {
  @Test
  void quantilesAreWithinOneBucketOfTheExactOnes() {
    SplittableRandom random = new SplittableRandom(1);
    long[] values =
        LongStream.generate(() -> 1 + (random.nextLong() >>> random.nextInt(2, 64)))
            .limit(10_000)
            .sorted()
            .toArray();
    Histogram histogram = new Histogram();
    Arrays.stream(values).forEach(value -> histogram.addValue(value, 3));

    Quantiles quantiles = Objects.requireNonNull(histogram.getQuantiles(1));

    assertThat(quantiles.min()).isEqualTo((double) values[0]);
    assertThat(quantiles.p50()).isCloseTo((double) values[4999], withinPercentage(7));
    assertThat(quantiles.p99()).isCloseTo((double) values[9899], withinPercentage(7));
    assertThat(quantiles.max()).isEqualTo((double) values[9999]);
  }
}
