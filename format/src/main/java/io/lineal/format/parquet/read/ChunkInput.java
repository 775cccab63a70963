package io.lineal.format.parquet.read;

import io.lineal.format.parquet.encoding.MalformedDataException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/**
 * The bytes of a column chunk: either fetched ahead with its neighbours, or read through a window.
 */
final class ChunkInput extends InputStream {
  private final ParquetFile file;
  private final long endOffset;
  private final int windowBytes;

  /** The unread bytes that end at {@code nextOffset}. */
  private ByteBuffer window;

  private long nextOffset;

  /** Creates an input that reads {@code [startOffset, endOffset)} on demand. */
  ChunkInput(ParquetFile file, long startOffset, long endOffset, int windowBytes) {
    this.file = file;
    this.endOffset = endOffset;
    this.windowBytes = windowBytes;
    this.window = ByteBuffer.allocate(0);
    this.nextOffset = startOffset;
  }

  /** Creates an input of bytes that are already in memory. */
  ChunkInput(ParquetFile file, ByteBuffer content) {
    this(file, 0, 0, 0);
    this.window = content;
  }

  long getRemaining() {
    return window.remaining() + (endOffset - nextOffset);
  }

  /** Returns the next bytes, valid until the next read. */
  ByteBuffer readSlice(int length) {
    fillWindow(length);
    window.position(window.position() + length);
    return window.slice(window.position() - length, length);
  }

  void skipBytes(int length) {
    checkRemaining(length);
    int bufferedLength = Math.min(length, window.remaining());
    window.position(window.position() + bufferedLength);
    nextOffset += length - bufferedLength;
  }

  @Override
  public int read() {
    fillWindow(1);
    return window.get() & 0xFF;
  }

  @Override
  public int read(byte[] target, int offset, int length) {
    fillWindow(length);
    window.get(target, offset, length);
    return length;
  }

  private void fillWindow(int length) {
    checkRemaining(length);
    if (length <= window.remaining()) {
      return;
    }
    int size = (int) Math.min(Math.max(length, windowBytes), getRemaining());
    window =
        size <= window.capacity()
            ? window.compact().limit(size)
            : ByteBuffer.allocate(size).put(window);
    int fetchedLength = window.remaining();
    file.readRange(nextOffset, window.slice());
    nextOffset += fetchedLength;
    window.rewind();
  }

  private void checkRemaining(int length) {
    if (length < 0 || length > getRemaining()) {
      throw new MalformedDataException("a page extends past the end of its column chunk");
    }
  }
}
