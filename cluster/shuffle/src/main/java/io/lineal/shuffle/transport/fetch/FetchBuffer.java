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
  /** The objects that list an extent, which stay in memory even if its bytes go to the file. */
  private static final int EXTENT_OVERHEAD_BYTES = 80;

  private static final long SLICE_OVERHEAD_BYTES = 144;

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
    return storeFrames(pages, pages.length());
  }

  /** Like {@link #storePages}, but the header does not count as fetched bytes. */
  Extent storeHeader(ByteRange header) {
    return storeFrames(header, 0);
  }

  /** Charges the objects that list {@code sliceCount} slices. Pages then spill sooner. */
  synchronized void chargeSlices(int sliceCount) {
    budget.forceReserve(SLICE_OVERHEAD_BYTES * sliceCount);
    reservedBytes += SLICE_OVERHEAD_BYTES * sliceCount;
  }

  /** Like {@link Extent#tryJoin}, for two extents of this buffer, which the result replaces. */
  synchronized @Nullable Extent tryJoin(Extent first, Extent second) {
    Extent joined = first.tryJoin(second);
    if (joined != null) {
      budget.release(EXTENT_OVERHEAD_BYTES);
      reservedBytes -= EXTENT_OVERHEAD_BYTES;
    }
    return joined;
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

  private Extent storeFrames(ByteRange frames, int pageBytes) {
    ByteRange target = allocateRange(frames.length(), pageBytes);
    if (target == null) {
      return spillFrames(frames);
    }
    System.arraycopy(
        frames.bytes(), frames.offset(), target.bytes(), target.offset(), frames.length());
    return new Extent.InMemory(target);
  }

  private synchronized @Nullable ByteRange allocateRange(int length, int pageBytes) {
    fetchedBytes += pageBytes;
    budget.forceReserve(EXTENT_OVERHEAD_BYTES);
    reservedBytes += EXTENT_OVERHEAD_BYTES;
    int blockBytes = arena.getGrowthBytes(length);
    // Hundreds of small inputs would otherwise fill the budget with nearly empty blocks.
    boolean usesArena =
        blockBytes <= Math.max(length, fetchedBytes)
            || budget.getReservedBytes() + blockBytes <= budget.getLimitBytes() / 2;
    if (usesArena && tryReserve(blockBytes)) {
      return arena.allocateRange(length);
    }
    return tryReserve(length) ? new ByteRange(new byte[length], 0, length) : null;
  }

  private boolean tryReserve(int byteCount) {
    boolean isReserved = byteCount == 0 || budget.tryReserve(byteCount);
    reservedBytes += isReserved ? byteCount : 0;
    return isReserved;
  }

  synchronized Extent.OnDisk spillFrames(ByteRange frames) {
    try {
      if (spillFile == null) {
        spillFile = SegmentFile.createUnlinkedFile(segments.allocatePath(".fetched"));
      }
      spillFile.writeBytes(spilledBytes, frames.bytes(), frames.offset(), frames.length());
    } catch (IOException e) {
      throw DiskSpace.createWriteFailure(segments.getDirectory(), e);
    }
    spilledBytes += frames.length();
    return new Extent.OnDisk(spillFile, spilledBytes - frames.length(), frames.length());
  }
}
