package io.lineal.shuffle.write;

import io.lineal.core.codec.ByteWriter;
import io.lineal.shuffle.memory.ByteRange;
import io.lineal.shuffle.segment.PageFrames;
import io.lineal.shuffle.segment.SegmentFile;
import io.lineal.shuffle.segment.SegmentIndex;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Buffered, sequential output of a segment file. */
final class FrameOutput implements Closeable {
  private final SegmentFile file;
  private final ByteWriter buffer = new ByteWriter();
  private long flushedOffset = SegmentIndex.LOCATOR_BYTES;

  FrameOutput(Path path) throws IOException {
    file = SegmentFile.createFile(path);
  }

  long getOffset() {
    return flushedOffset + buffer.getSize();
  }

  void writePage(List<ByteRange> chunks) throws IOException {
    PageFrames.writeFrame(chunks, buffer);
    if (buffer.getSize() >= SegmentFile.EXTENT_BYTES) {
      flushBuffer();
    }
  }

  /** Completes the file. It is not synced: a worker that restarts discards its files. */
  void writeIndex(byte[] index) throws IOException {
    byte[] locator = SegmentIndex.encodeLocator(getOffset(), index.length);
    buffer.writeBytes(index, 0, index.length);
    flushBuffer();
    file.writeBytes(0, locator, 0, locator.length);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void flushBuffer() throws IOException {
    file.writeBytes(flushedOffset, buffer.getBytes(), 0, buffer.getSize());
    flushedOffset += buffer.getSize();
    buffer.setSize(0);
  }
}
