package io.lineal.storage.cache;

import io.lineal.storage.StoreWaits;
import io.lineal.storage.cache.RangeIndex.ObjectKey;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The running requests whose bytes the cache will keep. A running and a queued batch often need the
 * same footer at once, and a lookup starts while its prefetch still runs. Thread-safe.
 */
final class PendingRanges {
  private record Request(ObjectKey key, long start, long end, CompletableFuture<?> completion) {}

  /** A range waits for a request that has this fraction of its bytes. Less is fetched twice. */
  private static final int MIN_OVERLAP_DIVISOR = 4;

  private final List<Request> requests = new ArrayList<>();

  /**
   * Runs {@code fetch} for the bytes from {@code start} to {@code end}, unless a running request
   * has many of them. Then it waits until that has ended in any way, and returns false.
   *
   * @param keepsBytes whether later requests may wait for this one
   */
  boolean tryFetchRange(ObjectKey key, long start, long end, boolean keepsBytes, Runnable fetch) {
    Request request = new Request(key, start, end, new CompletableFuture<>());
    Request running = findOrAddRequest(request, keepsBytes);
    if (running != null) {
      StoreWaits.awaitRead(key.uri(), running.completion());
      if (running.completion().isDone()) {
        return false;
      }
      // The thread is interrupted, and the store reports that.
    }
    try {
      fetch.run();
      return true;
    } finally {
      removeRequest(request);
      request.completion().complete(null);
    }
  }

  private synchronized @Nullable Request findOrAddRequest(Request request, boolean keepsBytes) {
    for (Request other : requests) {
      long overlapBytes = Math.min(other.end, request.end) - Math.max(other.start, request.start);
      if (overlapBytes * MIN_OVERLAP_DIVISOR >= request.end - request.start
          && other.key.equals(request.key)) {
        return other;
      }
    }
    if (keepsBytes) {
      requests.add(request);
    }
    return null;
  }

  private synchronized void removeRequest(Request request) {
    requests.remove(request);
  }
}
