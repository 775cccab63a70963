package io.lineal.format.parquet.read;

import io.lineal.format.parquet.encoding.ByteInput;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** A large page that is decompressed as it is decoded, so that its bytes stay in the CPU cache. */
final class StreamedPage extends ByteInput {
  private static final int READ_AHEAD_BYTES = 32 << 10;

  private final InputStream content;
  private final int size;
  private int unloadedLength;

  /** {@code buffer} starts with the first {@code loadedLength} of the {@code size} bytes. */
  StreamedPage(InputStream content, int size, byte[] buffer, int loadedLength) {
    super(buffer, 0, loadedLength);
    this.content = content;
    this.size = size;
    this.unloadedLength = size - loadedLength;
  }

  @Override
  public int getRemaining() {
    return getLoadedLength() + unloadedLength;
  }

  @Override
  public ByteInput readSlice(int length) {
    int offset = consumeBytes(length);
    byte[] copy = new byte[length + PADDING];
    System.arraycopy(getBytes(), offset, copy, 0, length);
    return new ByteInput(copy, 0, length);
  }

  @Override
  protected void loadBytes(int byteCount) {
    int loadedLength = getLoadedLength();
    int length = (int) Math.min((long) byteCount + READ_AHEAD_BYTES, getRemaining());
    byte[] bytes = getBytes();
    int position = getPosition();
    // Moving a short rest is cheaper than touching more cache lines.
    if (loadedLength <= Math.min(position, 2 * READ_AHEAD_BYTES)
        || length > bytes.length - PADDING - position) {
      if (length > bytes.length - PADDING) {
        bytes = new byte[Math.toIntExact(Math.min(length * 3L / 2, size) + PADDING)];
      }
      System.arraycopy(getBytes(), position, bytes, 0, loadedLength);
      position = 0;
    }
    int count = length - loadedLength;
    try {
      if (content.readNBytes(bytes, position + loadedLength, count) < count) {
        throw Decompressor.createSizeError(size);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    unloadedLength -= count;
    setRange(bytes, position, length);
  }

  /** Reads the end of the stream, where its size and any checksum are verified. */
  void verifyEnd() throws IOException {
    while (unloadedLength > 0) {
      consumeBytes(getLoadedLength() + 1);
    }
    if (content.read() >= 0) {
      throw Decompressor.createSizeError(size);
    }
  }
}
