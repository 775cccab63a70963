package io.lineal.shuffle.format.write;

import io.lineal.core.codec.ByteWriter;
import io.lineal.shuffle.format.PageFrames;
import io.lineal.shuffle.format.SegmentFile;
import io.lineal.shuffle.format.SegmentIndex;
import io.lineal.shuffle.format.memory.ByteRange;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Buffered, sequential output of a segment file. */
final class FrameOutput implements Closeable {
  private final SegmentFile file;
  private final ByteWriter buffer = new ByteWriter();
  private long flushedOffset = SegmentIndex.LOCATOR_BYTES;

  private long writeNanos;

  FrameOutput(Path path) throws IOException {
    file = SegmentFile.createFile(path);
  }

  long getOffset() {
    return flushedOffset + buffer.getSize();
  }

  /** Returns the time spent in writes so far, which rises when the disk falls behind. */
  long getWriteNanos() {
    return writeNanos;
  }

  void writePage(List<ByteRange> chunks) throws IOException {
    PageFrames.writeFrame(chunks, buffer);
    flushIfFull();
  }

  void writeFrames(ByteWriter frames) throws IOException {
    buffer.writeBytes(frames.getBytes(), 0, frames.getSize());
    flushIfFull();
  }

  /** The file is not synced: a worker that restarts discards its files. */
  void finishFile(byte[] locator) throws IOException {
    flushBuffer();
    file.writeBytes(0, locator, 0, locator.length);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void flushIfFull() throws IOException {
    if (buffer.getSize() >= SegmentFile.EXTENT_BYTES) {
      flushBuffer();
    }
  }

  private void flushBuffer() throws IOException {
    long startNanos = System.nanoTime();
    file.writeBytes(flushedOffset, buffer.getBytes(), 0, buffer.getSize());
    writeNanos += System.nanoTime() - startNanos;
    flushedOffset += buffer.getSize();
    buffer.setSize(0);
  }
}
