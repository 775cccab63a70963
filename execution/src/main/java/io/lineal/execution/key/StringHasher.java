package io.lineal.execution.key;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.PackedStrings;
import io.lineal.core.pattern.StringBlock;

/** Hashes the text of strings, so that their packed and plain forms have one hash. */
final class StringHasher {
  private StringHasher() {}

  /** Leaves the hashes of NULL rows arbitrary. */
  static void hashStrings(BytesColumn column, long[] target) {
    PackedStrings packed = column.getPacked();
    if (packed != null && !column.hasText()) {
      hashPacked(packed, column.rowCount(), target);
    } else {
      int[] offsets = column.offsets();
      hashRanges(column.bytes(), offsets, offsets, 1, column.rowCount(), target, 0);
    }
  }

  static void hashSelectedStrings(BytesColumn column, int[] rows, long[] target, int count) {
    byte[] bytes = column.bytes();
    int[] offsets = column.offsets();
    boolean[] nulls = column.nulls();
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      long hash = Hashes.hashBytes(bytes, offsets[row], offsets[row + 1]);
      target[i] = nulls != null && nulls[row] ? Hashes.NULL_HASH : hash;
    }
  }

  /** The text exists only in the level 1 cache, a block at a time. */
  private static void hashPacked(PackedStrings packed, int rowCount, long[] target) {
    StringBlock block = StringBlock.getThreadBlock();
    for (int start = 0; start < rowCount; start += StringBlock.CAPACITY) {
      int count = Math.min(rowCount - start, StringBlock.CAPACITY);
      packed.pattern().formatIntoBlock(packed.fields(), start, count, block);
      hashRanges(block.getBytes(), block.getStarts(), block.getEnds(), 0, count, target, start);
    }
    block.releaseBytes();
    boolean[] outlierFlags = packed.outlierFlags();
    int[] offsets = packed.outliers().offsets();
    for (int row = 0; outlierFlags != null && row < rowCount; row++) {
      if (outlierFlags[row]) {
        int index = packed.getOutlierRow(row);
        target[row] =
            Hashes.hashBytes(packed.outliers().bytes(), offsets[index], offsets[index + 1]);
      }
    }
  }

  private static void hashRanges(
      byte[] bytes, int[] starts, int[] ends, int endOffset, int count, long[] target, int offset) {
    for (int i = 0; i < count; i++) {
      target[offset + i] = Hashes.hashBytes(bytes, starts[i], ends[endOffset + i]);
    }
  }
}
