package io.lineal.core.codec;

import io.lineal.core.BufferPool;
import io.lineal.core.Heap;

/**
 * A growable byte array. Kernels call {@link #reserveBytes}, write to the array and set the size.
 */
public final class ByteWriter {
  /** Spare capacity that lets kernels store whole words at the end of their output. */
  private static final int PADDING_BYTES = 16;

  private byte[] bytes = new byte[64];
  private int size;
  private boolean isPooled;

  /** Creates a writer that recycles its array when it grows, so no caller may keep the old one. */
  public static ByteWriter createPooled() {
    ByteWriter writer = new ByteWriter();
    writer.isPooled = true;
    return writer;
  }

  /** Empties the writer and recycles its array, which no code may read afterwards. */
  public void releaseBytes() {
    BufferPool.releaseBytes(bytes);
    bytes = new byte[PADDING_BYTES];
    size = 0;
  }

  /** Returns the backing array, with capacity for {@code byteCount} more bytes and padding. */
  public byte[] reserveBytes(long byteCount) {
    long required = size + byteCount + PADDING_BYTES;
    if (required > bytes.length) {
      growArray(required);
    }
    return bytes;
  }

  private void growArray(long required) {
    long doubled = Math.min(2L * bytes.length, Integer.MAX_VALUE - PADDING_BYTES);
    int length = Math.toIntExact(Math.max(required, doubled));
    bytes =
        isPooled
            ? BufferPool.growBytes(bytes, bytes.length, length)
            : Heap.copyArray(bytes, length);
  }

  /** Appends {@code byteCount} bytes for the caller to fill, and returns their offset. */
  public int allocateBytes(int byteCount) {
    reserveBytes(byteCount);
    size += byteCount;
    return size - byteCount;
  }

  public byte[] getBytes() {
    return bytes;
  }

  public int getSize() {
    return size;
  }

  public void setSize(int size) {
    this.size = size;
  }

  public void writeByte(int value) {
    reserveBytes(1)[size++] = (byte) value;
  }

  public void writeInt(int value) {
    LittleEndian.putInt(reserveBytes(Integer.BYTES), size, value);
    size += Integer.BYTES;
  }

  /** Writes an unsigned value in 7-bit groups, least significant first. */
  public void writeVarLong(long value) {
    byte[] target = reserveBytes(10);
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      target[size++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    target[size++] = (byte) remaining;
  }

  public void writeBytes(byte[] source, int offset, int length) {
    System.arraycopy(source, offset, reserveBytes(length), size, length);
    size += length;
  }

  public byte[] toByteArray() {
    return Heap.copyArray(bytes, size);
  }
}
