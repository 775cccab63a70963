package io.lineal.format.parquet.read;

import java.io.InputStream;

/** The stored bytes of one page, as a view of its column chunk. */
final class CompressedPage extends InputStream {
  private final ChunkInput chunk;
  private final int size;
  private int remaining;

  CompressedPage(ChunkInput chunk, int size) {
    chunk.checkRemaining(size);
    this.chunk = chunk;
    this.size = size;
    this.remaining = size;
  }

  @Override
  public int available() {
    return remaining;
  }

  @Override
  public int read() {
    if (remaining == 0) {
      return -1;
    }
    remaining--;
    return chunk.read();
  }

  @Override
  public int read(byte[] target, int offset, int length) {
    if (remaining == 0) {
      return -1;
    }
    int count = chunk.readBuffered(target, offset, Math.min(length, remaining));
    remaining -= count;
    return count;
  }

  /** Returns to the start of the page. */
  @Override
  public void reset() {
    chunk.rewindBytes(size - remaining);
    remaining = size;
  }
}
