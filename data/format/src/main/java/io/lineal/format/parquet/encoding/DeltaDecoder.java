package io.lineal.format.parquet.encoding;

/** Decodes DELTA_BINARY_PACKED. The caller truncates the values of a 32-bit column. */
public final class DeltaDecoder {
  private final ByteInput input;
  private final int miniblockCount;
  private final int miniblockLength;
  private final int valueCount;
  private int readCount;
  private long previous;
  private long minimumDelta;
  private ByteInput bitWidths;
  private int miniblockRemaining;
  private int bitWidth;
  private long bitPosition;

  public DeltaDecoder(ByteInput input) {
    this.input = input;
    int blockLength = Math.toIntExact(input.readVarLong());
    miniblockCount = Math.toIntExact(input.readVarLong());
    valueCount = Math.toIntExact(input.readVarLong());
    previous = input.readZigZag();
    if (blockLength <= 0 || miniblockCount <= 0 || blockLength % (8L * miniblockCount) != 0) {
      throw new MalformedDataException(
          "a delta block has " + blockLength + " values in " + miniblockCount + " miniblocks");
    }
    miniblockLength = blockLength / miniblockCount;
    bitWidths = input.readSlice(0);
  }

  public int getValueCount() {
    return valueCount;
  }

  /** After the last value, the input is positioned at the end of the encoded data. */
  public long[] readValues(int count) {
    if (count > valueCount - readCount) {
      throw new MalformedDataException("a delta page has only " + valueCount + " values");
    }
    long[] values = new long[count];
    int index = 0;
    if (readCount == 0 && count > 0) {
      values[index++] = previous;
    }
    while (index < count) {
      if (miniblockRemaining == 0) {
        startMiniblock(valueCount - readCount - index);
      }
      int length = Math.min(miniblockRemaining, count - index);
      BitPacking.unpackLongs(input.getBytes(), bitPosition, bitWidth, values, index, length);
      long value = previous;
      for (int i = index; i < index + length; i++) {
        value += values[i] + minimumDelta;
        values[i] = value;
      }
      previous = value;
      bitPosition += (long) length * bitWidth;
      miniblockRemaining -= length;
      index += length;
    }
    readCount += count;
    return values;
  }

  private void startMiniblock(int unreadCount) {
    if (bitWidths.getRemaining() == 0) {
      minimumDelta = input.readZigZag();
      bitWidths = input.readSlice(miniblockCount);
    }
    bitWidth = bitWidths.readUnsignedByte();
    if (bitWidth > Long.SIZE) {
      throw new MalformedDataException("bit width " + bitWidth + " exceeds 64");
    }
    // Some writers omit the padding of the last miniblock.
    long paddedBytes = (long) miniblockLength / 8 * bitWidth;
    long requiredBytes = Math.ceilDiv((long) Math.min(unreadCount, miniblockLength) * bitWidth, 8);
    bitPosition =
        8L * input.consumeBytes(Math.clamp(input.getRemaining(), requiredBytes, paddedBytes));
    miniblockRemaining = miniblockLength;
  }
}
