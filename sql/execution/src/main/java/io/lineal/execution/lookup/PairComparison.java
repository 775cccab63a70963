package io.lineal.execution.lookup;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.task.DuplicateSample;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds unequal duplicates early, in constant memory: it compares the two rows of a pair if they
 * are close together in one batch, and samples the other pairs for the leader. The stage's sum
 * finds whatever this misses. See journal/distinct-speculation.md.
 */
final class PairComparison {
  /** A row stays until another takes its slot, so for about this many further rows in pairs. */
  private static final int RECENT_ROW_COUNT = 1 << 14;

  private static final int MIN_SAMPLE_COUNT = 4;
  private static final int TASKS_PER_SAMPLE = 4;

  /** The key and the hash of each slot. Key 0 marks an empty one. */
  private final long[] recentRows = new long[2 * RECENT_ROW_COUNT];

  /**
   * Each slot keeps its least key, so the batch with the other row likely samples the same pair.
   */
  private final @Nullable DuplicateSample[] samples;

  PairComparison(int taskCount) {
    samples = new DuplicateSample[Math.max(MIN_SAMPLE_COUNT, taskCount / TASKS_PER_SAMPLE)];
  }

  /**
   * Throws if the pair's other row is recent and has another hash.
   *
   * @param pairKey identifies the pair, and is uniformly distributed
   */
  void addRow(long pairKey, long hash) {
    int index = 2 * (int) (pairKey & (RECENT_ROW_COUNT - 1));
    int sampleIndex = Math.floorMod(pairKey, samples.length);
    DuplicateSample sample = samples[sampleIndex];
    if (recentRows[index] == pairKey && pairKey != 0) {
      checkEqual(recentRows[index + 1], hash);
      if (sample != null && sample.pairKey() == pairKey) {
        samples[sampleIndex] = null;
      }
      return;
    }
    recentRows[index] = pairKey;
    recentRows[index + 1] = hash;
    if (sample == null || pairKey < sample.pairKey()) {
      samples[sampleIndex] = new DuplicateSample(pairKey, hash);
    } else if (pairKey == sample.pairKey()) {
      checkEqual(sample.hash(), hash);
    }
  }

  List<DuplicateSample> listSamples() {
    return Arrays.stream(samples).filter(Objects::nonNull).toList();
  }

  private static void checkEqual(long firstHash, long secondHash) {
    if (firstHash != secondHash) {
      throw new LinealException(
          ErrorCode.UNEQUAL_DUPLICATES,
          "A deduplication has dropped a row that differs from the row that it kept");
    }
  }
}
