package io.lineal.shuffle.transport.store;

import io.lineal.shuffle.format.SegmentBytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;

/**
 * Turns the small reads of one segment file into large disk reads. The leader assigns partitions in
 * rising order, so all readers need adjacent slices of a run at about the same time. The first one
 * loads the surrounding block into the page cache for the others; the kernel does not, because they
 * arrive out of order. See journal/shuffle-scale-out.md. Thread-safe.
 */
final class ReadAhead {
  /** At this size, cloud disks reach their bandwidth before their limit of operations. */
  static final int BLOCK_BYTES = 256 << 10;

  /** A larger slice is an efficient read by itself. */
  static final int MAX_SLICE_BYTES = BLOCK_BYTES / 2;

  /** A later stage may read the segment again, after the block has left the page cache. */
  static final Duration RELOAD_INTERVAL = Duration.ofSeconds(10);

  /** Nothing reads this buffer, so all threads can fill it at once. */
  private static final ByteBuffer DISCARDED_BYTES = ByteBuffer.allocateDirect(BLOCK_BYTES);

  private final long fileBytes;
  private final LongSupplier clockNanos;
  private final long createdNanos;

  /** Per block, the time since {@code createdNanos} until which it counts as cached. */
  private final AtomicLongArray expiryNanos;

  ReadAhead(long fileBytes, LongSupplier clockNanos) {
    this.fileBytes = fileBytes;
    this.clockNanos = clockNanos;
    createdNanos = clockNanos.getAsLong();
    expiryNanos = new AtomicLongArray(Math.toIntExact(Math.ceilDiv(fileBytes, BLOCK_BYTES)));
  }

  /** Loads the blocks of a slice that the caller is about to read. */
  void loadBlocks(SegmentBytes file, long startOffset, long endOffset) throws IOException {
    if (endOffset - startOffset > MAX_SLICE_BYTES) {
      return;
    }
    long nowNanos = clockNanos.getAsLong() - createdNanos;
    for (int block = (int) (startOffset / BLOCK_BYTES);
        block <= (endOffset - 1) / BLOCK_BYTES;
        block++) {
      long expiry = expiryNanos.get(block);
      if (nowNanos >= expiry
          && expiryNanos.compareAndSet(block, expiry, nowNanos + RELOAD_INTERVAL.toNanos())) {
        long offset = (long) block * BLOCK_BYTES;
        file.readBytes(
            offset, DISCARDED_BYTES.slice(0, (int) Math.min(BLOCK_BYTES, fileBytes - offset)));
      }
    }
  }
}
