package io.lineal.execution.output;

import io.lineal.core.codec.LittleEndian;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.LongColumn;
import org.jspecify.annotations.Nullable;

/**
 * The hashes by which rows are grouped, in one number. From the highest bits, the levels are a
 * string's first 20 bytes, a {@link SubgroupColumn}, and the string's first 40 and 64 bytes. A
 * string that is too short for a level has 0 there.
 */
final class PrefixKeys {
  static final int LEVEL_COUNT = 4;

  private static final int SUBGROUP_LEVEL = 1;

  /** By level. Each exceeds the one before it by at most the three words that a level hashes. */
  private static final int[] PREFIX_BYTES = {20, 20, 40, 64};

  private static final int WORD_COUNT = 3;

  /** Of each level after the first. Its hashes need to differ only within one group. */
  private static final int LATER_LEVEL_BITS = 12;

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private PrefixKeys() {}

  /** Returns the key of each row, in which only level 0 is set. */
  static long[] computeFirstLevel(Column strings) {
    long[] keys = new long[strings.rowCount()];
    addLevel(strings, 0, keys);
    return keys;
  }

  static long[] computeKeys(Column strings, @Nullable Column subgroups) {
    long[] keys = computeFirstLevel(strings);
    if (subgroups != null) {
      long[] values = ((LongColumn) Column.getBase(subgroups)).values();
      for (int row = 0; row < keys.length; row++) {
        keys[row] |= hashNumber(values[Column.getBaseRow(subgroups, row)], SUBGROUP_LEVEL);
      }
    }
    for (int level = SUBGROUP_LEVEL + 1; level < LEVEL_COUNT; level++) {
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

  /** Returns the bits of a key at {@code level}. */
  private static long hashNumber(long number, int level) {
    long hash = (number ^ (number >>> Integer.SIZE)) * MULTIPLIER;
    return (hash >>> (level == 0 ? getShift(0) : Long.SIZE - LATER_LEVEL_BITS)) << getShift(level);
  }

  private static void addLevel(Column column, int level, long[] keys) {
    BytesColumn strings = (BytesColumn) Column.getBase(column);
    byte[] bytes = strings.bytes();
    int[] offsets = strings.offsets();
    int[] ids = column instanceof DictionaryColumn view ? view.ids() : null;
    int length = PREFIX_BYTES[level];
    int first = Math.max(length - WORD_COUNT * Long.BYTES, 0);
    // The loop is short, so that the cache misses of many rows overlap.
    for (int row = 0; row < keys.length && !(column instanceof ConstantColumn); row++) {
      int index = ids == null ? row : ids[row];
      int start = offsets[index];
      if (offsets[index + 1] - start >= length) {
        long sum =
            LittleEndian.getLong(bytes, start + first)
                + Long.rotateLeft(LittleEndian.getLong(bytes, start + first + Long.BYTES), 21)
                + Long.rotateLeft(LittleEndian.getLong(bytes, start + length - Long.BYTES), 42);
        keys[row] |= hashNumber(sum, level);
      }
    }
  }
}
