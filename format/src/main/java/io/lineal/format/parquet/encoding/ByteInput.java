package io.lineal.format.parquet.encoding;

import io.lineal.core.codec.LittleEndian;
import java.util.Objects;

/** A cursor over a byte range. The array extends {@link #PADDING} bytes past the range. */
public final class ByteInput {
  /** Lets decoders load whole words at the end of the range. */
  public static final int PADDING = 16;

  private final byte[] bytes;
  private final int limit;
  private int position;

  public ByteInput(byte[] bytes, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, bytes.length - PADDING);
    this.bytes = bytes;
    this.position = offset;
    this.limit = offset + length;
  }

  public byte[] getBytes() {
    return bytes;
  }

  public int getPosition() {
    return position;
  }

  public int getRemaining() {
    return limit - position;
  }

  /** Consumes {@code byteCount} bytes and returns the offset of the first. */
  public int consumeBytes(long byteCount) {
    if (byteCount < 0 || byteCount > getRemaining()) {
      throw new MalformedDataException(
          "a page has " + getRemaining() + " bytes left where its encoding requires " + byteCount);
    }
    position += (int) byteCount;
    return position - (int) byteCount;
  }

  public ByteInput readSlice(int length) {
    return new ByteInput(bytes, consumeBytes(length), length);
  }

  public int readUnsignedByte() {
    return bytes[consumeBytes(1)] & 0xFF;
  }

  public int readInt() {
    return LittleEndian.getInt(bytes, consumeBytes(Integer.BYTES));
  }

  public long readVarLong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readUnsignedByte();
      value |= (next & 0x7FL) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedDataException("a varint is longer than 64 bits");
  }

  public long readZigZag() {
    long value = readVarLong();
    return (value >>> 1) ^ -(value & 1);
  }
}
