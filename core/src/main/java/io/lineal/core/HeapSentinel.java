package io.lineal.core;

import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Softly referenced memory, which the collector frees instead of failing. That shows a full heap
 * where the usage does not: arrays of a third of a region leave a third of the heap unusable. Not
 * thread-safe.
 */
final class HeapSentinel {
  private static final int MAX_BLOCK_COUNT = 512;

  /** The probe has this many times the sentinel's size. */
  private static final int PROBE_FACTOR = 3;

  private final long heapBytes;
  private final int blockCount;
  private @Nullable SoftReference<byte[][]> blocks;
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
    if (blocks == null && runtime.totalMemory() - runtime.freeMemory() > heapBytes / 5 * 2) {
      blocks = new SoftReference<>(new byte[blockCount][BufferPool.BLOCK_BYTES]);
      lastAccessNanos = System.nanoTime();
    }
  }

  /** Returns whether the collector has needed the memory since the last call. */
  boolean takeExhaustion() {
    long idleNanos = System.nanoTime() - lastAccessNanos;
    lastAccessNanos += idleNanos;
    if (blocks == null || blocks.get() != null) {
      return false;
    }
    blocks = null;
    // The collector also clears a reference that was not accessed for one second per free MiB. That
    // is at once if the previous collection left no free MiB, even though garbage filled the heap.
    return idleNanos < Duration.ofSeconds(blockCount).toNanos() && !hasRoomForProbe();
  }

  /** Each block is softly referenced, so a full heap loses the probe and not the process. */
  private boolean hasRoomForProbe() {
    List<SoftReference<byte[]>> probe = new ArrayList<>();
    for (int i = 0; i < PROBE_FACTOR * blockCount; i++) {
      probe.add(new SoftReference<>(new byte[BufferPool.BLOCK_BYTES]));
      if (probe.getFirst().refersTo(null)) {
        return false;
      }
    }
    probe.forEach(SoftReference::clear);
    return true;
  }

  /** Returns whether it held the memory. */
  boolean releaseMemory() {
    boolean held = blocks != null && !blocks.refersTo(null);
    if (held) {
      blocks = null;
    }
    return held;
  }
}
