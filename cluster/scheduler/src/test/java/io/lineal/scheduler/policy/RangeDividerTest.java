package io.lineal.scheduler.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RangeDividerTest {
  @ParameterizedTest
  @CsvSource({"6520, 400", "600, 3", "5, 4", "3, 8", "1, 1"})
  void equalOwnersGetEqualWeightsWithinOne(int weightCount, int ownerCount) {
    int[] ends = RangeDivider.divideWeights(fillWeights(weightCount), fillThroughputs(ownerCount));

    assertThat(ends).isSorted().endsWith(weightCount);
    assertThat(Arrays.stream(sumRanges(fillWeights(weightCount), ends)))
        .allMatch(sum -> Math.abs(sum - 100.0 * weightCount / ownerCount) <= 100);
  }

  @Test
  void rangesFollowTheThroughputs() {
    assertThat(RangeDivider.divideWeights(fillWeights(600), new double[] {1, 3, 2}))
        .containsExactly(100, 400, 600);
  }

  @Test
  void aWeightOfSeveralSharesLeavesNoOwnerIdle() {
    long[] weights = fillWeights(1001);
    weights[0] = 50_000;

    assertThat(RangeDivider.divideWeights(weights, fillThroughputs(11)))
        .containsExactly(IntStream.rangeClosed(0, 10).map(owner -> 1 + 100 * owner).toArray());
  }

  /** Each of 8 hot keys has 64 salts, and a salt of the hottest has about a whole share. */
  @Test
  void onlyASingleWeightExceedsItsOwnersShareByMuch() {
    long[] weights = fillWeights(60_000);
    Random random = new Random(1);
    for (int index = 0; index < 8 * 64; index++) {
      weights[random.nextInt(weights.length)] += 30_000 / (1 + index / 64);
    }
    double share = Arrays.stream(weights).sum() / 400.0;

    int[] ends = RangeDivider.divideWeights(weights, fillThroughputs(400));

    long[] sums = sumRanges(weights, ends);
    for (int owner = 1; owner < ends.length; owner++) {
      assertThat(sums[owner] < 1.25 * share || ends[owner] - ends[owner - 1] == 1).isTrue();
    }
    assertThat(Arrays.stream(sums).filter(sum -> sum == 0).count()).isLessThan(4);
  }

  private static long[] sumRanges(long[] weights, int[] ends) {
    return IntStream.range(0, ends.length)
        .mapToLong(i -> Arrays.stream(weights, i == 0 ? 0 : ends[i - 1], ends[i]).sum())
        .toArray();
  }

  private static long[] fillWeights(int count) {
    return IntStream.range(0, count).mapToLong(_ -> 100).toArray();
  }

  private static double[] fillThroughputs(int count) {
    return IntStream.range(0, count).mapToDouble(_ -> 1).toArray();
  }
}
