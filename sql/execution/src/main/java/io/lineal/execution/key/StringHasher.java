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
      Hashes.hashRanges(column.bytes(), offsets, offsets, 1, column.rowCount(), target, 0);
    }
  }

  static void hashSelectedStrings(BytesColumn column, int[] rows, long[] target, int count) {
    int[] offsets = column.offsets();
    StringBlock block = StringBlock.getThreadBlock();
    for (int start = 0; start < count; start += StringBlock.CAPACITY) {
      int blockCount = Math.min(count - start, StringBlock.CAPACITY);
      block.loadRows(column.bytes(), offsets, rows, start, blockCount, 0);
      Hashes.hashRanges(
          block.getBytes(), block.getStarts(), block.getEnds(), 0, blockCount, target, start);
    }
    block.releaseBytes();
    boolean[] nulls = column.nulls();
    for (int i = 0; nulls != null && i < count; i++) {
      long nullMask = -(long) (nulls[rows[i]] ? 1 : 0);
      target[i] ^= (target[i] ^ Hashes.NULL_HASH) & nullMask;
    }
  }

  /** The text exists only in the level 1 cache, a block at a time. */
  private static void hashPacked(PackedStrings packed, int rowCount, long[] target) {
    StringBlock block = StringBlock.getThreadBlock();
    for (int start = 0; start < rowCount; start += StringBlock.CAPACITY) {
      int count = Math.min(rowCount - start, StringBlock.CAPACITY);
      int length = packed.pattern().getFixedLength();
      if (length >= Hashes.BLOCK_BYTES) {
        long[][] words = packed.pattern().formatWords(packed.fields(), start, count, block);
        Hashes.hashWords(words, length, count, target, start);
      } else {
        packed.pattern().formatIntoBlock(packed.fields(), start, count, block);
        Hashes.hashRanges(
            block.getBytes(), block.getStarts(), block.getEnds(), 0, count, target, start);
      }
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
}
