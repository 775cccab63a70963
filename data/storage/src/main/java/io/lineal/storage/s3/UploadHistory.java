package io.lineal.storage.s3;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * What this process's latest uploads show about the servers of one sharded bucket. A file that
 * follows a quick one to its server leaves that server's load unchanged, which balances busy
 * servers better than probes do, and costs them nothing. See journal/upload-schedule.md.
 * Thread-safe.
 */
final class UploadHistory {
  /** The probes for a smaller object cost the servers more than its upload. */
  private static final long MIN_PROBED_BYTES = 128 << 10;

  /** The time of a smaller upload shows its latency, not the server's rate. */
  private static final long MIN_MEASURED_BYTES = 2 << 20;

  private static final long MAX_AGE_NANOS = 1_000_000_000;
  private static final double MAX_SLOWDOWN = 1.3;

  /** A process that saw only slow servers would take them for typical, and never leave. */
  private static final int MAX_REUSE_COUNT = 5;

  /**
   * The choice of a server for one upload.
   *
   * @param reuseCount how many further uploads may follow it without probes
   */
  record Choice(int serverIndex, int reuseCount) {
    /** Idle servers are not reused, so that the rotation gives them equal shares. */
    static Choice createForProbe(int serverIndex, boolean isBusy) {
      return new Choice(serverIndex, isBusy ? MAX_REUSE_COUNT : 0);
    }
  }

  private record Reuse(Choice choice, long endNanos) {}

  private final Map<Integer, Long> endNanosByServer = new HashMap<>();
  private final Deque<Reuse> reuses = new ArrayDeque<>();
  private double typicalNanosPerByte = Double.NaN;

  synchronized void recordUpload(Choice choice, long byteCount, long startNanos, long endNanos) {
    if (byteCount >= MIN_PROBED_BYTES) {
      endNanosByServer.put(choice.serverIndex(), endNanos);
    }
    if (byteCount < MIN_MEASURED_BYTES) {
      return;
    }
    double nanosPerByte = (double) (endNanos - startNanos) / byteCount;
    double expected = Double.isNaN(typicalNanosPerByte) ? nanosPerByte : typicalNanosPerByte;
    typicalNanosPerByte = (expected + nanosPerByte) / 2;
    removeExpiredReuses(endNanos);
    if (choice.reuseCount() > 0 && nanosPerByte <= MAX_SLOWDOWN * expected) {
      reuses.add(new Reuse(new Choice(choice.serverIndex(), choice.reuseCount() - 1), endNanos));
    }
  }

  synchronized OptionalInt findReusableServer(long nowNanos) {
    removeExpiredReuses(nowNanos);
    return reuses.isEmpty()
        ? OptionalInt.empty()
        : OptionalInt.of(reuses.getLast().choice().serverIndex());
  }

  /** Returns null if an upload of {@code byteCount} to that server needs probes. */
  synchronized @Nullable Choice claimServer(int serverIndex, long byteCount, long nowNanos) {
    if (byteCount < MIN_PROBED_BYTES) {
      Long endNanos = endNanosByServer.get(serverIndex);
      return endNanos != null && nowNanos - endNanos < MAX_AGE_NANOS
          ? new Choice(serverIndex, 0)
          : null;
    }
    removeExpiredReuses(nowNanos);
    for (Reuse reuse : reuses) {
      if (reuse.choice().serverIndex() == serverIndex) {
        reuses.remove(reuse);
        return reuse.choice();
      }
    }
    return null;
  }

  private void removeExpiredReuses(long nowNanos) {
    reuses.removeIf(reuse -> nowNanos - reuse.endNanos() >= MAX_AGE_NANOS);
  }
}
