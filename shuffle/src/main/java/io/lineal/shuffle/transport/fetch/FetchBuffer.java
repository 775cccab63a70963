package io.lineal.shuffle.transport.fetch;

import io.lineal.core.DiskSpace;
import io.lineal.core.task.MemoryBudget;
import io.lineal.shuffle.format.SegmentFile;
import io.lineal.shuffle.format.memory.BlockArena;
import io.lineal.shuffle.format.memory.BlockPool;
import io.lineal.shuffle.format.memory.ByteRange;
import io.lineal.shuffle.format.read.Extent;
import io.lineal.shuffle.transport.store.LocalSegments;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * Holds the fetched pages of one input: in memory within a budget, the rest in a file. Thread-safe.
 */
final class FetchBuffer implements AutoCloseable {
  private final BlockArena arena;
  private final MemoryBudget budget;
  private final LocalSegments segments;
  private long reservedBytes;
  private @Nullable SegmentFile spillFile;
  private long spilledBytes;
  private long fetchedBytes;

  FetchBuffer(BlockPool pool, MemoryBudget budget, LocalSegments segments) {
    arena = new BlockArena(pool);
    this.budget = budget;
    this.segments = segments;
  }

  Extent storePages(ByteRange pages) {
    ByteRange target = allocateRange(pages.length());
    if (target == null) {
      return spillPages(pages);
    }
    System.arraycopy(
        pages.bytes(), pages.offset(), target.bytes(), target.offset(), pages.length());
    return new Extent.InMemory(target);
  }

  synchronized long getFetchedBytes() {
    return fetchedBytes;
  }

  synchronized long getSpilledBytes() {
    return spilledBytes;
  }

  /** No fetch may still be running, because the blocks go to other batches. */
  @Override
  public synchronized void close() {
    arena.releaseBlocks();
    budget.release(reservedBytes);
    reservedBytes = 0;
    try {
      if (spillFile != null) {
        spillFile.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized @Nullable ByteRange allocateRange(int length) {
    fetchedBytes += length;
    if (!budget.tryReserve(length)) {
      return null;
    }
    reservedBytes += length;
    return arena.allocateRange(length);
  }

  private synchronized Extent spillPages(ByteRange pages) {
    try {
      if (spillFile == null) {
        spillFile = SegmentFile.createUnlinkedFile(segments.allocatePath(".fetched"));
      }
      spillFile.writeBytes(spilledBytes, pages.bytes(), pages.offset(), pages.length());
    } catch (IOException e) {
      throw DiskSpace.createWriteFailure(segments.getDirectory(), e);
    }
    spilledBytes += pages.length();
    return new Extent.OnDisk(spillFile, spilledBytes - pages.length(), pages.length());
  }
}
