package io.lineal.execution.output;

import io.lineal.core.codec.LittleEndian;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;

/**
 * Hashes of a string's first 20, 40 and 64 bytes in one number. Level 0 has the highest bits. A
 * string that is too short for a level has 0 there.
 */
final class PrefixKeys {
  static final int LEVEL_COUNT = 3;

  /** Each exceeds the one before it by at most the three words that a level hashes. */
  private static final int[] PREFIX_BYTES = {20, 40, 64};

  private static final int WORD_COUNT = 3;

  /** Of each level after the first. Its hashes need to differ only within one group. */
  private static final int LATER_LEVEL_BITS = 16;

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private PrefixKeys() {}

  /** Returns the key of each row. The levels from {@code levelCount} on are 0. */
  static long[] computeKeys(Column strings, int levelCount) {
    long[] keys = new long[strings.rowCount()];
    for (int level = 0; level < levelCount && !(strings instanceof ConstantColumn); level++) {
      addLevel(strings, level, keys);
    }
    return keys;
  }

  /** Returns hashes that are equal for the rows with equal prefixes up to {@code level}. */
  static int[] hashLevel(long[] keys, int rowCount, int level) {
    int shift = getShift(level);
    int[] hashes = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      hashes[row] = (int) (((keys[row] >>> shift) * MULTIPLIER) >>> Integer.SIZE);
    }
    return hashes;
  }

  private static int getShift(int level) {
    return (LEVEL_COUNT - 1 - level) * LATER_LEVEL_BITS;
  }

  private static void addLevel(Column column, int level, long[] keys) {
    BytesColumn strings = (BytesColumn) Column.getBase(column);
    byte[] bytes = strings.bytes();
    int[] offsets = strings.offsets();
    int[] ids = column instanceof DictionaryColumn view ? view.ids() : null;
    int length = PREFIX_BYTES[level];
    int first = Math.max(length - WORD_COUNT * Long.BYTES, 0);
    int shift = getShift(level);
    int discardedBitCount = level == 0 ? shift : Long.SIZE - LATER_LEVEL_BITS;
    // The loop is short, so that the cache misses of many rows overlap.
    for (int row = 0; row < keys.length; row++) {
      int index = ids == null ? row : ids[row];
      int start = offsets[index];
      if (offsets[index + 1] - start >= length) {
        long sum =
            LittleEndian.getLong(bytes, start + first)
                + Long.rotateLeft(LittleEndian.getLong(bytes, start + first + Long.BYTES), 21)
                + Long.rotateLeft(LittleEndian.getLong(bytes, start + length - Long.BYTES), 42);
        long hash = (sum ^ (sum >>> Integer.SIZE)) * MULTIPLIER;
        keys[row] |= (hash >>> discardedBitCount) << shift;
      }
    }
  }
}
