package io.lineal.shuffle.transport.fetch;

import io.lineal.core.Heap;
import io.lineal.core.message.BatchId;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.TaskRange;
import io.lineal.shuffle.format.memory.BlockArena;
import io.lineal.shuffle.format.memory.BlockPool;
import io.lineal.shuffle.format.memory.ByteRange;
import io.lineal.shuffle.routing.PrefetchedSegments;
import io.lineal.shuffle.routing.SegmentLocation;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The memory of one worker's prefetched slices of one stage attempt. It is softly referenced, so it
 * yields to batches that need the heap. Thread-safe.
 */
final class SliceCache implements AutoCloseable {
  private record Content(BlockArena arena, PrefetchedSegments<CachedSegment> segments) {}

  private final MemoryBudget budget;
  private final SoftReference<Content> content;
  private long reservedBytes;
  private boolean closed;

  SliceCache(BlockPool pool, MemoryBudget budget) {
    this.budget = budget;
    content =
        Heap.createSoftReference(new Content(new BlockArena(pool), new PrefetchedSegments<>()));
  }

  boolean isOpen() {
    return content.get() != null;
  }

  boolean hasRoom(long byteCount) {
    return isOpen() && budget.getReservedBytes() + byteCount <= budget.getLimitBytes();
  }

  synchronized ByteRange storePages(ByteRange pages) throws IOException {
    Content current = content.get();
    if (current == null || !budget.tryReserve(pages.length())) {
      throw new IOException("The prefetch cache has no room for " + pages.length() + " bytes");
    }
    reservedBytes += pages.length();
    return current.arena().copyRange(pages.bytes(), pages.offset(), pages.length());
  }

  /** The lock keeps {@link #close} from giving the block to another user during the copy. */
  synchronized void loadPages(ByteRange pages, ByteBuffer target) throws IOException {
    if (closed) {
      throw new IOException("The prefetch cache was dropped");
    }
    target.put(pages.bytes(), pages.offset(), pages.length());
  }

  void addSegment(BatchId id, CachedSegment segment) {
    getSegments().addSegment(id, segment);
  }

  boolean overlaps(TaskRange producerTasks) {
    return getSegments().overlaps(producerTasks);
  }

  PrefetchedSegments.Division<CachedSegment> divideSegments(List<SegmentLocation> locations) {
    return getSegments().divideSegments(locations);
  }

  @Override
  public synchronized void close() {
    Content current = content.get();
    content.clear();
    closed = true;
    if (current != null) {
      current.arena().releaseBlocks();
    }
    budget.release(reservedBytes);
    reservedBytes = 0;
  }

  private PrefetchedSegments<CachedSegment> getSegments() {
    Content current = content.get();
    return current == null ? new PrefetchedSegments<>() : current.segments();
  }
}
