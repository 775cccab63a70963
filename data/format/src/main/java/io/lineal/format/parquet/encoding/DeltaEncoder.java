package io.lineal.format.parquet.encoding;

import io.lineal.core.codec.ByteWriter;
import java.util.Arrays;

/** Encodes DELTA_BINARY_PACKED. */
public final class DeltaEncoder {
  private static final int MINIBLOCK_LENGTH = 128;
  private static final int MINIBLOCK_COUNT = 4;
  private static final int BLOCK_LENGTH = MINIBLOCK_LENGTH * MINIBLOCK_COUNT;

  private DeltaEncoder() {}

  /** Writes {@code values[0 .. count)}; deltas wrap around at {@code valueBits}, 32 or 64. */
  public static void writeValues(long[] values, int count, int valueBits, ByteWriter output) {
    output.writeVarLong(BLOCK_LENGTH);
    output.writeVarLong(MINIBLOCK_COUNT);
    output.writeVarLong(count);
    writeZigZag(count == 0 ? 0 : values[0], output);
    long[] deltas = new long[BLOCK_LENGTH];
    for (int start = 1; start < count; start += BLOCK_LENGTH) {
      int length = Math.min(BLOCK_LENGTH, count - start);
      long minimum = computeDeltas(values, start, length, Long.SIZE - valueBits, deltas);
      Arrays.fill(deltas, length, BLOCK_LENGTH, minimum);
      writeBlock(deltas, length, minimum, output);
    }
  }

  private static long computeDeltas(
      long[] values, int start, int length, int unusedBits, long[] deltas) {
    long minimum = Long.MAX_VALUE;
    for (int i = 0; i < length; i++) {
      long delta = ((values[start + i] - values[start + i - 1]) << unusedBits) >> unusedBits;
      deltas[i] = delta;
      minimum = Math.min(minimum, delta);
    }
    return minimum;
  }

  private static void writeBlock(long[] deltas, int length, long minimum, ByteWriter output) {
    writeZigZag(minimum, output);
    int widthsOffset = output.allocateBytes(MINIBLOCK_COUNT);
    for (int miniblock = 0; miniblock < MINIBLOCK_COUNT; miniblock++) {
      int start = miniblock * MINIBLOCK_LENGTH;
      int width = start < length ? subtractMinimum(deltas, start, minimum) : 0;
      output.getBytes()[widthsOffset + miniblock] = (byte) width;
      if (width > 0) {
        BitPacking.packLongs(deltas, start, MINIBLOCK_LENGTH, width, output);
      }
    }
  }

  /** Returns the bit width for packing the results. */
  private static int subtractMinimum(long[] deltas, int start, long minimum) {
    long usedBits = 0;
    for (int i = start; i < start + MINIBLOCK_LENGTH; i++) {
      deltas[i] -= minimum;
      usedBits |= deltas[i];
    }
    int width = BitPacking.getBitWidth(usedBits);
    return width > BitPacking.MAX_SINGLE_WORD_WIDTH ? Long.SIZE : width;
  }

  private static void writeZigZag(long value, ByteWriter output) {
    output.writeVarLong((value << 1) ^ (value >> 63));
  }
}
