package io.lineal.storage;

import java.io.InputStream;
import java.nio.ByteBuffer;

/** Reads a part of one version of an object, and holds at most one buffer of it. */
public final class RangeInputStream extends InputStream {
  private static final int MAX_BUFFER_BYTES = 4 << 20;

  private final RangeReader reader;
  private final Store.ObjectInfo object;
  private final long endOffset;
  private final ByteBuffer buffer;
  private long offset;

  public RangeInputStream(
      RangeReader reader, Store.ObjectInfo object, long startOffset, long endOffset) {
    this.reader = reader;
    this.object = object;
    this.offset = startOffset;
    this.endOffset = endOffset;
    this.buffer =
        ByteBuffer.allocate(Math.clamp(endOffset - startOffset, 0, MAX_BUFFER_BYTES)).limit(0);
  }

  @Override
  public int read() {
    return fillBuffer() ? Byte.toUnsignedInt(buffer.get()) : -1;
  }

  @Override
  public int read(byte[] target, int targetOffset, int length) {
    if (length > 0 && !fillBuffer()) {
      return -1;
    }
    int byteCount = Math.min(length, buffer.remaining());
    buffer.get(target, targetOffset, byteCount);
    return byteCount;
  }

  private boolean fillBuffer() {
    if (!buffer.hasRemaining() && offset < endOffset) {
      int length = (int) Math.min(buffer.capacity(), endOffset - offset);
      reader.readRange(
          object.uri(), object.version(), offset, ByteBuffer.wrap(buffer.array(), 0, length));
      buffer.clear().limit(length);
      offset += length;
    }
    return buffer.hasRemaining();
  }
}
