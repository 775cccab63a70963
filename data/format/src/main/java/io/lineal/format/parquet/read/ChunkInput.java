package io.lineal.format.parquet.read;

import io.lineal.core.BufferPool;
import io.lineal.format.parquet.encoding.MalformedDataException;
import io.lineal.format.scan.PinnedFile;
import java.io.InputStream;
import java.nio.ByteBuffer;

/**
 * The bytes of a column chunk: either fetched ahead with its neighbours, or read through a window.
 */
final class ChunkInput extends InputStream {
  /** Covers a page header, unless its statistics are long. */
  private static final int HEADER_BYTES = 4 << 10;

  private final PinnedFile file;
  private final long endOffset;
  private final int windowBytes;

  /** The unread bytes that end at {@code nextOffset}. */
  private ByteBuffer window;

  private long nextOffset;

  /** Pages of a local file are being skipped, so a whole window would be read in vain. */
  private boolean isSkipping;

  /** Creates an input that reads {@code [startOffset, endOffset)} on demand. */
  ChunkInput(PinnedFile file, long startOffset, long endOffset, int windowBytes) {
    this.file = file;
    this.endOffset = endOffset;
    this.windowBytes = windowBytes;
    this.window = ByteBuffer.allocate(0);
    this.nextOffset = startOffset;
    prefetchWindow();
  }

  /** Creates an input of bytes that are already in memory. */
  ChunkInput(PinnedFile file, ByteBuffer content) {
    this(file, 0, 0, 0);
    this.window = content;
  }

  long getRemaining() {
    return window.remaining() + (endOffset - nextOffset);
  }

  /** Returns how much the window has grown for a page. */
  long getExcessBytes() {
    return windowBytes == 0 ? 0 : Math.max(window.capacity() - windowBytes, 0);
  }

  /** Returns the next bytes, valid until the next read. */
  ByteBuffer readSlice(int length) {
    isSkipping = false;
    fillWindow(length);
    window.position(window.position() + length);
    return window.slice(window.position() - length, length);
  }

  /** Frees a window that grew for one page, because a wide table cannot afford one per column. */
  void shrinkWindow() {
    if (windowBytes > 0 && window.capacity() > 4L * windowBytes) {
      moveWindow(window.remaining());
      window.flip();
    }
  }

  /** Ends the use of this input. */
  void releaseWindow() {
    if (windowBytes > 0) {
      window.limit(0);
      moveWindow(0);
    }
  }

  /** Like {@link ByteBuffer#compact}, into a new window. */
  @SuppressWarnings("ByteBufferBackingArray") // The whole array is released.
  private void moveWindow(int capacity) {
    ByteBuffer previous = window;
    window = ByteBuffer.wrap(BufferPool.acquireBytes(capacity)).slice(0, capacity).put(previous);
    BufferPool.releaseBytes(previous.array());
  }

  void skipBytes(int length) {
    checkRemaining(length);
    isSkipping = !file.isRemote();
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

  /** Reads up to {@code length} bytes, which never grows the window. */
  int readBuffered(byte[] target, int offset, int length) {
    isSkipping = false;
    fillWindow(Math.min(length, 1));
    return read(target, offset, Math.min(length, window.remaining()));
  }

  void rewindBytes(int length) {
    if (windowBytes == 0) {
      window.position(window.position() - length);
    } else {
      nextOffset -= window.remaining() + length;
      window.position(window.limit());
    }
  }

  private void fillWindow(int length) {
    checkRemaining(length);
    if (length <= window.remaining()) {
      return;
    }
    int minLength = isSkipping ? Math.min(windowBytes, HEADER_BYTES) : windowBytes;
    int fetchedLength =
        (int) Math.min(Math.max(length - window.remaining(), minLength), endOffset - nextOffset);
    int size = window.remaining() + fetchedLength;
    if (size <= window.capacity() && size >= window.capacity() / 2) {
      window.compact();
    } else {
      moveWindow(size + Math.min(size / 4, windowBytes));
    }
    file.readRange(nextOffset, window.limit(size));
    nextOffset += fetchedLength;
    window.rewind();
    prefetchWindow();
  }

  private void prefetchWindow() {
    file.prefetchRange(nextOffset, (int) Math.min(windowBytes, endOffset - nextOffset));
  }

  void checkRemaining(int length) {
    if (length < 0 || length > getRemaining()) {
      throw new MalformedDataException("a page extends past the end of its column chunk");
    }
  }
}
