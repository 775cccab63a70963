package io.lineal.shuffle.format.encoding;

import io.lineal.core.codec.ByteReader;
import io.lineal.core.codec.LittleEndian;

/** A cursor in the references of one page, which {@link RepeatEncoder} has written. */
final class RepeatDecoder {
  private final byte[] bytes;
  private final int width;
  private long bitPosition;
  private int nextIndex;

  RepeatDecoder(ByteReader input, int distinctCount) {
    bytes = input.getBytes();
    width = RepeatEncoder.getIndexWidth(distinctCount);
    bitPosition = 8L * input.skipBytes(input.readVarInt());
  }

  /**
   * Writes the indexes of the next {@code count} rows' distinct strings, relative to the first one
   * that no earlier call has read. Returns the number of distinct strings that this call has read.
   */
  int readIndexes(long[] target, int offset, int count) {
    long position = bitPosition;
    int mask = (1 << width) - 1;
    int readCount = 0;
    for (int i = offset; i < offset + count; i++) {
      int bits = LittleEndian.getInt(bytes, (int) (position >>> 3)) >>> (position & 7);
      int repeatMask = -(bits & 1);
      int index = (((bits >>> 1 & mask) - nextIndex) & repeatMask) | (readCount & ~repeatMask);
      target[i] = index;
      readCount += 1 + repeatMask;
      position += 1L + (width & repeatMask);
    }
    bitPosition = position;
    nextIndex += readCount;
    return readCount;
  }
}
