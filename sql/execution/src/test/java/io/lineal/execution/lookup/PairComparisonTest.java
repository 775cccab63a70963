package io.lineal.execution.lookup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.task.DuplicateSample;
import io.lineal.execution.key.Hashes;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PairComparisonTest {
  @Test
  void throwsAtTheSecondRowOfAnUnequalPair() {
    PairComparison comparison = compareRows(4, LongStream.rangeClosed(1, 100));

    assertThatThrownBy(() -> comparison.addRow(Hashes.mix(50), -1))
        .isInstanceOfSatisfying(
            LinealException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.UNEQUAL_DUPLICATES));
  }

  @Test
  void comparedPairsAreNotSampled() {
    assertThat(compareRows(4, LongStream.range(2, 200).map(row -> row / 2)).listSamples())
        .isEmpty();
  }

  /** The rows outnumber the slots, so different pairs share them. */
  @Test
  void batchesOfDifferentSizesSampleCommonPairs() {
    List<DuplicateSample> samples = compareRows(64, LongStream.range(0, 100_000)).listSamples();
    PairComparison other = compareRows(100, LongStream.range(0, 150_000));

    assertThat(samples).hasSize(16).filteredOn(other.listSamples()::contains).hasSizeGreaterThan(4);
  }

  private static PairComparison compareRows(int taskCount, LongStream duplicateIds) {
    PairComparison comparison = new PairComparison(taskCount);
    duplicateIds.forEach(id -> comparison.addRow(Hashes.mix(id), id + 7));
    return comparison;
  }
}
