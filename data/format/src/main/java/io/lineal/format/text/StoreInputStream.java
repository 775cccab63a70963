package io.lineal.format.text;

import io.lineal.format.scan.PinnedFile;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.function.LongSupplier;

/** Reads a pinned file from an offset, with large ranged requests. */
public final class StoreInputStream extends InputStream {
  private static final int MIN_REQUEST_BYTES = 256 << 10;
  private static final int MAX_REQUEST_BYTES = 8 << 20;
  private static final int PREFETCHED_REQUEST_COUNT = 3;

  private final PinnedFile file;
  private final LongSupplier readAheadEnd;
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private long offset;

  /**
   * Creates a stream; {@code readAheadEnd} gives the offset up to which the caller expects to read.
   */
  public StoreInputStream(PinnedFile file, long offset, LongSupplier readAheadEnd) {
    this.file = file;
    this.offset = offset;
    this.readAheadEnd = readAheadEnd;
  }

  public long getOffset() {
    return offset;
  }

  /** Returns whether the unread bytes start with {@code prefix}; call it before the first read. */
  boolean startsWith(byte[] prefix) {
    return fillBuffer()
        && buffer.remaining() >= prefix.length
        && buffer.slice(0, prefix.length).equals(ByteBuffer.wrap(prefix));
  }

  @Override
  public int available() {
    return Math.clamp(file.getSize() - offset, 0, Integer.MAX_VALUE);
  }

  @Override
  public int read() {
    if (!fillBuffer()) {
      return -1;
    }
    offset++;
    return buffer.get() & 0xFF;
  }

  @Override
  public int read(byte[] target, int targetOffset, int length) {
    if (!fillBuffer()) {
      return -1;
    }
    int count = Math.min(length, buffer.remaining());
    buffer.get(target, targetOffset, count);
    offset += count;
    return count;
  }

  private boolean fillBuffer() {
    if (!buffer.hasRemaining() && available() > 0) {
      int size = getRequestBytes(offset);
      long start = offset + size;
      for (int i = 0; i < PREFETCHED_REQUEST_COUNT && start < readAheadEnd.getAsLong(); i++) {
        file.prefetchRange(start, getRequestBytes(start));
        start += getRequestBytes(start);
      }
      if (buffer.capacity() < size) {
        buffer = ByteBuffer.allocate(size);
      }
      file.readVerifiedRange(offset, buffer.clear().limit(size));
    }
    return buffer.hasRemaining();
  }

  /** A local file is read in pieces that stay in the CPU cache. */
  private int getRequestBytes(long start) {
    int size =
        Math.clamp(
            readAheadEnd.getAsLong() - start,
            MIN_REQUEST_BYTES,
            file.isRemote() ? MAX_REQUEST_BYTES : MIN_REQUEST_BYTES);
    return Math.clamp(file.getSize() - start, 0, size);
  }
}
