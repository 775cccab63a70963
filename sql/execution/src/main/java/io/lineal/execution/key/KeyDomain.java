package io.lineal.execution.key;

import io.lineal.core.column.Column;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.LongColumn;
import org.jspecify.annotations.Nullable;

/**
 * Maps the values of one key column to small codes: dictionary ids, or offsets in an integer range.
 * Equal codes mean equal values, but not the reverse.
 */
final class KeyDomain {
  static final int MAX_CODE_COUNT = 1 << 17;

  private @Nullable FlatColumn entries;
  private long min;
  private long max = -1;
  private int codeCount;

  /** The effect of a column on the domain. */
  enum Fit {
    SAME_CODES,
    NEW_CODES,
    NO_CODES
  }

  int getCodeCount() {
    return codeCount;
  }

  /** Adapts the domain so that it covers {@code column}. */
  Fit fitColumn(Column column) {
    if (column instanceof LongColumn longs) {
      return fitRange(longs.values(), longs.rowCount());
    }
    FlatColumn storage = Column.getBase(column);
    if (column instanceof FlatColumn || storage.rowCount() > MAX_CODE_COUNT) {
      return Fit.NO_CODES;
    }
    if (Identity.isSame(storage, entries)) {
      return Fit.SAME_CODES;
    }
    entries = storage;
    codeCount = storage.rowCount();
    return Fit.NEW_CODES;
  }

  /** Appends each row's code to {@code codes} as one more mixed-radix digit. */
  void appendCodes(Column column, int[] codes) {
    int rowCount = column.rowCount();
    int radix = codeCount;
    if (column instanceof DictionaryColumn encoded) {
      int[] ids = encoded.ids();
      for (int i = 0; i < rowCount; i++) {
        codes[i] = codes[i] * radix + ids[i];
      }
    } else if (column instanceof LongColumn longs) {
      appendOffsets(longs.values(), longs.nulls(), codes, rowCount);
    } else {
      for (int i = 0; i < rowCount; i++) {
        codes[i] *= radix;
      }
    }
  }

  /** A NULL, whose stored value is 0, takes the last code. */
  private void appendOffsets(long[] values, boolean @Nullable [] nulls, int[] codes, int rowCount) {
    int radix = codeCount;
    long first = min;
    for (int i = 0; i < rowCount; i++) {
      codes[i] = codes[i] * radix + (int) (values[i] - first);
    }
    for (int i = 0; nulls != null && i < rowCount; i++) {
      codes[i] += nulls[i] ? radix - 1 - (int) (values[i] - first) : 0;
    }
  }

  private Fit fitRange(long[] values, int rowCount) {
    if (rowCount == 0
        || !isNarrow(
            Math.min(values[0], values[rowCount / 2]), Math.max(values[0], values[rowCount / 2]))) {
      return Fit.NO_CODES;
    }
    long pageMin = Long.MAX_VALUE;
    long pageMax = Long.MIN_VALUE;
    for (int i = 0; i < rowCount; i++) {
      pageMin = Math.min(pageMin, values[i]);
      pageMax = Math.max(pageMax, values[i]);
    }
    boolean hasRange = entries == null && min <= max;
    if (hasRange && pageMin >= min && pageMax <= max) {
      return Fit.SAME_CODES;
    }
    if (!isNarrow(pageMin, pageMax)) {
      return Fit.NO_CODES;
    }
    boolean isExtended = hasRange && isNarrow(Math.min(min, pageMin), Math.max(max, pageMax));
    setRange(
        isExtended ? Math.min(min, pageMin) : pageMin,
        isExtended ? Math.max(max, pageMax) : pageMax);
    return Fit.NEW_CODES;
  }

  /** Adds a margin, so that the next pages rarely change the codes. */
  private void setRange(long low, long high) {
    long margin = (high - low) / 16;
    entries = null;
    min = Math.min(low, low - margin);
    max = Math.max(high, high + margin);
    codeCount = (int) (max - min) + 2;
  }

  private static boolean isNarrow(long low, long high) {
    return Long.compareUnsigned(high - low, MAX_CODE_COUNT) < 0;
  }
}
