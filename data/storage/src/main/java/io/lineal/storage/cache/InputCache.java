package io.lineal.storage.cache;

import io.lineal.core.BufferPool;
import io.lineal.storage.RangeReader;
import io.lineal.storage.cache.RangeIndex.ObjectKey;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps ranges of pinned objects on the local disk, for a job that reads them twice. Whatever is
 * missing, damaged or evicted comes from the store, and so does everything while the disk is
 * measured to be slower. See journal/store-traffic.md. Thread-safe.
 */
public final class InputCache implements AutoCloseable {
  /** Where the cache keeps its files. */
  public interface Disk {
    /** Returns an unused path. */
    Path allocatePath() throws IOException;

    /** Returns the free space that nothing else may need soon; a deficit is negative. */
    long getSpareBytes();
  }

  private static final System.Logger LOG = System.getLogger(InputCache.class.getName());

  /** The disk may lose this much time to the store, so that one pause does not end its use. */
  private static final long TOLERATED_DELAY_NANOS = 1_000_000_000;

  /** A file operation blocks a carrier thread, and the worker's connections need the others. */
  private static final int MAX_CONCURRENT_OPERATIONS = 6;

  /** Fewer cached bytes between two gaps cost less than a second request. */
  private static final int MIN_SKIPPED_BYTES = 256 << 10;

  private final RangeReader store;
  private final Disk disk;
  private final RangeIndex index = new RangeIndex();
  private final PendingRanges pendingRanges = new PendingRanges();
  private final Semaphore diskPermits = new Semaphore(MAX_CONCURRENT_OPERATIONS, true);
  private final RequestBackoff backoff;
  private final TransferMeter storeReads;
  private final TransferMeter diskWrites;
  private final TransferMeter diskReads;

  public InputCache(RangeReader store, Disk disk, LongSupplier nanoClock) {
    this.store = store;
    this.disk = disk;
    backoff = new RequestBackoff(nanoClock);
    storeReads = new TransferMeter(nanoClock);
    diskWrites = new TransferMeter(nanoClock);
    diskReads = new TransferMeter(nanoClock);
  }

  /** Implements {@link RangeReader} for the first scan: keeps what it reads from the store. */
  public void readAndKeepRange(
      String uri, @Nullable String expectedVersion, long offset, ByteBuffer target) {
    readRange(new ObjectKey(uri, expectedVersion), offset, target, true);
  }

  /** Implements {@link RangeReader} for the second scan: adds nothing to the cache. */
  public void readRange(
      String uri, @Nullable String expectedVersion, long offset, ByteBuffer target) {
    readRange(new ObjectKey(uri, expectedVersion), offset, target, false);
  }

  /**
   * Adds the first missing bytes of an object between two offsets, with at most one request of at
   * most {@code maxBytes}. Returns the offset at which to continue.
   */
  public long fillRange(
      String uri,
      @Nullable String expectedVersion,
      long startOffset,
      long endOffset,
      int maxBytes) {
    ObjectKey key = new ObjectKey(uri, expectedVersion);
    CachedRange cached = index.findRange(key, startOffset);
    if (cached != null) {
      return cached.getEndOffset();
    }
    long missingBytes = index.getNextStart(key, startOffset, endOffset, 0) - startOffset;
    int length = (int) Math.ceilDiv(missingBytes, Math.ceilDiv(missingBytes, maxBytes));
    byte[] buffer = BufferPool.acquireBytes(length);
    boolean isFetched =
        tryFetchRange(key, startOffset, ByteBuffer.wrap(buffer).slice(0, length), true);
    BufferPool.releaseBytes(buffer);
    return isFetched ? startOffset + length : startOffset;
  }

  /** Returns whether {@code byteCount} further bytes would be kept, and then read from the disk. */
  public boolean hasRoom(long byteCount) {
    return isFasterThanStore(diskWrites, 2)
        && isFasterThanStore(diskReads, 1)
        && disk.getSpareBytes() >= byteCount;
  }

  /** See {@link RequestBackoff#hasExpired}. */
  public boolean hasBackoffExpired(String uri, LongUnaryOperator pauseNanos) {
    return backoff.hasExpired(uri, pauseNanos);
  }

  /** Gives back the disk space that other files need. The owner calls it periodically. */
  public void evictExcess() {
    deleteFiles(index.removeBytes(-disk.getSpareBytes()));
  }

  /** Deletes the ranges of these objects. */
  public void discardObjects(Set<String> uris) {
    deleteFiles(index.removeObjects(uris));
  }

  /** Deletes all files. Later reads go to the store. */
  @Override
  public void close() {
    deleteFiles(index.closeIndex());
    LOG.log(
        Level.DEBUG,
        () ->
            "Input cache: %s from the store, %s written, %s read"
                .formatted(storeReads, diskWrites, diskReads));
  }

  /** Takes both ends from the disk as far as it has them, and each gap with one request. */
  private void readRange(ObjectKey key, long offset, ByteBuffer target, boolean keepsBytes) {
    ByteBuffer whole = target.slice();
    int start = 0;
    int end = whole.capacity();
    while (start < end) {
      if (!isFasterThanStore(diskReads, 1)) {
        readStore(key, offset + start, whole.slice(start, end - start));
        break;
      }
      CachedRange first = index.findRange(key, offset + start);
      CachedRange range = first != null ? first : index.findRange(key, offset + end - 1);
      if (range == null) {
        long gapEnd = index.getNextStart(key, offset + start, offset + end, MIN_SKIPPED_BYTES);
        ByteBuffer gap = whole.slice(start, (int) (gapEnd - offset) - start);
        start += tryFetchRange(key, offset + start, gap, keepsBytes) ? gap.capacity() : 0;
        continue;
      }
      int hitStart = (int) Math.max(range.getStartOffset() - offset, start);
      int hitEnd = (int) Math.min(range.getEndOffset() - offset, end);
      if (tryReadFile(key, range, offset + hitStart, whole.slice(hitStart, hitEnd - hitStart))) {
        if (hitStart == start) {
          start = hitEnd;
        } else {
          end = hitStart;
        }
      }
    }
    target.position(target.limit());
  }

  /** Returns false after it has instead waited for another request, which may have the bytes. */
  private boolean tryFetchRange(ObjectKey key, long offset, ByteBuffer target, boolean keepsBytes) {
    // A byte that is kept takes the disk's time twice: now, and when it is read.
    boolean isKept = keepsBytes && isFasterThanStore(diskWrites, 2);
    return pendingRanges.tryFetchRange(
        key,
        offset,
        offset + target.capacity(),
        isKept,
        () -> {
          readStore(key, offset, target.slice());
          if (isKept) {
            writeFile(key, offset, target);
          }
        });
  }

  /**
   * The page cache hides a slow disk until it is full. Writes then block at the disk's own speed,
   * so such a disk ends up with the bytes that cost nothing.
   */
  private boolean isFasterThanStore(TransferMeter transfers, int costFactor) {
    return (double) costFactor * transfers.getBusyNanos()
        <= transfers.getTotalBytes() * storeReads.getNanosPerByte() + TOLERATED_DELAY_NANOS;
  }

  private void readStore(ObjectKey key, long offset, ByteBuffer target) {
    storeReads.startTransfer();
    try {
      backoff.runRequest(
          key.uri(), () -> store.readRange(key.uri(), key.version(), offset, target));
    } finally {
      storeReads.finishTransfer(target.position());
    }
  }

  private boolean tryReadFile(ObjectKey key, CachedRange range, long offset, ByteBuffer target) {
    diskPermits.acquireUninterruptibly();
    diskReads.startTransfer();
    try {
      range.readBytes(offset, target);
      return true;
    } catch (IOException e) {
      if (index.removeRange(key, range)) {
        LOG.log(Level.WARNING, "Reading %s again from the store: %s".formatted(key.uri(), e));
        range.deleteFile();
      }
      return false;
    } finally {
      diskReads.finishTransfer(target.capacity());
      diskPermits.release();
    }
  }

  private void writeFile(ObjectKey key, long offset, ByteBuffer content) {
    CachedRange range = null;
    diskPermits.acquireUninterruptibly();
    try {
      if (disk.getSpareBytes() >= content.capacity()) {
        diskWrites.startTransfer();
        try {
          range = new CachedRange(disk.allocatePath(), offset, content.capacity());
          range.writeFile(content);
        } finally {
          diskWrites.finishTransfer(content.capacity());
        }
        deleteFiles(index.addRange(key, range));
      }
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "Cannot cache a range of " + key.uri(), e);
      if (range != null) {
        range.deleteFile();
      }
    } finally {
      diskPermits.release();
    }
  }

  private static void deleteFiles(List<CachedRange> ranges) {
    ranges.forEach(CachedRange::deleteFile);
  }
}
