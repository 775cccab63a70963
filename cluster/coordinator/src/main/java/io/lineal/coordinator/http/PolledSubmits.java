package io.lineal.coordinator.http;

import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Retains each submit that was answered with 202, until a repeat joins it or asks for its outcome.
 */
final class PolledSubmits {
  private static final int MAX_SUBMIT_COUNT = 10_000;
  private static final Duration RETENTION = Duration.ofMinutes(10);

  /**
   * {@code requestNanos} is the time of the latest request, from which the planning's timeout
   * counts.
   */
  record Submit(CompletableFuture<String> jobId, AtomicLong requestNanos) {}

  private final CoordinatorClock clock;
  private final SequencedMap<String, Submit> submitsByDigest = new LinkedHashMap<>();

  PolledSubmits(CoordinatorClock clock) {
    this.clock = clock;
  }

  synchronized void addSubmit(String requestDigest, Submit submit) {
    submitsByDigest.putLast(requestDigest, submit);
    if (submitsByDigest.size() > MAX_SUBMIT_COUNT) {
      submitsByDigest.pollFirstEntry();
    }
  }

  /**
   * Returns null if the request must be submitted, as after an error that concerned only the
   * earlier request.
   */
  synchronized @Nullable Submit takeSubmit(String requestDigest) {
    Submit submit = submitsByDigest.remove(requestDigest);
    if (submit == null || clock.readNanos() - submit.requestNanos().get() > RETENTION.toNanos()) {
      return null;
    }
    if (submit.jobId().isCompletedExceptionally()
        && submit.jobId().exceptionNow() instanceof LinealException error
        && (error.getCode() == ErrorCode.CANCELLED || error.getCode() == ErrorCode.NOT_LEADER)) {
      return null;
    }
    submit.requestNanos().set(clock.readNanos());
    return submit;
  }
}
