package io.lineal.core;

import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Softly referenced memory, which the collector frees instead of failing. That shows a full heap
 * where the usage does not: arrays of a third of a region leave a third of the heap unusable. Not
 * thread-safe.
 */
final class HeapSentinel {
  private static final int MAX_BLOCK_COUNT = 512;

  private final long heapBytes;
  private final int blockCount;

  /** One reference per block, so that their own allocation cannot exhaust the heap. */
  private final List<SoftReference<byte[]>> blocks = new ArrayList<>();

  private long lastAccessNanos;

  HeapSentinel(long heapBytes) {
    this.heapBytes = heapBytes;
    blockCount = Math.clamp(heapBytes / 16 / BufferPool.BLOCK_BYTES, 1, MAX_BLOCK_COUNT);
  }

  long getByteCount() {
    return (long) blockCount * BufferPool.BLOCK_BYTES;
  }

  /** Allocates the memory once the heap is full enough for its unusable part to matter. */
  void allocateIfNeeded() {
    Runtime runtime = Runtime.getRuntime();
    if (runtime.totalMemory() - runtime.freeMemory() > heapBytes / 5 * 2) {
      // A failure leaves cleared blocks, which takeExhaustion reports.
      var _ = tryResize(getByteCount());
    }
  }

  /** Returns whether the heap can hold {@code byteCount} bytes beside its live data. */
  boolean tryResize(long byteCount) {
    long count = Math.ceilDiv(byteCount, BufferPool.BLOCK_BYTES);
    lastAccessNanos = System.nanoTime();
    while (blocks.size() > count) {
      blocks.removeLast().clear();
    }
    while (blocks.size() < count && (blocks.isEmpty() || blocks.getFirst().get() != null)) {
      blocks.add(new SoftReference<>(new byte[BufferPool.BLOCK_BYTES]));
    }
    return isIntact();
  }

  /** The access also keeps the collector from clearing a block merely because of its age. */
  private boolean isIntact() {
    return blocks.stream().allMatch(block -> block.get() != null);
  }

  /** Returns whether the collector has needed the memory since the last call. */
  boolean takeExhaustion() {
    long idleNanos = System.nanoTime() - lastAccessNanos;
    lastAccessNanos += idleNanos;
    if (isIntact()) {
      return false;
    }
    blocks.clear();
    // The collector also clears a reference that was not accessed for one second per free MiB.
    return idleNanos < Duration.ofSeconds(blockCount).toNanos();
  }

  /** Returns whether it held any memory. */
  boolean releaseMemory() {
    boolean held = blocks.stream().anyMatch(block -> !block.refersTo(null));
    if (held) {
      blocks.forEach(SoftReference::clear);
      blocks.clear();
    }
    return held;
  }
}
