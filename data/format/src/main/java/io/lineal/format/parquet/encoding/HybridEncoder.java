package io.lineal.format.parquet.encoding;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.LittleEndian;
import java.util.Arrays;

/** Encodes levels and dictionary ids in the RLE and bit-packing hybrid. */
public final class HybridEncoder {
  /** The number of array elements after the last value that the encoder may overwrite. */
  public static final int PADDING = 8;

  /** Shorter runs are left to the compressor: finding them costs a mispredicted branch each. */
  private static final int MIN_RUN_LENGTH = 64;

  private HybridEncoder() {}

  public static void writeValues(int[] values, int count, int bitWidth, ByteWriter output) {
    int packedStart = 0;
    int index = 0;
    while (index + MIN_RUN_LENGTH <= count) {
      int mismatch = Arrays.mismatch(values, index, count - 1, values, index + 1, count);
      int runLength = mismatch < 0 ? count - index : mismatch + 1;
      if (runLength < MIN_RUN_LENGTH) {
        index += MIN_RUN_LENGTH;
        continue;
      }
      writePackedRun(values, packedStart, index, bitWidth, output);
      writeRepeatedRun(values[index], runLength, bitWidth, output);
      index += runLength;
      packedStart = index;
    }
    Arrays.fill(values, count, count + PADDING, 0);
    writePackedRun(values, packedStart, count, bitWidth, output);
  }

  /** Writes the first {@code count} bits of {@code words}, whose other bits are zero. */
  public static void writeBits(long[] words, int count, ByteWriter output) {
    int wordCount = Math.ceilDiv(count, Long.SIZE);
    for (int start = 0, end; start < wordCount; start = end) {
      int value = getRunValue(words, start, count);
      end = start + 1;
      while (end < wordCount && getRunValue(words, end, count) == value) {
        end++;
      }
      int bitCount = Math.min(end * Long.SIZE, count) - start * Long.SIZE;
      if (value >= 0) {
        writeRepeatedRun(value, bitCount, 1, output);
        continue;
      }
      int groupCount = Math.ceilDiv(bitCount, 8);
      output.writeVarLong(((long) groupCount << 1) | 1);
      int offset = output.allocateBytes(groupCount);
      for (int i = start; i < end; i++, offset += Long.BYTES) {
        LittleEndian.putLong(output.getBytes(), offset, words[i]);
      }
    }
  }

  /** Returns the value of all bits of a word before bit {@code count}, or -1 if they differ. */
  private static int getRunValue(long[] words, int index, int count) {
    int setCount = Long.bitCount(words[index]);
    return setCount == 0 ? 0 : setCount == Math.min(count - index * Long.SIZE, Long.SIZE) ? 1 : -1;
  }

  private static void writeRepeatedRun(int value, int count, int bitWidth, ByteWriter output) {
    output.writeVarLong((long) count << 1);
    int offset = output.allocateBytes(Math.ceilDiv(bitWidth, 8));
    LittleEndian.putInt(output.getBytes(), offset, value);
  }

  private static void writePackedRun(
      int[] values, int start, int end, int bitWidth, ByteWriter output) {
    if (start < end) {
      int groupCount = Math.ceilDiv(end - start, 8);
      output.writeVarLong(((long) groupCount << 1) | 1);
      BitPacking.packInts(values, start, groupCount, bitWidth, output);
    }
  }
}
