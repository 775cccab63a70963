package io.lineal.shuffle.format.encoding;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.PackedStrings;
import io.lineal.core.pattern.StringPattern;
import org.jspecify.annotations.Nullable;

/**
 * The pattern of the latest run whose dictionary of one column overflowed. The next run starts with
 * it, which saves filling a dictionary and searching it. Thread-safe.
 */
public final class LastPattern {
  private static final int SAMPLE_ROW_COUNT = 256;

  /** {@link PatternFinder} leaves a few percent of its own sample unmatched. */
  private static final int MIN_VALUES_PER_OUTLIER = 32;

  private volatile @Nullable StringPattern pattern;

  void setPattern(@Nullable StringPattern newPattern) {
    pattern = newPattern;
  }

  /** Returns the pattern if it fits the first of {@code rows[0 .. count)} of {@code source}. */
  @Nullable StringPattern findMatching(BytesColumn source, int[] rows, int count) {
    StringPattern candidate = pattern;
    if (candidate == null || source.getPacked() != null) {
      return null;
    }
    int[] sampleRows = new int[Math.min(count, SAMPLE_ROW_COUNT)];
    int valueCount = 0;
    int sampleCount = 0;
    for (int i = 0; i < sampleRows.length; i++) {
      valueCount += source.isNull(rows[i]) ? 0 : 1;
      // A long outlier is counted without being copied.
      if (!source.isNull(rows[i]) && source.getLength(rows[i]) <= candidate.getMaxLength()) {
        sampleRows[sampleCount++] = rows[i];
      }
    }
    BytesColumn sample = source.gatherRows(sampleRows, 0, sampleCount);
    int matchCount =
        sampleCount - PackedStrings.packStrings(candidate, sample).outliers().rowCount();
    return (valueCount - matchCount + 1) * MIN_VALUES_PER_OUTLIER <= valueCount ? candidate : null;
  }
}
