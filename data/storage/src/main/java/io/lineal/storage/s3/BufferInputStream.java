package io.lineal.storage.s3;

import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;

/** Reads a list of buffers without changing their positions. */
final class BufferInputStream extends InputStream {
  private final Iterator<ByteBuffer> remainingBuffers;
  private ByteBuffer buffer = ByteBuffer.allocate(0);

  BufferInputStream(List<ByteBuffer> buffers) {
    this.remainingBuffers = buffers.iterator();
  }

  @Override
  public int read() {
    return advanceBuffer() ? Byte.toUnsignedInt(buffer.get()) : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) {
    if (!advanceBuffer()) {
      return -1;
    }
    int byteCount = Math.min(length, buffer.remaining());
    buffer.get(target, offset, byteCount);
    return byteCount;
  }

  private boolean advanceBuffer() {
    while (!buffer.hasRemaining() && remainingBuffers.hasNext()) {
      buffer = remainingBuffers.next().duplicate();
    }
    return buffer.hasRemaining();
  }
}
