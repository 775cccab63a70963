package io.lineal.scheduler.policy;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.StageAttempt;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Measures the store's throughput, and the time of each stage's copies. A copy's time runs from its
 * request, so it includes every queue.
 */
public final class CopySpeeds {
  /** Jobs that are bound by the CPU do not show how fast the store is. */
  private static final double MIN_STORE_BYTES_PER_SLOT_SECOND = 10e6;

  private record Upload(long byteCount, long startMillis) {}

  private record Totals(long byteCount, long millis) {
    Totals add(Totals other) {
      return new Totals(byteCount + other.byteCount, millis + other.millis);
    }
  }

  private final Map<BatchId, Upload> uploads = new LinkedHashMap<>();
  private final Map<StageAttempt, Totals> finishedUploads = new HashMap<>();
  private final Map<StageAttempt, Totals> finishedPeerCopies = new HashMap<>();
  private long pendingBytes;
  private long idleTimeMillis;
  private long bytesSinceIdle;
  private double storeBytesPerMilli;

  public CopySpeeds(long nowMillis) {
    idleTimeMillis = nowMillis;
  }

  public void addScannedBytes(long byteCount) {
    bytesSinceIdle += byteCount;
  }

  public void startUpload(BatchId segment, long byteCount, long nowMillis) {
    uploads.putIfAbsent(segment, new Upload(byteCount, nowMillis));
  }

  public void finishUpload(BatchId segment, long nowMillis) {
    Upload upload = uploads.remove(segment);
    if (upload != null) {
      bytesSinceIdle += upload.byteCount();
      finishedUploads.merge(
          segment.stage(),
          new Totals(upload.byteCount(), nowMillis - upload.startMillis()),
          Totals::add);
    }
  }

  public void addPeerCopy(StageAttempt stage, long byteCount, long millis) {
    finishedPeerCopies.merge(stage, new Totals(byteCount, millis), Totals::add);
  }

  /** Forgets the abandoned uploads, and the stage attempts that are no longer current. */
  public void reviewUploads(Predicate<BatchId> isInFlight, Predicate<StageAttempt> isCurrent) {
    uploads.keySet().removeIf(isInFlight.negate());
    finishedUploads.keySet().removeIf(isCurrent.negate());
    finishedPeerCopies.keySet().removeIf(isCurrent.negate());
    pendingBytes = uploads.values().stream().mapToLong(Upload::byteCount).sum();
  }

  /** Returns the bytes that were in flight at the last review. */
  public long getPendingBytes() {
    return pendingBytes;
  }

  /** Returns the time of one upload of {@code byteCount}, once the stage has finished one. */
  public OptionalDouble estimateUploadMillis(StageAttempt stage, double byteCount) {
    return estimateMillis(finishedUploads.get(stage), byteCount);
  }

  public OptionalDouble estimatePeerCopyMillis(StageAttempt stage, double byteCount) {
    return estimateMillis(finishedPeerCopies.get(stage), byteCount);
  }

  private static OptionalDouble estimateMillis(@Nullable Totals totals, double byteCount) {
    return totals == null
        ? OptionalDouble.empty()
        : OptionalDouble.of(byteCount * (double) totals.millis() / Math.max(1, totals.byteCount()));
  }

  /**
   * Updates the store's throughput: the best mean of scans and copies since the cluster was idle.
   */
  public void measureThroughput(boolean idle, long nowMillis) {
    if (idle) {
      idleTimeMillis = nowMillis;
      bytesSinceIdle = 0;
    } else {
      storeBytesPerMilli =
          Math.max(
              storeBytesPerMilli,
              (double) bytesSinceIdle / Math.max(1, nowMillis - idleTimeMillis));
    }
  }

  public double getStoreBytesPerSecond(int slotCount) {
    return Math.max(1000 * storeBytesPerMilli, MIN_STORE_BYTES_PER_SLOT_SECOND * slotCount);
  }
}
