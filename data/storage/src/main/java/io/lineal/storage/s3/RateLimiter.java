package io.lineal.storage.s3;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;

/**
 * Paces one process's requests to a prefix while the store throttles them. Thread-safe.
 *
 * <p>Each accepted request raises the rate a little, and each refused one lowers it by eight times
 * as much. The rate therefore settles where one request in nine is refused, however many processes
 * share the store, and rarer refusals only slow its growth. See journal/request-limits.md.
 */
final class RateLimiter {
  private static final double RATE_INCREMENT = 0.125;
  private static final double RATE_DECREMENT = 1;
  private static final double MIN_REQUESTS_PER_SECOND = 1;
  private static final double MIN_INITIAL_REQUESTS_PER_SECOND = 5;
  private static final double MIN_REFUSAL_COUNT = 3;

  /** The limit ends this long after the last refusal, which bounds the recovery from an outage. */
  private static final long LIMIT_LIFETIME_NANOS = Duration.ofSeconds(10).toNanos();

  /** Unused capacity is kept this long, which also makes up for a sleep that ends late. */
  private static final long BURST_NANOS = Duration.ofMillis(250).toNanos();

  private final LongSupplier clock;

  /** Held by the request that is next, so that a change of the rate applies to all waiting ones. */
  private final ReentrantLock queue = new ReentrantLock(true);

  // Both counts decay with a time constant of one second, so they are also rates.
  private double acceptedCount;
  private double refusedCount;

  private long countNanos;
  private long refusalNanos;
  private long nextRequestNanos;
  private double requestsPerSecond = Double.POSITIVE_INFINITY;

  RateLimiter(LongSupplier clock) {
    this.clock = clock;
    countNanos = clock.getAsLong();
    refusalNanos = countNanos;
    nextRequestNanos = countNanos;
  }

  /** Returns when a request may be sent, or at {@code deadlineNanos} if that is earlier. */
  void awaitPermit(long deadlineNanos) throws InterruptedException {
    if (isLimited() && queue.tryLock(deadlineNanos - clock.getAsLong(), TimeUnit.NANOSECONDS)) {
      try {
        TimeUnit.NANOSECONDS.sleep(
            Math.min(reserveDelayNanos(), deadlineNanos - clock.getAsLong()));
      } finally {
        queue.unlock();
      }
    }
  }

  /** Takes the next permit, and returns the time until it is valid. */
  synchronized long reserveDelayNanos() {
    if (!isLimited()) {
      return 0;
    }
    long nowNanos = clock.getAsLong();
    long delayNanos = Math.max(nextRequestNanos - nowNanos, -BURST_NANOS);
    nextRequestNanos = nowNanos + delayNanos + (long) (1e9 / requestsPerSecond);
    return Math.max(delayNanos, 0);
  }

  synchronized void recordAcceptance() {
    decayCounts();
    acceptedCount++;
    requestsPerSecond += RATE_INCREMENT;
  }

  /** {@code wasPaced} is false for a request that was sent before the limit began. */
  synchronized void recordRefusal(boolean wasPaced) {
    decayCounts();
    refusedCount++;
    if (isLimited()) {
      requestsPerSecond =
          Math.max(MIN_REQUESTS_PER_SECOND, requestsPerSecond - (wasPaced ? RATE_DECREMENT : 0));
    } else if (refusedCount >= MIN_REFUSAL_COUNT
        && refusedCount * RATE_DECREMENT > acceptedCount * RATE_INCREMENT) {
      requestsPerSecond = Math.max(MIN_INITIAL_REQUESTS_PER_SECOND, acceptedCount);
    }
    refusalNanos = countNanos;
  }

  synchronized boolean isLimited() {
    if (clock.getAsLong() - refusalNanos > LIMIT_LIFETIME_NANOS) {
      requestsPerSecond = Double.POSITIVE_INFINITY;
    }
    return Double.isFinite(requestsPerSecond);
  }

  private void decayCounts() {
    long nowNanos = clock.getAsLong();
    double factor = Math.exp((countNanos - nowNanos) / 1e9);
    acceptedCount *= factor;
    refusedCount *= factor;
    countNanos = nowNanos;
  }
}
