package io.lineal.client;

import io.lineal.client.HttpTransport.PendingException;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Repeats one call until it has made no progress for {@code retryTimeout}, but at least once.
 *
 * @param retryableCodes the coordinator's errors that are retried, as every IOException is
 * @param responseTimeout of the first attempt. It doubles with each timeout, so that a client soon
 *     leaves a paused leader, and yet a slow link or store can deliver.
 */
record RetryPolicy(Duration retryTimeout, Duration responseTimeout, Set<ErrorCode> retryableCodes) {
  /** Short, so that a paused leader is soon abandoned. */
  static final Duration MIN_RESPONSE_TIMEOUT = Duration.ofSeconds(4);

  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** One attempt of a call. */
  interface Attempt<T> {
    T runAttempt(Duration timeout) throws IOException, InterruptedException;
  }

  /**
   * Throws COORDINATOR_UNAVAILABLE when the time is over.
   *
   * @param progressCounter changes when a failed attempt has received data
   */
  <T> T runAttempts(LongSupplier progressCounter, Attempt<T> attempt) {
    Duration preferredTimeout = responseTimeout;
    Duration timeout = responseTimeout;
    Long stallStartNanos = null;
    try {
      while (true) {
        long progressCount = progressCounter.getAsLong();
        Exception failure;
        try {
          return attempt.runAttempt(timeout);
        } catch (PendingException _) {
          stallStartNanos = null;
          continue;
        } catch (IOException e) {
          failure = e;
        } catch (LinealException e) {
          if (!retryableCodes.contains(e.getCode())) {
            throw e;
          }
          failure = e;
        }
        boolean isTimeout = failure instanceof SocketTimeoutException;
        long nowNanos = System.nanoTime();
        if (stallStartNanos == null || progressCounter.getAsLong() != progressCount) {
          stallStartNanos = nowNanos - (isTimeout ? timeout.toNanos() : 0);
        } else if (Duration.ofNanos(nowNanos - stallStartNanos).compareTo(retryTimeout) > 0) {
          throw createUnavailableError(failure);
        }
        if (isTimeout) {
          preferredTimeout = timeout.multipliedBy(2);
        }
        Duration remainingTime = retryTimeout.minusNanos(nowNanos - stallStartNanos);
        timeout =
            Duration.ofMillis(
                Math.clamp(
                    TimeUnit.MILLISECONDS.convert(remainingTime),
                    MIN_RESPONSE_TIMEOUT.toMillis(),
                    TimeUnit.MILLISECONDS.convert(preferredTimeout)));
        Thread.sleep(RETRY_DELAY);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw createUnavailableError(e);
    }
  }

  private LinealException createUnavailableError(Exception cause) {
    return new LinealException(
        ErrorCode.COORDINATOR_UNAVAILABLE,
        "No leader answered within %d s (%s); check the URL and that a coordinator runs"
            .formatted(retryTimeout.toSeconds(), cause.getMessage()),
        cause);
  }
}
