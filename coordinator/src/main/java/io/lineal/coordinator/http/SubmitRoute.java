package io.lineal.coordinator.http;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobStatus;
import io.lineal.coordinator.common.Futures;
import io.lineal.coordinator.common.StoredJson;
import io.lineal.coordinator.common.Threads;
import io.lineal.core.Digests;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.task.Cancellation;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;

/**
 * Serves submits. The JDK's server does not report a closed connection, so a client says how long
 * it waits, and when it has given up.
 */
final class SubmitRoute implements Route.Handler {
  private static final int MAX_WITHDRAWN_COUNT = 10_000;
  private static final long NO_SUBMIT_ID = -1;

  private final JobService jobs;
  private final PolledSubmits polledSubmits = new PolledSubmits();

  /** Retained, because a delayed request can arrive after its withdrawal. */
  private final SequencedSet<Long> withdrawnSubmitIds = new LinkedHashSet<>();

  SubmitRoute(JobService jobs) {
    this.jobs = jobs;
  }

  @Override
  public void handleRequest(Exchange exchange, String unused) throws IOException {
    JobRequest request = exchange.readJsonBody(JobRequest.class);
    long timeoutMillis =
        exchange.getLongParameter("planning_timeout_millis", Integer.MAX_VALUE, Integer.MAX_VALUE);
    long waitMillis =
        exchange.getLongParameter("wait_millis", Long.MAX_VALUE, ApiRoutes.MAX_WAIT_MILLIS);
    long submitId = exchange.getLongParameter("submit_id", NO_SUBMIT_ID, Long.MAX_VALUE);
    if (exchange.getParameter("wait_millis") != null && request.submissionKey() == null) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT, "A submit with wait_millis needs a submission_key");
    }
    if (timeoutMillis == 0 && submitId != NO_SUBMIT_ID) {
      withdrawSubmit(submitId);
    }
    String digest = submitId + Digests.computeDigest(StoredJson.encodeObject(request));
    String jobId = polledSubmits.takeJobId(digest);
    if (jobId != null) {
      exchange.sendJson(200, jobs.getJobStatus(jobId).markAttached());
      return;
    }
    long startNanos = System.nanoTime();
    Runnable check =
        () -> {
          if (isWithdrawn(submitId)) {
            throw new LinealException(ErrorCode.CANCELLED, "The submit was withdrawn");
          }
          if (Duration.ofNanos(System.nanoTime() - startNanos).toMillis() > timeoutMillis) {
            throw new LinealException(
                ErrorCode.CANCELLED, "Planning exceeded planning_timeout_millis=" + timeoutMillis);
          }
        };
    CompletableFuture<JobStatus> submit =
        CompletableFuture.supplyAsync(
            () -> Cancellation.runWithCheck(check, () -> jobs.submitJob(request)),
            task -> Threads.startThread("submit", task));
    if (Futures.awaitCompletion(submit, Duration.ofMillis(waitMillis))) {
      exchange.sendJson(200, submit.resultNow());
    } else {
      polledSubmits.addSubmit(digest, submit);
      // This reply restarts the client's retry timeout, so only a responsive leader may give it.
      var _ = jobs.getClusterStatus();
      exchange.sendJson(202, Map.of());
    }
  }

  private synchronized void withdrawSubmit(long submitId) {
    withdrawnSubmitIds.add(submitId);
    if (withdrawnSubmitIds.size() > MAX_WITHDRAWN_COUNT) {
      withdrawnSubmitIds.removeFirst();
    }
  }

  private synchronized boolean isWithdrawn(long submitId) {
    return withdrawnSubmitIds.contains(submitId);
  }
}
