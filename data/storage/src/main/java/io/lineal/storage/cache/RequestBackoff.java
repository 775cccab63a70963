package io.lineal.storage.cache;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/**
 * Tells when an object may get a background request. An object has one server, and a slow request
 * shows a queue there, which further requests would only lengthen. Thread-safe.
 */
final class RequestBackoff {
  private static final class History {
    int runningCount;
    long endNanos;
    long durationNanos;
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
   * Returns whether the object has no running request, and the pause after its last one has passed.
   *
   * @param pauseNanos computes that pause from the request's duration
   */
  synchronized boolean hasExpired(String uri, LongUnaryOperator pauseNanos) {
    History history = histories.get(uri);
    return history == null
        || (history.runningCount == 0
            && nanoClock.getAsLong() - history.endNanos
                >= pauseNanos.applyAsLong(history.durationNanos));
  }

  private synchronized History startRequest(String uri) {
    History history = histories.computeIfAbsent(uri, _ -> new History());
    history.runningCount++;
    return history;
  }

  private synchronized void finishRequest(History history, long startNanos) {
    history.runningCount--;
    history.endNanos = nanoClock.getAsLong();
    history.durationNanos = history.endNanos - startNanos;
  }
}
