package io.lineal.coordinator.http;

import io.lineal.client.JobStatus;
import io.lineal.coordinator.common.Futures;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Retains the outcome of each submit that was answered with 202, until a repeat asks for it. */
final class PolledSubmits {
  private static final int MAX_SUBMIT_COUNT = 10_000;
  private static final Duration RETENTION = Duration.ofMinutes(10);

  private record Submit(Future<String> jobId, long startNanos) {}

  private final SequencedMap<String, Submit> submitsByDigest = new LinkedHashMap<>();

  synchronized void addSubmit(String requestDigest, CompletableFuture<JobStatus> submit) {
    submitsByDigest.putLast(
        requestDigest, new Submit(submit.thenApply(JobStatus::jobId), System.nanoTime()));
    if (submitsByDigest.size() > MAX_SUBMIT_COUNT) {
      submitsByDigest.pollFirstEntry();
    }
  }

  /**
   * Returns the job of a finished submit, or throws its refusal. Returns null if the request must
   * be submitted, as after an error that concerned only the earlier request.
   */
  synchronized @Nullable String takeJobId(String requestDigest) {
    Submit submit = submitsByDigest.remove(requestDigest);
    if (submit == null
        || !submit.jobId().isDone()
        || System.nanoTime() - submit.startNanos() > RETENTION.toNanos()) {
      return null;
    }
    try {
      return Futures.awaitResult(submit.jobId());
    } catch (LinealException e) {
      if (e.getCode() == ErrorCode.CANCELLED || e.getCode() == ErrorCode.NOT_LEADER) {
        return null;
      }
      throw e;
    }
  }
}
