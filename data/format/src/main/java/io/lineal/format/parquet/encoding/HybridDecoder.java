package io.lineal.format.parquet.encoding;

import io.lineal.core.codec.LittleEndian;
import java.util.Arrays;

/** Decodes the RLE and bit-packing hybrid that holds levels and dictionary ids. */
public final class HybridDecoder {
  private final ByteInput input;
  private final int bitWidth;
  private int runRemaining;
  private boolean isPacked;
  private int runValue;
  private long bitPosition;

  public HybridDecoder(ByteInput input, int bitWidth) {
    if (bitWidth > Integer.SIZE) {
      throw new MalformedDataException("bit width " + bitWidth + " exceeds 32");
    }
    this.input = input;
    this.bitWidth = bitWidth;
  }

  /** Returns a decoder of plain bits, which are one packed run without a header. */
  public static HybridDecoder createForBits(ByteInput input) {
    HybridDecoder decoder = new HybridDecoder(input, 1);
    decoder.startPackedRun(input.getRemaining());
    return decoder;
  }

  public void readValues(int[] target, int offset, int count) {
    int index = offset;
    int end = offset + count;
    while (index < end) {
      while (runRemaining == 0) {
        startRun();
      }
      int length = Math.min(runRemaining, end - index);
      if (isPacked) {
        BitPacking.unpackInts(input.getBytes(), bitPosition, bitWidth, target, index, length);
        bitPosition += (long) length * bitWidth;
      } else {
        Arrays.fill(target, index, index + length, runValue);
      }
      runRemaining -= length;
      index += length;
    }
  }

  /** Consumes {@code count} values if one run shows that they all equal {@code value}. */
  public boolean trySkipRun(int value, int count) {
    while (runRemaining == 0) {
      startRun();
    }
    if (isPacked || runValue != value || runRemaining < count) {
      return false;
    }
    runRemaining -= count;
    return true;
  }

  private void startRun() {
    long header = input.readVarLong();
    int length = Math.toIntExact(header >>> 1);
    if ((header & 1) != 0) {
      startPackedRun(length);
      return;
    }
    isPacked = false;
    runRemaining = length;
    int byteCount = Math.ceilDiv(bitWidth, 8);
    int offset = input.consumeBytes(byteCount);
    long word = LittleEndian.getLong(input.getBytes(), offset);
    runValue = (int) (word & ((1L << (8 * byteCount)) - 1));
  }

  private void startPackedRun(int groupCount) {
    // Some writers omit the padding of the last group.
    long byteCount = Math.min((long) groupCount * bitWidth, input.getRemaining());
    isPacked = true;
    bitPosition = 8L * input.consumeBytes(byteCount);
    runRemaining = Math.toIntExact(bitWidth == 0 ? 8L * groupCount : 8 * byteCount / bitWidth);
  }
}
