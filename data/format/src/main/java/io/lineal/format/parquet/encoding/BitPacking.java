package io.lineal.format.parquet.encoding;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.LittleEndian;

/** Packs values of a fixed bit width, least significant bit first. Byte arrays must be padded. */
public final class BitPacking {
  /** The widest value that one unaligned 64-bit access covers at any bit offset. */
  static final int MAX_SINGLE_WORD_WIDTH = 56;

  private BitPacking() {}

  public static int getBitWidth(long maximum) {
    return Long.SIZE - Long.numberOfLeadingZeros(maximum);
  }

  static void unpackInts(
      byte[] bytes, long bitPosition, int width, int[] target, int offset, int count) {
    int mask = (int) ((1L << width) - 1);
    long position = bitPosition;
    int index = offset;
    int end = offset + count;
    if (width * 8 <= MAX_SINGLE_WORD_WIDTH) {
      for (; index <= end - 8; index += 8, position += 8L * width) {
        long word = loadBits(bytes, position);
        for (int i = 0; i < 8; i++, word >>>= width) {
          target[index + i] = (int) word & mask;
        }
      }
    }
    for (; index < end; index++, position += width) {
      target[index] = (int) loadBits(bytes, position) & mask;
    }
  }

  static void unpackLongs(
      byte[] bytes, long bitPosition, int width, long[] target, int offset, int count) {
    long mask = width == Long.SIZE ? -1 : (1L << width) - 1;
    long position = bitPosition;
    if (width <= MAX_SINGLE_WORD_WIDTH) {
      for (int i = offset; i < offset + count; i++, position += width) {
        target[i] = loadBits(bytes, position) & mask;
      }
    } else {
      for (int i = offset; i < offset + count; i++, position += width) {
        target[i] =
            ((loadBits(bytes, position) & 0xFFFFFFFFL) | (loadBits(bytes, position + 32) << 32))
                & mask;
      }
    }
  }

  /** Packs whole groups of 8 values; the caller provides zeros past the last value. */
  static void packInts(int[] values, int offset, int groupCount, int width, ByteWriter output) {
    int position = output.allocateBytes(groupCount * width);
    byte[] bytes = output.getBytes();
    int end = offset + groupCount * 8;
    if (width <= 8) {
      for (int index = offset; index < end; index += 8, position += width) {
        long word = 0;
        for (int i = 7; i >= 0; i--) {
          word = (word << width) | Integer.toUnsignedLong(values[index + i]);
        }
        LittleEndian.putLong(bytes, position, word);
      }
      return;
    }
    long word = 0;
    int bitCount = 0;
    for (int i = offset; i < end; i++) {
      word |= Integer.toUnsignedLong(values[i]) << bitCount;
      bitCount += width;
      LittleEndian.putLong(bytes, position, word);
      position += bitCount >>> 3;
      word >>>= bitCount & ~7;
      bitCount &= 7;
    }
  }

  /** Packs a multiple of 8 values whose width is 64 or at most {@link #MAX_SINGLE_WORD_WIDTH}. */
  static void packLongs(long[] values, int offset, int count, int width, ByteWriter output) {
    int position = output.allocateBytes(count / 8 * width);
    byte[] bytes = output.getBytes();
    long word = 0;
    int bitCount = 0;
    long carryMask = width == Long.SIZE ? 0 : -1;
    for (int i = offset; i < offset + count; i++) {
      word |= values[i] << bitCount;
      bitCount += width;
      LittleEndian.putLong(bytes, position, word);
      position += bitCount >>> 3;
      word = (word >>> (bitCount & ~7)) & carryMask;
      bitCount &= 7;
    }
  }

  private static long loadBits(byte[] bytes, long bitPosition) {
    return LittleEndian.getLong(bytes, (int) (bitPosition >>> 3)) >>> (bitPosition & 7);
  }
}
