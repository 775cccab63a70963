package io.lineal.format.output;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * The file sizes and the concurrent uploads of one stage on one worker. The servers of a sharded
 * bucket have a fixed capacity, which is lost while they wait for the stage's first files, or for
 * the one server that still receives its last. See journal/upload-schedule.md. Thread-safe.
 */
public final class UploadSchedule {
  /** For a store whose capacity does not limit the stage, or for files whose size matters more. */
  public static final UploadSchedule UNLIMITED =
      new UploadSchedule(1, Long.MAX_VALUE, Integer.MAX_VALUE);

  private static final long FIRST_FILE_BYTES = 14 << 20;

  /** No file then takes more than this share of the stage's time. */
  private static final int SLOT_OUTPUT_DIVISOR = 8;

  /** One upload can send while the other selects its server or waits for the reply. */
  private static final int UPLOADS_PER_SLOT = 2;

  /** The time of a smaller upload is mostly latency, which only concurrency hides. */
  private static final long MIN_LIMITED_BYTES = 2 << 20;

  /** An upload below 4 MB/s returns its permit, so that a stalled server blocks no other file. */
  private static final long PERMIT_NANOS_PER_BYTE = 250;

  private final int slotCount;
  private final long firstFileBytes;
  private final Semaphore permits;
  private final AtomicLong finishedBytes = new AtomicLong();

  private UploadSchedule(int slotCount, long firstFileBytes, int permitCount) {
    this.slotCount = slotCount;
    this.firstFileBytes = firstFileBytes;
    permits = new Semaphore(permitCount, true);
  }

  public static UploadSchedule createForShardedBucket(int slotCount) {
    return new UploadSchedule(slotCount, FIRST_FILE_BYTES, UPLOADS_PER_SLOT * slotCount);
  }

  /** Returns the size at which a file ends, unless the table's target size is smaller. */
  public long getMaxFileBytes() {
    return Math.max(firstFileBytes, finishedBytes.get() / slotCount / SLOT_OUTPUT_DIVISOR);
  }

  /** Returns whether the servers' capacity is lost until this worker has encoded a file. */
  public boolean isWaitingForFirstFile() {
    return firstFileBytes < Long.MAX_VALUE && finishedBytes.get() == 0;
  }

  void recordFinishedFile(long byteCount) {
    finishedBytes.addAndGet(byteCount);
  }

  /**
   * Runs {@code upload} after the earlier ones, so that it selects its server by the load at that
   * time. Files that all started at once would queue on the slow servers while the fast ones idle.
   */
  <T> T runUpload(long byteCount, Supplier<T> upload) {
    if (byteCount < MIN_LIMITED_BYTES) {
      return upload.get();
    }
    permits.acquireUninterruptibly();
    CompletableFuture<Boolean> permitEnd = new CompletableFuture<>();
    var _ =
        permitEnd
            .completeOnTimeout(true, byteCount * PERMIT_NANOS_PER_BYTE, TimeUnit.NANOSECONDS)
            .thenRun(permits::release);
    try {
      return upload.get();
    } finally {
      permitEnd.complete(true);
    }
  }
}
