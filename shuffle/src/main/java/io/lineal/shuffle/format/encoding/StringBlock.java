package io.lineal.shuffle.format.encoding;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.LittleEndian;
import io.lineal.core.column.BytesColumn;

/**
 * Up to {@link #CAPACITY} strings, whose working set fits in the level 1 cache. String {@code i} is
 * {@code bytes[starts[i] .. ends[i])}.
 */
final class StringBlock {
  static final int CAPACITY = 512;

  final int[] starts = new int[CAPACITY];
  final int[] ends = new int[CAPACITY];

  /** The start of each string, plus its bytes in the digit parts that have been converted. */
  final int[] positions = new int[CAPACITY];

  /** The big-endian text of each string's current {@link PatternPart}. */
  final long[] words = new long[CAPACITY];

  /** The bits in which each string differs from a {@link StringPattern}. */
  final long[] differences = new long[CAPACITY];

  byte[] bytes = new byte[0];
  int count;

  private final ByteWriter paddedCopy = new ByteWriter();

  /** Returns the mask of a little-endian word's first {@code byteCount} bytes, at most eight. */
  static long getMask(int byteCount) {
    int halfShift = Math.min(byteCount, Long.BYTES) * (Byte.SIZE / 2);
    return ~(-1L << halfShift << halfShift);
  }

  /** Returns the mask of a big-endian word's first {@code byteCount} bytes, from none to eight. */
  static long getLeadingMask(int byteCount) {
    return Long.reverseBytes(getMask(Math.max(byteCount, 0)));
  }

  /**
   * Loads the rows {@code rows[offset .. offset + rowCount)} of {@code source}, so that {@code
   * readableBytes} can be read from the start of each.
   */
  void loadRows(BytesColumn source, int[] rows, int offset, int rowCount, int readableBytes) {
    int[] offsets = source.offsets();
    for (int i = 0; i < rowCount; i++) {
      int row = rows[offset + i];
      starts[i] = offsets[row];
      ends[i] = offsets[row + 1];
    }
    bytes = source.bytes();
    count = rowCount;
    if (findMaxStart() > bytes.length - readableBytes) {
      copyWithPadding(readableBytes);
    }
  }

  /** Sets each word to the eight bytes that are {@code offset} after its position. */
  void loadWords(int offset) {
    byte[] source = bytes;
    for (int i = 0; i < count; i++) {
      words[i] = Long.reverseBytes(LittleEndian.getLong(source, positions[i] + offset));
    }
  }

  /**
   * Replaces the bytes after each string's end with those of {@code filler}.
   *
   * @param offset the distance of each word from its position
   */
  void truncateWords(int offset, long filler) {
    for (int i = 0; i < count; i++) {
      long mask = getLeadingMask(ends[i] - positions[i] - offset);
      words[i] = (words[i] & mask) | (filler & ~mask);
    }
  }

  /** Is the inverse of {@link #loadWords}. */
  void storeWords(int offset) {
    byte[] target = bytes;
    for (int i = 0; i < count; i++) {
      LittleEndian.putLong(target, positions[i] + offset, Long.reverseBytes(words[i]));
    }
  }

  /** Like {@link #storeWords}, except that a zero byte leaves its target unchanged. */
  void mergeWords(int offset) {
    byte[] target = bytes;
    for (int i = 0; i < count; i++) {
      int index = positions[i] + offset;
      LittleEndian.putLong(
          target, index, LittleEndian.getLong(target, index) | Long.reverseBytes(words[i]));
    }
  }

  private int findMaxStart() {
    int max = 0;
    for (int i = 0; i < count; i++) {
      max = Math.max(max, starts[i]);
    }
    return max;
  }

  private void copyWithPadding(int paddingBytes) {
    paddedCopy.setSize(0);
    for (int i = 0; i < count; i++) {
      int start = paddedCopy.getSize();
      paddedCopy.writeBytes(bytes, starts[i], ends[i] - starts[i]);
      starts[i] = start;
      ends[i] = paddedCopy.getSize();
    }
    bytes = paddedCopy.reserveBytes(paddingBytes);
  }
}
