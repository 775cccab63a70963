package io.lineal.storage;

import io.lineal.core.message.BatchProgress.StoreWait;
import io.lineal.core.task.Cancellation;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The time for which one batch's thread was blocked on each server of an object store. The leader
 * needs it to tell a slow server from a slow worker. Thread-safe.
 */
public final class StoreWaits {
  private record Wait(String uri, boolean isUpload) {}

  private static final ScopedValue<StoreWaits> CURRENT = ScopedValue.newInstance();
  private static final long CANCELLATION_POLL_MILLIS = 50;

  private final Store store;
  private final Map<String, StoreWait> waitsByServer = new HashMap<>();
  private @Nullable Wait currentWait;
  private long updateNanos;

  public StoreWaits(Store store) {
    this.store = store;
  }

  /** Runs {@code task}, and records the waits of the current thread in it. */
  public <T, X extends Throwable> T recordWaits(ScopedValue.CallableOp<T, X> task) throws X {
    return ScopedValue.where(CURRENT, this).call(task);
  }

  /** Returns the server with the longest total wait, which includes an unfinished one. */
  public synchronized @Nullable StoreWait findLongestWait() {
    addElapsedTime();
    return waitsByServer.values().stream()
        .max(Comparator.comparingLong(StoreWait::waitNanos))
        .orElse(null);
  }

  /** Returns the time that it was blocked on all servers together. */
  public synchronized long sumWaitNanos() {
    addElapsedTime();
    return waitsByServer.values().stream().mapToLong(StoreWait::waitNanos).sum();
  }

  /** Runs a read of {@code uri} on the current thread. */
  public static void runRead(String uri, Runnable read) {
    measureWait(new Wait(uri, false), read);
  }

  /**
   * Returns when {@code request} has ended in any way, or the thread is interrupted. Throws if the
   * current work is cancelled before that.
   */
  public static void awaitRead(String uri, Future<?> request) {
    awaitRequest(new Wait(uri, false), request);
  }

  /**
   * Like {@link #awaitRead}. Only throttled time counts: a second upload selects its own server.
   */
  public static void awaitUpload(String uri, Future<?> request) {
    awaitRequest(new Wait(uri, true), request);
  }

  private static void awaitRequest(Wait wait, Future<?> request) {
    if (!request.isDone()) {
      measureWait(wait, () -> pollRequest(request));
    }
  }

  private static void pollRequest(Future<?> request) {
    while (!request.isDone()) {
      Cancellation.checkCancelled();
      try {
        var _ = request.get(CANCELLATION_POLL_MILLIS, TimeUnit.MILLISECONDS);
      } catch (ExecutionException | TimeoutException e) {
        // The caller takes the result or the failure from the request.
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return;
      }
    }
  }

  private static void measureWait(Wait wait, Runnable blockingCall) {
    if (!CURRENT.isBound() || Uris.isLocal(wait.uri())) {
      blockingCall.run();
      return;
    }
    CURRENT.get().setCurrentWait(wait);
    try {
      blockingCall.run();
    } finally {
      CURRENT.get().setCurrentWait(null);
    }
  }

  private synchronized void setCurrentWait(@Nullable Wait wait) {
    addElapsedTime();
    currentWait = wait;
  }

  private void addElapsedTime() {
    long elapsedNanos = System.nanoTime() - updateNanos;
    updateNanos += elapsedNanos;
    if (currentWait == null) {
      return;
    }
    String uri = currentWait.uri();
    boolean isThrottled = store.locateObject(uri).isThrottled();
    if (isThrottled || !currentWait.isUpload()) {
      String bucketUri = Uris.getServerUri(uri);
      String server = bucketUri + "#" + store.locateObject(uri).getServerIndex();
      StoreWait previous = waitsByServer.get(server);
      long totalNanos = elapsedNanos + (previous == null ? 0 : previous.waitNanos());
      waitsByServer.put(server, new StoreWait(server, totalNanos, isThrottled));
    }
  }
}
