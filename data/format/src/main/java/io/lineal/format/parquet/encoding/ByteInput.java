package io.lineal.format.parquet.encoding;

import io.lineal.core.codec.LittleEndian;
import java.util.Objects;

/**
 * A cursor over a byte range. The array extends {@link #PADDING} bytes past the range. A subclass
 * may load the range in parts, so an array and its offsets are valid only until the next read.
 */
public class ByteInput {
  /** Lets decoders load whole words at the end of the range. */
  public static final int PADDING = 16;

  private byte[] bytes;
  private int limit;
  private int position;

  public ByteInput(byte[] bytes, int offset, int length) {
    setRange(bytes, offset, length);
  }

  protected final void setRange(byte[] bytes, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, bytes.length - PADDING);
    this.bytes = bytes;
    this.position = offset;
    this.limit = offset + length;
  }

  public final byte[] getBytes() {
    return bytes;
  }

  public final int getPosition() {
    return position;
  }

  public int getRemaining() {
    return limit - position;
  }

  /** Returns the number of unread bytes that are in the array. */
  public final int getLoadedLength() {
    return limit - position;
  }

  /** Ensures that the array has the next {@code byteCount} bytes. */
  public final void requireBytes(long byteCount) {
    if (byteCount < 0 || byteCount > getLoadedLength()) {
      checkRemaining(byteCount);
      loadBytes((int) byteCount);
    }
  }

  /** Extends the loaded bytes to at least {@code byteCount}, which is at most the remaining. */
  protected void loadBytes(int byteCount) {}

  private void checkRemaining(long byteCount) {
    if (byteCount < 0 || byteCount > getRemaining()) {
      throw new MalformedDataException(
          "a page has " + getRemaining() + " bytes left where its encoding requires " + byteCount);
    }
  }

  /** Consumes {@code byteCount} bytes and returns the offset of the first. */
  public final int consumeBytes(long byteCount) {
    requireBytes(byteCount);
    position += (int) byteCount;
    return position - (int) byteCount;
  }

  public final void readBytes(byte[] target, int targetOffset, int length) {
    int offset = consumeBytes(length);
    System.arraycopy(bytes, offset, target, targetOffset, length);
  }

  /** Returns the next bytes, which stay valid during later reads. */
  public ByteInput readSlice(int length) {
    return new ByteInput(bytes, consumeBytes(length), length);
  }

  public int readUnsignedByte() {
    int offset = consumeBytes(1);
    return bytes[offset] & 0xFF;
  }

  public int readInt() {
    int offset = consumeBytes(Integer.BYTES);
    return LittleEndian.getInt(bytes, offset);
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
