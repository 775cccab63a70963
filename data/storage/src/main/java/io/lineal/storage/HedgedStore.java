package io.lineal.storage;

import io.lineal.core.concurrent.BackgroundTasks;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store.ObjectInfo;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a second copy of a remote read that takes far longer than recent ones, and uses the first
 * reply. Planning waits for the slowest of hundreds of small requests, several times in a row, so
 * the store's tail latency would otherwise decide its time. See journal/split-planning.md.
 */
public final class HedgedStore extends ForwardingStore {
  private static final long MIN_DELAY_NANOS = Duration.ofMillis(100).toNanos();
  private static final int MEDIAN_MULTIPLIER = 3;
  private static final int MAX_SAMPLE_COUNT = 31;

  /** A store that has become slow for all gets at most 5% more requests, after a burst of 8. */
  private static final double COPIES_PER_REQUEST = 0.05;

  private static final int MAX_COPY_BUDGET = 8;
  private static final int MAX_RANGE_BYTES = 1 << 20;

  private final Store delegate;
  private final Deque<Long> recentNanos = new ArrayDeque<>(List.of(MIN_DELAY_NANOS));
  private double copyBudget = MAX_COPY_BUDGET;

  public HedgedStore(Store delegate) {
    super(delegate);
    this.delegate = delegate;
  }

  @Override
  public byte @Nullable [] readObject(String uri) {
    return runRead(uri, () -> Optional.ofNullable(delegate.readObject(uri))).orElse(null);
  }

  @Override
  public void readRange(
      String uri, @Nullable String expectedVersion, long offset, ByteBuffer target) {
    int length = target.remaining();
    if (length > MAX_RANGE_BYTES || Uris.isLocal(uri)) {
      delegate.readRange(uri, expectedVersion, offset, target);
      return;
    }
    // The slower copy still writes to its buffer after the return.
    target.put(
        runRead(
            uri,
            () -> {
              ByteBuffer buffer = ByteBuffer.allocate(length);
              delegate.readRange(uri, expectedVersion, offset, buffer);
              return buffer.array();
            }));
  }

  @Override
  public @Nullable ObjectInfo findObject(String uri) {
    return runRead(uri, () -> Optional.ofNullable(delegate.findObject(uri))).orElse(null);
  }

  @Override
  public ObjectPage listPage(String directoryUri, @Nullable String token) {
    return runRead(directoryUri, () -> delegate.listPage(directoryUri, token));
  }

  @Override
  public DirectoryListing listDirectory(String directoryUri) {
    return runRead(directoryUri, () -> delegate.listDirectory(directoryUri));
  }

  private <T> T runRead(String uri, Supplier<T> read) {
    if (Uris.isLocal(uri)) {
      return read.get();
    }
    long startNanos = System.nanoTime();
    CompletionService<T> copies = new ExecutorCompletionService<>(Thread::startVirtualThread);
    var _ = copies.submit(read::get);
    try {
      Future<T> reply = copies.poll(computeDelayNanos(), TimeUnit.NANOSECONDS);
      if (reply == null && tryReserveCopy()) {
        var _ = copies.submit(read::get);
      }
      T result = (reply != null ? reply : copies.take()).get();
      recordReply(System.nanoTime() - startNanos);
      return result;
    } catch (ExecutionException e) {
      throw BackgroundTasks.unwrapFailure(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new LinealException(ErrorCode.CANCELLED, "Interrupted while reading " + uri, e);
    }
  }

  private synchronized long computeDelayNanos() {
    long medianNanos = recentNanos.stream().sorted().toList().get((recentNanos.size() - 1) / 2);
    return Math.max(MIN_DELAY_NANOS, MEDIAN_MULTIPLIER * medianNanos);
  }

  private synchronized boolean tryReserveCopy() {
    if (copyBudget < 1) {
      return false;
    }
    copyBudget--;
    return true;
  }

  private synchronized void recordReply(long durationNanos) {
    copyBudget = Math.min(MAX_COPY_BUDGET, copyBudget + COPIES_PER_REQUEST);
    recentNanos.add(durationNanos);
    if (recentNanos.size() > MAX_SAMPLE_COUNT) {
      recentNanos.remove();
    }
  }
}
