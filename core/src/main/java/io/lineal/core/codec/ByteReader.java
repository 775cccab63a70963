package io.lineal.core.codec;

import java.util.Arrays;

/**
 * A position in the body of a verified {@link Frames frame}. Reads what {@link ByteWriter} writes.
 */
public final class ByteReader {
  private final byte[] bytes;
  private int position;

  public ByteReader(byte[] bytes, int position) {
    this.bytes = bytes;
    this.position = position;
  }

  public byte[] getBytes() {
    return bytes;
  }

  public int getPosition() {
    return position;
  }

  /** Advances by {@code byteCount} and returns the previous position. */
  public int skipBytes(int byteCount) {
    int start = position;
    position += byteCount;
    return start;
  }

  public int readByte() {
    return bytes[position++] & 0xFF;
  }

  public int readInt() {
    return LittleEndian.getInt(bytes, skipBytes(Integer.BYTES));
  }

  public int readVarInt() {
    return (int) readVarLong();
  }

  public long readVarLong() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte group = bytes[position++];
      value |= (group & 0x7FL) << shift;
      if (group >= 0) {
        return value;
      }
    }
  }

  public byte[] readBytes(int length) {
    int start = skipBytes(length);
    return Arrays.copyOfRange(bytes, start, start + length);
  }
}
