package io.lineal.format.scan;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.task.Cancellation;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The budget of all reads by which a process samples files. A read waits for its share before it
 * grows, so that files which fit in the heap one at a time are read in turn.
 */
public final class SampleMemory {
  /** A read that stays within this size never waits. */
  private static final int UNRESERVED_BYTES = 1 << 20;

  private static final int LIMIT_MIB =
      Math.clamp((Runtime.getRuntime().maxMemory() / 16) >> 20, 1, Integer.MAX_VALUE);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** A read on a hung mount never returns its share, and must not block those of other tables. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

  private static final Semaphore AVAILABLE_MIB = new Semaphore(LIMIT_MIB);
  private static final ScopedValue<SampleMemory> CURRENT = ScopedValue.newInstance();

  private static volatile long releaseNanos = System.nanoTime();

  private boolean hasWaited;
  private int reservedMib;

  private SampleMemory() {}

  /** Runs the read of one file, and then releases its share. */
  public static <T> T runRead(Supplier<T> read) {
    SampleMemory memory = new SampleMemory();
    try {
      return ScopedValue.where(CURRENT, memory).call(read::get);
    } finally {
      if (memory.reservedMib > 0) {
        releaseNanos = System.nanoTime();
        AVAILABLE_MIB.release(memory.reservedMib);
      }
    }
  }

  /**
   * Waits until the current read may hold {@code byteCount} bytes, or has the whole budget. Only a
   * read's first large request counts, because two reads that wait for more could block each other.
   * It does nothing outside {@link #runRead}.
   */
  public static void reserveBytes(long byteCount) {
    if (byteCount > UNRESERVED_BYTES && CURRENT.isBound() && !CURRENT.get().hasWaited) {
      CURRENT.get().awaitShare(Math.clamp(Math.ceilDiv(byteCount, 1 << 20), 1, LIMIT_MIB));
    }
  }

  /** Like {@link #reserveBytes}, for a read that holds {@code byteCount} and may grow further. */
  public static void reserveForGrowth(long byteCount) {
    if (byteCount > 2 * UNRESERVED_BYTES) {
      reserveBytes(Long.MAX_VALUE);
    }
  }

  private void awaitShare(int requestedMib) {
    hasWaited = true;
    long startNanos = System.nanoTime();
    while (!tryAcquireShare(requestedMib)) {
      Cancellation.checkCancelled();
      long nowNanos = System.nanoTime();
      if (Math.min(nowNanos - startNanos, nowNanos - releaseNanos) > STALL_TIMEOUT.toNanos()) {
        return;
      }
    }
    reservedMib = requestedMib;
  }

  private static boolean tryAcquireShare(int requestedMib) {
    try {
      return AVAILABLE_MIB.tryAcquire(requestedMib, POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new LinealException(ErrorCode.CANCELLED, "Interrupted while sampling a file", e);
    }
  }
}
