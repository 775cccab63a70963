package io.lineal.storage.cache;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Tells when an object may get a background request. An object has one server, and a slow request
 * shows a queue there, which further requests would only lengthen. Thread-safe.
 */
final class RequestBackoff {
  /** A server without a queue sends a few MiB within this time. */
  private static final long TARGET_NANOS = 200_000_000;

  private static final class History {
    int runningCount;
    long endNanos;
    long excessNanos;
  }

  private final LongSupplier nanoClock;
  private final Map<String, History> histories = new HashMap<>();

  RequestBackoff(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  void runRequest(String uri, Runnable request) {
    History history = startRequest(uri);
    long startNanos = nanoClock.getAsLong();
    try {
      request.run();
    } finally {
      finishRequest(history, startNanos);
    }
  }

  /**
   * Returns whether the object has no running request, and {@code factor} times the delay of its
   * last one has passed.
   */
  synchronized boolean hasExpired(String uri, int factor) {
    History history = histories.get(uri);
    return history == null
        || (history.runningCount == 0
            && nanoClock.getAsLong() - history.endNanos >= factor * history.excessNanos);
  }

  private synchronized History startRequest(String uri) {
    History history = histories.computeIfAbsent(uri, _ -> new History());
    history.runningCount++;
    return history;
  }

  private synchronized void finishRequest(History history, long startNanos) {
    history.runningCount--;
    history.endNanos = nanoClock.getAsLong();
    history.excessNanos = history.endNanos - startNanos - TARGET_NANOS;
  }
}
