package io.lineal.format.parquet.read;

import io.lineal.core.BufferPool;
import java.util.Arrays;

/** The array into which a decoder copies strings, before it knows their total length. */
final class ValueBuffer {
  /** Only single values are larger than a page of rows, and copying one could exhaust the heap. */
  private static final int MAX_COPIED_BYTES = 16 << 20;

  private final boolean isTransient;
  private byte[] bytes = new byte[0];
  private int startOffset;
  private int expectedLength;

  /** With {@code isTransient}, a column uses the array itself and expires at the next read. */
  ValueBuffer(boolean isTransient) {
    this.isTransient = isTransient;
  }

  long getRetainedBytes() {
    return bytes.length;
  }

  /** Returns where the next column starts: after the earlier parts of a transient read. */
  int getStartOffset() {
    return startOffset;
  }

  /** Lets the array grow to {@code length} at once, because each smaller step would copy it. */
  void setExpectedLength(int length) {
    expectedLength = length;
  }

  /** Lets the next column overwrite the earlier ones. */
  void startRead() {
    startOffset = 0;
  }

  /** Returns the array, with its first {@code usedLength} bytes and room for {@code length}. */
  byte[] reserveBytes(int usedLength, int length) {
    if (usedLength == 0) {
      BufferPool.expireBytes(bytes);
    }
    if (length > bytes.length) {
      int grownLength = (int) Math.min(bytes.length * 3L / 2, Integer.MAX_VALUE - 64);
      bytes =
          BufferPool.growBytes(
              bytes,
              usedLength,
              length <= expectedLength ? expectedLength : Math.max(length, grownLength));
    }
    return bytes;
  }

  /** Returns the array of a column that has the first {@code length} bytes. */
  byte[] finishColumn(int length) {
    byte[] content = bytes;
    if (isTransient) {
      startOffset = length;
      return content;
    }
    if (length <= MAX_COPIED_BYTES) {
      return Arrays.copyOf(content, length);
    }
    bytes = new byte[0];
    return content;
  }

  /** Returns the array of a column whose {@code length} is known in advance. */
  byte[] allocateColumn(int length) {
    return isTransient ? reserveBytes(0, length) : new byte[length];
  }

  void releaseBytes() {
    BufferPool.releaseBytes(bytes);
    bytes = new byte[0];
  }
}
