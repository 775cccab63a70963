package io.lineal.execution.join;

import io.lineal.core.column.LongColumn;
import java.util.Arrays;

/**
 * Maps the integers of a narrow range to group ids without hashing or comparing. A bit set says
 * which keys exist, and a key's group id is the number of set bits before its own.
 */
final class DenseKeyIndex {
  /** At 1.5 bits per value of the range, this takes about as much memory as a hash table. */
  private static final int MAX_RANGE_PER_ROW = 128;

  private static final int FREE_RANGE = 1 << 16;

  private long[] words = new long[0];
  private int[] ranks = new int[0];
  private long min;
  private int range;
  private int groupCount;

  /** Replaces the contents and returns true, unless the keys are too sparse or include NULL. */
  boolean tryIndexKeys(LongColumn keys) {
    long[] values = keys.values();
    long maxRange =
        Math.min(
            FREE_RANGE + (long) MAX_RANGE_PER_ROW * keys.rowCount(), Integer.MAX_VALUE - Long.SIZE);
    min = keys.rowCount() == 0 ? 0 : values[0];
    long max = min;
    for (int i = 0; i < keys.rowCount(); i++) {
      min = Math.min(min, values[i]);
      max = Math.max(max, values[i]);
      if (keys.isNull(i) || Long.compareUnsigned(max - min, maxRange) >= 0) {
        return false;
      }
    }
    range = (int) (max - min) + 1;
    setBits(values, keys.rowCount());
    return true;
  }

  int getGroupCount() {
    return groupCount;
  }

  /** Writes the group of each row to {@code groupIds}, or -1. */
  void findGroups(LongColumn keys, int[] groupIds) {
    int rowCount = keys.rowCount();
    computePositions(keys.values(), rowCount, groupIds);
    long[] bits = words;
    int[] wordRanks = ranks;
    for (int i = 0; i < rowCount; i++) {
      int position = groupIds[i];
      long lowerBits = bits[position >>> 6] << ~position;
      int rank = wordRanks[position >>> 6] + Long.bitCount(lowerBits);
      groupIds[i] = (rank & (int) (lowerBits >> 63)) - 1;
    }
    boolean[] nulls = keys.nulls();
    for (int i = 0; nulls != null && i < rowCount; i++) {
      groupIds[i] |= nulls[i] ? -1 : 0;
    }
  }

  long getRetainedBytes() {
    return 8L * words.length + 4L * ranks.length;
  }

  /** A value outside the range gets the position after it, whose bit is never set. */
  private void computePositions(long[] values, int rowCount, int[] positions) {
    long first = min;
    long limit = range + Long.MIN_VALUE;
    for (int i = 0; i < rowCount; i++) {
      positions[i] = (int) Math.min(values[i] - first + Long.MIN_VALUE, limit);
    }
  }

  private void setBits(long[] values, int rowCount) {
    int wordCount = range / Long.SIZE + 1;
    if (words.length < wordCount) {
      words = new long[wordCount];
      ranks = new int[wordCount];
    } else {
      Arrays.fill(words, 0, wordCount, 0);
    }
    for (int i = 0; i < rowCount; i++) {
      int position = (int) (values[i] - min);
      words[position >>> 6] |= 1L << position;
    }
    groupCount = 0;
    for (int i = 0; i < wordCount; i++) {
      ranks[i] = groupCount;
      groupCount += Long.bitCount(words[i]);
    }
  }
}
