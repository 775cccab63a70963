package io.lineal.shuffle.transport.network;

import io.lineal.core.DiskSpace;
import io.lineal.core.Heap;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.task.MemoryBudget;
import io.lineal.shuffle.format.SegmentFile;
import io.lineal.shuffle.format.SliceSink;
import io.lineal.shuffle.format.memory.ByteRange;
import io.lineal.shuffle.transport.store.LocalSegments;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Receives the pages that exceed a response's own buffer, as one with a value of 10 MB does. A
 * worker reads over 100 responses at once, so such a page takes memory from the fetch budget, or
 * else arrives in a file. It does not wait for memory, which a stalled source could be holding.
 * Thread-safe.
 */
public final class LargePageReceiver {
  /** Sources send extents of {@link SegmentFile#EXTENT_BYTES}, or a single larger page. */
  public static final int MIN_PAGE_BYTES = 2 * SegmentFile.EXTENT_BYTES;

  interface Input {
    /** The range is valid until the next read. */
    ByteRange readRange(int length) throws IOException;
  }

  private final MemoryBudget budget;
  private final LocalSegments segments;

  public LargePageReceiver(MemoryBudget budget, LocalSegments segments) {
    this.budget = budget;
    this.segments = segments;
  }

  /** Passes the next {@code length} bytes to {@code sink}. An IOException is not the disk's. */
  void receivePage(Input input, int length, SliceSink sink) throws IOException {
    if (!budget.tryReserve(length)) {
      receiveThroughFile(input, length, sink);
      return;
    }
    try {
      byte[] page = Heap.allocateBytes(length);
      for (int offset = 0; offset < length; offset += SegmentFile.EXTENT_BYTES) {
        ByteRange part = input.readRange(Math.min(SegmentFile.EXTENT_BYTES, length - offset));
        System.arraycopy(part.bytes(), part.offset(), page, offset, part.length());
      }
      sink.addPages(new ByteRange(page, 0, length));
    } finally {
      budget.release(length);
    }
  }

  private void receiveThroughFile(Input input, int length, SliceSink sink) throws IOException {
    try (SegmentFile file = createFile()) {
      for (int offset = 0; offset < length; offset += SegmentFile.EXTENT_BYTES) {
        writeBytes(
            file, offset, input.readRange(Math.min(SegmentFile.EXTENT_BYTES, length - offset)));
      }
      // One page at a time is in memory beyond the budget.
      synchronized (this) {
        sink.addPages(readPage(file, length));
      }
    }
  }

  private SegmentFile createFile() {
    try {
      return SegmentFile.createUnlinkedFile(segments.allocatePath(".received"));
    } catch (IOException e) {
      throw DiskSpace.createWriteFailure(segments.getDirectory(), e);
    }
  }

  private void writeBytes(SegmentFile file, int offset, ByteRange part) {
    try {
      file.writeBytes(offset, part.bytes(), part.offset(), part.length());
    } catch (IOException e) {
      throw DiskSpace.createWriteFailure(segments.getDirectory(), e);
    }
  }

  private static ByteRange readPage(SegmentFile file, int length) {
    byte[] page = Heap.allocateBytes(length);
    try {
      file.readBytes(0, ByteBuffer.wrap(page));
    } catch (IOException e) {
      throw new LinealException(
          ErrorCode.DISK_FAILED,
          "Cannot read a received page of %d bytes: %s. Check the worker's disk"
              .formatted(length, e),
          e);
    }
    return new ByteRange(page, 0, length);
  }
}
