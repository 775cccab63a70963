package io.lineal.functions.scalar;

import io.lineal.core.column.LongColumn;

/** A hash filter of the values of an IN list, which rejects most other rows. */
final class LongFilter {
  private static final int INDEX_BITS = 12;

  private final byte[] buckets = new byte[1 << INDEX_BITS];

  LongFilter(LongColumn values) {
    for (int i = 0; i < values.rowCount(); i++) {
      buckets[getBucket(values.values()[i])] = 1;
    }
  }

  /** Selects the rows that may be in the list; returns their count. */
  int selectCandidates(long[] values, int rowCount, int[] rows) {
    int count = 0;
    for (int i = 0; i < rowCount; i++) {
      rows[count] = i;
      count += buckets[getBucket(values[i])];
    }
    return count;
  }

  private static int getBucket(long value) {
    return (int) ((value * 0x9e3779b97f4a7c15L) >>> (Long.SIZE - INDEX_BITS));
  }
}
