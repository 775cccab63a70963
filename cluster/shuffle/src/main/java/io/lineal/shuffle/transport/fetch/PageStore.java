package io.lineal.shuffle.transport.fetch;

import io.lineal.core.BufferPool;
import io.lineal.core.Heap;
import io.lineal.core.codec.LittleEndian;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.TaskRange;
import io.lineal.shuffle.format.PageFrames;
import io.lineal.shuffle.format.memory.BlockArena;
import io.lineal.shuffle.format.memory.BlockPool;
import io.lineal.shuffle.format.memory.ByteRange;
import io.lineal.shuffle.format.memory.ScratchBuffer;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The pages that a prefetch has received, regrouped by partition so that a batch reads them in
 * large chunks, whichever segments they came from.
 *
 * <p>A <b>cell</b> is a range of partitions whose size is a power of two and divides its start. A
 * page goes to the smallest cell that contains it, so it is stored once, and a read visits the few
 * cells that overlap its partitions. A cell's full chunks stay in memory if the whole prefetch is
 * expected to fit, and otherwise go to a file. The memory is softly referenced, so it yields to
 * batches that need the heap. Thread-safe.
 */
final class PageStore implements AutoCloseable {
  interface PageVisitor {
    /** {@code frame} is valid only during the call. Pages come in no particular order. */
    void visitPage(int sliceIndex, int pageIndex, ByteRange frame);
  }

  enum Refusal {
    NO_MEMORY,
    NO_SPACE,
    SLOW_DISK
  }

  /** Unchecked, so that the client does not take it for a broken connection. */
  static final class RefusedException extends RuntimeException {
    final Refusal reason;

    RefusedException(Refusal reason, String message) {
      super(message);
      this.reason = reason;
    }
  }

  /** The slice, the page's index in it, its first and its last partition. */
  private static final int PREFIX_BYTES = 4 * Integer.BYTES;

  private static final int MIN_CHUNK_BYTES = 16 << 10;

  /** Four fill a pooled block, and cloud disks reach their bandwidth at this size. */
  private static final int MAX_CHUNK_BYTES = BufferPool.BLOCK_BYTES / 4;

  /** The unused ends of the cells then take an eighth of the data, or of the budget. */
  private static final int CHUNKS_PER_CELL = 8;

  private static final int MAX_CELL_COUNT = 1024;

  /** Full chunks leave the rest of the budget to the prefetches that go to disk. */
  private static final double RETAINED_SHARE = 0.75;

  private static final class Cell {
    final List<ByteRange> memoryChunks = new ArrayList<>();
    final List<OverflowFile.Chunk> fileChunks = new ArrayList<>();
    @Nullable ByteRange openChunk;
    int usedBytes;
  }

  private record Content(BlockArena arena, Map<TaskRange, Cell> cells) {}

  private final TaskRange partitions;
  private final MemoryBudget budget;
  private final OverflowFile file;
  private final SoftReference<Content> content;
  private final boolean retainsChunks;
  private final int chunkBytes;
  private final int minCellBits;
  private long reservedBytes;

  /** The calls that are using the blocks, which must not return to the pool meanwhile. */
  private int userCount;

  private boolean closed;

  /**
   * @param estimatedBytes the size of all pages
   * @param mayRetain false to write every full chunk to {@code file}
   */
  PageStore(
      TaskRange partitions,
      long estimatedBytes,
      boolean mayRetain,
      BlockPool pool,
      MemoryBudget budget,
      OverflowFile file) {
    this.partitions = partitions;
    this.budget = budget;
    this.file = file;
    content =
        Heap.createSoftReference(new Content(new BlockArena(pool), new ConcurrentHashMap<>()));
    retainsChunks = mayRetain && hasRoom(estimatedBytes);
    long memoryBytes = Math.min(estimatedBytes, budget.getLimitBytes());
    // A read scans whole cells, and only a file needs large chunks.
    int minFullChunkBytes = retainsChunks ? MIN_CHUNK_BYTES : MAX_CHUNK_BYTES;
    int cellCount =
        Math.clamp(memoryBytes / CHUNKS_PER_CELL / minFullChunkBytes, 1, MAX_CELL_COUNT);
    chunkBytes =
        Math.clamp(memoryBytes / CHUNKS_PER_CELL / cellCount, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
    minCellBits = countBits(Math.ceilDiv(partitions.getTaskCount(), cellCount) - 1);
  }

  boolean isOpen() {
    return content.get() != null;
  }

  /** Returns whether the whole prefetch is expected to stay in memory. */
  boolean retainsChunks() {
    return retainsChunks;
  }

  boolean usesDisk() {
    return file.exists();
  }

  /** Charges memory that lives as long as this store. */
  synchronized void reserveBytes(long byteCount) {
    if (closed || !budget.tryReserve(byteCount)) {
      throw new RefusedException(
          Refusal.NO_MEMORY, "The prefetch has no memory for " + byteCount + " bytes");
    }
    reservedBytes += byteCount;
  }

  void addPage(int sliceIndex, int pageIndex, PageFrames.Directory directory, ByteRange frame)
      throws IOException {
    Content current = acquireContent();
    try {
      Cell cell = current.cells().computeIfAbsent(findCellRange(directory), _ -> new Cell());
      int length = PREFIX_BYTES + frame.length();
      synchronized (cell) {
        // A page that would leave much of a chunk unused is a chunk by itself.
        if (length <= chunkBytes / 4) {
          writeRecord(
              allocateRecord(current, cell, length), sliceIndex, pageIndex, directory, frame);
        } else if (retainsChunks && hasRoom(length)) {
          ByteRange record = allocateChunk(current, length);
          writeRecord(record, sliceIndex, pageIndex, directory, frame);
          cell.memoryChunks.add(record);
        } else {
          try (ScratchBuffer buffer = new ScratchBuffer()) {
            ByteRange record = new ByteRange(buffer.getWriter().reserveBytes(length), 0, length);
            writeRecord(record, sliceIndex, pageIndex, directory, frame);
            cell.fileChunks.add(file.appendChunk(record));
          }
        }
      }
    } finally {
      releaseContent(current);
    }
  }

  /** Visits each page that overlaps {@code selected} and was added before this call. */
  void readPages(TaskRange selected, PageVisitor visitor) throws IOException {
    Content current = acquireContent();
    try (ScratchBuffer buffer = new ScratchBuffer()) {
      for (Map.Entry<TaskRange, Cell> entry : current.cells().entrySet()) {
        if (entry.getKey().overlaps(selected)) {
          readCell(entry.getValue(), selected, buffer, visitor);
        }
      }
    } finally {
      releaseContent(current);
    }
  }

  @Override
  public synchronized void close() {
    Content current = content.get();
    content.clear();
    if (current != null && userCount == 0) {
      current.arena().releaseBlocks();
    }
    closed = true;
    file.close();
    budget.release(reservedBytes);
    reservedBytes = 0;
  }

  private void readCell(Cell cell, TaskRange selected, ScratchBuffer buffer, PageVisitor visitor)
      throws IOException {
    List<ByteRange> memoryChunks;
    List<OverflowFile.Chunk> fileChunks;
    synchronized (cell) {
      memoryChunks = List.copyOf(cell.memoryChunks);
      fileChunks = List.copyOf(cell.fileChunks);
      if (cell.openChunk != null) {
        visitRecords(getPrefix(cell.openChunk, cell.usedBytes), selected, visitor);
      }
    }
    memoryChunks.forEach(chunk -> visitRecords(chunk, selected, visitor));
    for (OverflowFile.Chunk chunk : fileChunks) {
      visitRecords(file.readChunk(chunk, buffer.getWriter()), selected, visitor);
    }
  }

  /** Takes room in the cell's open chunk, which is first stored if it is too full. */
  private ByteRange allocateRecord(Content current, Cell cell, int length) {
    ByteRange chunk = cell.openChunk;
    if (chunk == null) {
      chunk = allocateChunk(current, chunkBytes);
    } else if (cell.usedBytes + length > chunkBytes) {
      ByteRange full = getPrefix(chunk, cell.usedBytes);
      if (retainsChunks && hasRoom(chunkBytes)) {
        chunk = allocateChunk(current, chunkBytes);
        cell.memoryChunks.add(full);
      } else {
        cell.fileChunks.add(file.appendChunk(full));
      }
      cell.usedBytes = 0;
    }
    cell.openChunk = chunk;
    cell.usedBytes += length;
    return new ByteRange(chunk.bytes(), chunk.offset() + cell.usedBytes - length, length);
  }

  private synchronized ByteRange allocateChunk(Content current, int length) {
    reserveBytes(length);
    return current.arena().allocateRange(length);
  }

  private boolean hasRoom(long byteCount) {
    return (double) (budget.getReservedBytes() + byteCount)
        <= RETAINED_SHARE * (double) budget.getLimitBytes();
  }

  /** A page's other partitions belong to other owners, and are never read here. */
  private TaskRange findCellRange(PageFrames.Directory directory) {
    int first = Math.clamp(directory.firstPartition(), partitions.start(), partitions.end() - 1);
    int last = Math.clamp(directory.lastPartition(), first, partitions.end() - 1);
    int bits = Math.max(minCellBits, countBits(first ^ last));
    int start = first >>> bits << bits;
    return new TaskRange(start, (int) Math.min(partitions.end(), start + (1L << bits)));
  }

  private synchronized Content acquireContent() throws IOException {
    Content current = content.get();
    if (current == null) {
      throw new IOException("The prefetched pages were dropped");
    }
    userCount++;
    return current;
  }

  private synchronized void releaseContent(Content current) {
    if (--userCount == 0 && closed) {
      current.arena().releaseBlocks();
    }
  }

  private static void writeRecord(
      ByteRange target,
      int sliceIndex,
      int pageIndex,
      PageFrames.Directory directory,
      ByteRange frame) {
    byte[] bytes = target.bytes();
    int offset = target.offset();
    LittleEndian.putInt(bytes, offset, sliceIndex);
    LittleEndian.putInt(bytes, offset + Integer.BYTES, pageIndex);
    LittleEndian.putInt(bytes, offset + 2 * Integer.BYTES, (int) directory.firstPartition());
    LittleEndian.putInt(bytes, offset + 3 * Integer.BYTES, (int) directory.lastPartition());
    System.arraycopy(frame.bytes(), frame.offset(), bytes, offset + PREFIX_BYTES, frame.length());
  }

  private static void visitRecords(ByteRange chunk, TaskRange selected, PageVisitor visitor) {
    byte[] bytes = chunk.bytes();
    for (int offset = chunk.offset(); offset < chunk.offset() + chunk.length(); ) {
      int frameLength = LittleEndian.getInt(bytes, offset + PREFIX_BYTES);
      if (LittleEndian.getInt(bytes, offset + 2 * Integer.BYTES) < selected.end()
          && LittleEndian.getInt(bytes, offset + 3 * Integer.BYTES) >= selected.start()) {
        visitor.visitPage(
            LittleEndian.getInt(bytes, offset),
            LittleEndian.getInt(bytes, offset + Integer.BYTES),
            new ByteRange(bytes, offset + PREFIX_BYTES, frameLength));
      }
      offset += PREFIX_BYTES + frameLength;
    }
  }

  private static ByteRange getPrefix(ByteRange chunk, int length) {
    return new ByteRange(chunk.bytes(), chunk.offset(), length);
  }

  private static int countBits(int value) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(value);
  }
}
