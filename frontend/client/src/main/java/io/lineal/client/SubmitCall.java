package io.lineal.client;

import io.lineal.client.HttpTransport.PendingException;
import io.lineal.client.HttpTransport.Request;
import io.lineal.client.LeaderLocator.Endpoint;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.task.Cancellation;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * One submit and its resends, which all go to one cluster. It fails with OUTCOME_UNKNOWN unless it
 * is certain that none of its requests has created a job.
 */
final class SubmitCall {
  /** Each resend extends the planning by this much, so it ends soon after the client. */
  private static final long PLANNING_TIMEOUT_MILLIS = 8000;

  /** A leader that is still planning says so after this time, well within the response timeout. */
  private static final long WAIT_MILLIS = 2000;

  private static final long SUBMIT_ID_BOUND = 1_000_000_000_000_000_000L;

  private final HttpTransport transport;
  private final LeaderLocator locator;
  private final RetryPolicy retryPolicy;
  private final String key;
  private final byte[] body;
  private final long submitId = ThreadLocalRandom.current().nextLong(SUBMIT_ID_BOUND);

  /** The leader's probe before the first request that was sent. */
  private @Nullable Readiness firstReadiness;

  private int sentCount;
  private int pendingCount;
  private int refusedCount;

  SubmitCall(
      HttpTransport transport, LeaderLocator locator, Duration retryTimeout, JobRequest request) {
    this.transport = transport;
    this.locator = locator;
    this.retryPolicy =
        new RetryPolicy(
            retryTimeout, RetryPolicy.MIN_RESPONSE_TIMEOUT, Set.of(ErrorCode.NOT_LEADER));
    this.key =
        Objects.requireNonNullElseGet(
            request.submissionKey(),
            () -> SubmissionKeys.formatGeneratedKey(UUID.randomUUID().toString()));
    this.body = HttpTransport.encodeBody(request.withSubmissionKey(key));
  }

  /** The caller's {@link Cancellation} withdraws the submit; a job that exists is returned. */
  JobStatus submitJob() {
    try {
      return retryPolicy.runAttempts(() -> 0, timeout -> sendSubmit(timeout, false));
    } catch (LinealException e) {
      if (e.getCode() == ErrorCode.CANCELLED && sentCount > 0) {
        return withdrawSubmit(e);
      }
      if (isFinalRefusal(e.getCode())) {
        throw e;
      }
      throw createUnknownOutcomeError(e);
    }
  }

  /**
   * A request that got no reply can still create the job. One that was pending cannot, if a leader
   * has since found no job with the key, and has refused to plan it.
   */
  private boolean isFinalRefusal(ErrorCode code) {
    boolean isPlanningError =
        code != ErrorCode.ACCESS_DENIED && code.getCategory() != ErrorCode.Category.TRANSIENT;
    return sentCount == refusedCount + (isPlanningError ? pendingCount : 0);
  }

  private JobStatus withdrawSubmit(LinealException cancellation) {
    try {
      return Cancellation.runWithCheck(
          () -> {}, () -> retryPolicy.runAttempts(() -> 0, timeout -> sendSubmit(timeout, true)));
    } catch (LinealException e) {
      throw e.getCode() == ErrorCode.CANCELLED ? cancellation : createUnknownOutcomeError(e);
    }
  }

  private JobStatus sendSubmit(Duration timeout, boolean isWithdrawal)
      throws IOException, InterruptedException {
    Cancellation.checkCancelled();
    Readiness first = firstReadiness;
    Endpoint leader =
        locator.probeLeader(
            readiness -> first == null || Objects.equals(first.clusterId(), readiness.clusterId()));
    String path =
        "/api/v1/jobs?planning_timeout_millis="
            + (isWithdrawal ? 0 : PLANNING_TIMEOUT_MILLIS)
            + "&wait_millis="
            + WAIT_MILLIS
            + "&submit_id="
            + submitId;
    Runnable beforeSend =
        () -> {
          Cancellation.checkCancelled();
          firstReadiness = Objects.requireNonNullElse(first, leader.readiness());
          sentCount++;
        };
    try {
      JobStatus status =
          transport.sendRequest(
              leader,
              new Request(path, body),
              timeout,
              beforeSend,
              response -> HttpTransport.readJson(response, JobStatus.class));
      // A resend attaches to the job that an earlier request of this call has started.
      return first != null && status.submitTimeMillis() >= first.timeMillis()
          ? status.withAttached(false)
          : status;
    } catch (PendingException e) {
      pendingCount++;
      throw e;
    } catch (LinealException e) {
      switch (e.getCode()) {
        // The job can have been logged before the term ended, or before the defect.
        case NOT_LEADER, INTERNAL, OUTCOME_UNKNOWN -> {}
        case CANCELLED -> {
          if (!isWithdrawal) {
            Cancellation.checkCancelled();
            // The planning timeout has expired, as it does while a leader is paused.
            refusedCount++;
            throw new IOException(e.getMessage(), e);
          }
        }
        default -> refusedCount++;
      }
      throw e;
    }
  }

  private LinealException createUnknownOutcomeError(LinealException cause) {
    return new LinealException(
        ErrorCode.OUTCOME_UNKNOWN,
        "The job may exist; submit again with submission key %s to attach to it. %s: %s"
            .formatted(key, cause.getCode(), cause.getMessage()),
        cause);
  }
}
