package io.lineal.storage.s3;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.FullStoreErrors;
import io.lineal.core.error.LinealException;
import io.lineal.storage.DelegatedAccess;
import io.lineal.storage.ObjectArchivedException;
import io.lineal.storage.StoreMetrics;
import io.lineal.storage.StoreMetrics.Operation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Repeats a request, reading of its body included, with exponential backoff and jitter. Every
 * request of the store is idempotent, so an ambiguous outcome is retried too.
 */
final class S3Retrier {
  interface Request<T> {
    T sendRequest() throws IOException;
  }

  /** The client ended the attempt itself, which must not use up the time for retries. */
  static final class LagException extends IOException {
    LagException(Exception cause) {
      super(cause);
    }
  }

  private static final Set<String> TRANSIENT_ERROR_CODES =
      Set.of(
          "RequestTimeout",
          "BadDigest",
          "XAmzContentChecksumMismatch",
          "XAmzContentSHA256Mismatch",
          "RequestTimeTooSkewed",
          "ExpiredToken",
          "TokenRefreshRequired",
          // A bucket that KMS encrypts can report throttling with status 400.
          "KMS.ThrottlingException");

  /**
   * The full quotas of MinIO and Ceph have the statuses 400 and 403. A full disk has 507, but MinIO
   * reports one that fills during the request as an incomplete body or an internal error.
   */
  private static final Set<String> FULL_STORE_ERROR_CODES =
      Set.of("XMinioAdminBucketQuotaExceeded", "QuotaExceeded", "IncompleteBody");

  /** The leader frees space once it hears of a full store, so that gets only brief retries. */
  private static final int MAX_FULL_STORE_RESPONSE_COUNT = 7;

  private static final long FIRST_DELAY_MILLIS = 10;
  private static final long MAX_DELAY_MILLIS = 2000;

  private final StoreMetrics metrics;
  private final Duration retryTimeout;
  private final RateLimiters limiters;

  /** Whether the environment has a session token, which nothing renews. */
  private final boolean hasFixedToken;

  S3Retrier(
      S3Endpoints endpoints, StoreMetrics metrics, Duration retryTimeout, boolean hasFixedToken) {
    this.hasFixedToken = hasFixedToken;
    this.limiters = new RateLimiters(endpoints);
    this.metrics = metrics;
    this.retryTimeout = retryTimeout;
  }

  <T> T runRequest(Operation operation, S3Location location, Request<T> request) {
    RateLimiter limiter = limiters.getLimiter(operation, location);
    DelegatedAccess.Source source = DelegatedAccess.findSource(location.toString());
    long deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
    boolean hasRenewed = false;
    int fullResponseCount = 0;
    for (long delayMillis = FIRST_DELAY_MILLIS;
        ;
        delayMillis = Math.min(2 * delayMillis, MAX_DELAY_MILLIS)) {
      awaitPermit(limiter, deadlineNanos, location);
      boolean isPaced = limiter.isLimited();
      metrics.recordRequest(operation);
      DelegatedAccess.Credentials vended =
          source == null ? null : source.findCredentials(location.toString());
      try {
        T result =
            vended == null
                ? request.sendRequest()
                : ScopedValue.where(S3Credentials.VENDED, vended).call(request::sendRequest);
        limiter.recordAcceptance();
        return result;
      } catch (LagException e) {
        deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
      } catch (IllegalStateException | RejectedExecutionException e) {
        // The connection pool or a timer is closed, which says nothing about the object.
        throw new LinealException(
            ErrorCode.STORE_UNAVAILABLE,
            "S3 %s of %s failed: %s".formatted(operation, location, describeFailure(e)),
            e);
      } catch (SdkException | IOException | UncheckedIOException e) {
        if (e instanceof S3Exception response
            && getErrorCode(response).equals("InvalidObjectState")) {
          throw new ObjectArchivedException(location.toString(), e);
        }
        if (e instanceof S3Exception response && response.isThrottlingException()) {
          limiter.recordRefusal(isPaced);
          // The limiter spaces the attempts. A backoff on top would leave its permits unused.
          delayMillis = limiter.isLimited() ? FIRST_DELAY_MILLIS : delayMillis;
        }
        ErrorCode code = classifyFailure(e);
        boolean isExpired =
            e instanceof S3Exception response
                && getErrorCode(response).matches("ExpiredToken|TokenRefreshRequired");
        if (source != null && vended != null && (isExpired || code == ErrorCode.ACCESS_DENIED)) {
          if (!hasRenewed) {
            source.discardCredentials(vended);
            hasRenewed = true;
            continue;
          }
          throw new LinealException(
              ErrorCode.ACCESS_DENIED,
              "S3 %s of %s was refused (%s) with the credentials from the catalog; check the catalog's grants for the table"
                  .formatted(
                      operation,
                      location,
                      e instanceof S3Exception response ? getErrorCode(response) : ""));
        }
        if (isExpired && hasFixedToken) {
          throw new LinealException(
              ErrorCode.ACCESS_DENIED,
              "S3 %s of %s failed: AWS_SESSION_TOKEN has expired; restart with a new one, or use a profile or role, which is renewed"
                  .formatted(operation, location),
              e);
        }
        if (e instanceof S3Exception response
            && isFullStore(response)
            && ++fullResponseCount == MAX_FULL_STORE_RESPONSE_COUNT) {
          throw new LinealException(
              code,
              FullStoreErrors.formatMessage(
                  "S3 %s of %s failed: %s".formatted(operation, location, describeFailure(e))),
              e);
        }
        if (code != ErrorCode.STORE_UNAVAILABLE
            || System.nanoTime() - deadlineNanos > 0
            || !sleepWithJitter(delayMillis)) {
          throw new LinealException(
              code,
              "S3 %s of %s failed: %s; %s"
                  .formatted(operation, location, describeFailure(e), getErrorHint(code)),
              e);
        }
      }
      metrics.recordRetry();
    }
  }

  boolean isThrottled(S3Location location) {
    return limiters.getLimiter(Operation.READ, location).isLimited()
        || limiters.getLimiter(Operation.WRITE, location).isLimited();
  }

  /** Returns whether the store lacks the object or bucket. A gateway's 404 has no error code. */
  static boolean isMissing(S3Exception response) {
    return response.statusCode() == 404 && !getErrorCode(response).isEmpty();
  }

  private static boolean isFullStore(S3Exception response) {
    return response.statusCode() == 507
        || FULL_STORE_ERROR_CODES.contains(getErrorCode(response))
        || (response.statusCode() == 500
            && describeFailure(response).contains("no space left on device"));
  }

  static String getErrorCode(S3Exception response) {
    return response.awsErrorDetails() == null
        ? ""
        : Objects.toString(response.awsErrorDetails().errorCode(), "");
  }

  static ErrorCode classifyFailure(Exception failure) {
    if (!(failure instanceof S3Exception response)) {
      return String.valueOf(failure.getMessage()).startsWith("Unable to load credentials")
          ? ErrorCode.ACCESS_DENIED
          : ErrorCode.STORE_UNAVAILABLE;
    }
    if (response.isThrottlingException()
        || isFullStore(response)
        || TRANSIENT_ERROR_CODES.contains(getErrorCode(response))) {
      return ErrorCode.STORE_UNAVAILABLE;
    }
    return switch (response.statusCode()) {
      // A copy, a completion or a multiple deletion can fail after its header was sent.
      case 200 -> ErrorCode.STORE_UNAVAILABLE;
      // S3 names another region with 301 or 307, so these are a gateway's redirects.
      case 302, 303 -> ErrorCode.STORE_UNAVAILABLE;
      case 307 ->
          getErrorCode(response).isEmpty()
              ? ErrorCode.STORE_UNAVAILABLE
              : ErrorCode.INVALID_ARGUMENT;
      case 401, 403 -> ErrorCode.ACCESS_DENIED;
      case 404 -> isMissing(response) ? ErrorCode.INVALID_ARGUMENT : ErrorCode.STORE_UNAVAILABLE;
      case 501 -> ErrorCode.STORE_UNSUPPORTED;
      // 409 reports a concurrent conditional write, not an existing object (F32).
      case 408, 409, 429, 499 -> ErrorCode.STORE_UNAVAILABLE;
      default ->
          response.statusCode() >= 500 ? ErrorCode.STORE_UNAVAILABLE : ErrorCode.INVALID_ARGUMENT;
    };
  }

  private static String describeFailure(Exception failure) {
    return Objects.toString(failure.getMessage(), failure.toString());
  }

  private static String getErrorHint(ErrorCode code) {
    return switch (code) {
      case ACCESS_DENIED ->
          "check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or the AWS profile or role, and the bucket policy";
      case STORE_UNSUPPORTED -> "use a store that implements conditional PUT and CRC32C checksums";
      default -> "check the bucket, AWS_REGION, AWS_ENDPOINT_URL and LINEAL_S3_ENDPOINTS";
    };
  }

  private static void awaitPermit(RateLimiter limiter, long deadlineNanos, S3Location location) {
    try {
      limiter.awaitPermit(deadlineNanos);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new LinealException(
          ErrorCode.STORE_UNAVAILABLE, "Interrupted while the store throttles " + location, e);
    }
  }

  /** Returns false if the thread is interrupted. */
  private static boolean sleepWithJitter(long delayMillis) {
    try {
      Thread.sleep(ThreadLocalRandom.current().nextLong(delayMillis / 2, delayMillis + 1));
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
