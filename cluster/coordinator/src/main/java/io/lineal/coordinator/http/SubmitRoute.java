package io.lineal.coordinator.http;

import com.google.common.collect.Comparators;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobStatus;
import io.lineal.coordinator.access.Caller;
import io.lineal.coordinator.common.CoordinatorClock;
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
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Serves submits. A closed connection goes unnoticed, as behind a proxy, so a client says how long
 * it waits, and when it has given up.
 */
final class SubmitRoute implements Route.Handler {
  private static final int MAX_WITHDRAWN_COUNT = 10_000;
  private static final Duration BUDGET_RETRY_DELAY = Duration.ofSeconds(1);
  private static final long NO_SUBMIT_ID = -1;

  /** {@code status} is null if the request joins the submit of an earlier one. */
  private record Poll(
      String digest, PolledSubmits.Submit submit, @Nullable CompletableFuture<JobStatus> status) {}

  private final CoordinatorClock clock;
  private final ApiBackend backend;
  private final BodyBudget bodyBudget;
  private final PolledSubmits polledSubmits;

  /** Retained, because a delayed request can arrive after its withdrawal. */
  private final SequencedSet<Long> withdrawnSubmitIds = new LinkedHashSet<>();

  SubmitRoute(ApiBackend backend, BodyBudget bodyBudget, CoordinatorClock clock) {
    this.clock = clock;
    polledSubmits = new PolledSubmits(clock);
    this.bodyBudget = bodyBudget;
    this.backend = backend;
  }

  @Override
  public void handleRequest(HttpCall exchange, String unused) throws IOException {
    if (exchange.getParameter("wait_millis") == null) {
      bodyBudget.runRequest(
          exchange,
          () -> {
            JobRequest request = readRequest(exchange);
            exchange.sendJson(
                200,
                Futures.awaitResult(
                    startSubmit(exchange, request, new AtomicLong(clock.readNanos()))));
          });
      return;
    }
    JobService jobs = backend.getJobService(exchange.getCaller());
    // A poll waits without its body, or the polls of others would outlast their response timeout.
    AtomicReference<@Nullable Poll> started = new AtomicReference<>();
    bodyBudget.runRequest(exchange, () -> started.set(startPoll(exchange)));
    Poll poll = started.get();
    Duration timeout =
        Duration.ofMillis(exchange.getLongParameter("wait_millis", 0, ApiRoutes.MAX_WAIT_MILLIS));
    if (poll == null) {
      var _ =
          Futures.awaitCompletion(
              new CompletableFuture<>(), Comparators.min(timeout, BUDGET_RETRY_DELAY));
    } else if (Futures.awaitCompletion(poll.submit().jobId(), timeout)) {
      exchange.sendJson(
          200,
          poll.status() != null
              ? poll.status().resultNow()
              : jobs.getJobStatus(poll.submit().jobId().resultNow()).markAttached());
      return;
    } else {
      polledSubmits.addSubmit(poll.digest(), poll.submit());
    }
    // This reply restarts the client's retry timeout, so only a responsive leader may give it.
    var _ = jobs.getClusterStatus();
    exchange.sendJson(202, Map.of());
  }

  /** Returns null if other submits fill the budget; the client then repeats its request. */
  private @Nullable Poll startPoll(HttpCall exchange) throws IOException {
    JobRequest request = readRequest(exchange);
    if (request.submissionKey() == null) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT, "A submit with wait_millis needs a submission_key");
    }
    String digest =
        exchange.getCaller().name()
            + " "
            + getSubmitId(exchange)
            + Digests.computeDigest(StoredJson.encodeObject(request));
    PolledSubmits.Submit earlier = polledSubmits.takeSubmit(digest);
    if (earlier != null) {
      return new Poll(digest, earlier, null);
    }
    Runnable release = bodyBudget.tryReservePlanning(exchange.getBodyBytes());
    if (release == null) {
      return null;
    }
    AtomicLong requestNanos = new AtomicLong(clock.readNanos());
    CompletableFuture<JobStatus> status =
        startSubmit(exchange, request, requestNanos).whenComplete((_, _) -> release.run());
    return new Poll(
        digest, new PolledSubmits.Submit(status.thenApply(JobStatus::jobId), requestNanos), status);
  }

  /** Also checks the parameters, and records a withdrawal. */
  private JobRequest readRequest(HttpCall exchange) throws IOException {
    JobRequest request = exchange.readJsonBody(JobRequest.class);
    var _ = exchange.getLongParameter("wait_millis", 0, ApiRoutes.MAX_WAIT_MILLIS);
    long submitId = getSubmitId(exchange);
    if (getTimeoutMillis(exchange) == 0 && submitId != NO_SUBMIT_ID) {
      withdrawSubmit(submitId);
    }
    return request;
  }

  private static long getSubmitId(HttpCall exchange) {
    return exchange.getLongParameter("submit_id", NO_SUBMIT_ID, Long.MAX_VALUE);
  }

  private static long getTimeoutMillis(HttpCall exchange) {
    return exchange.getLongParameter(
        "planning_timeout_millis", Integer.MAX_VALUE, Integer.MAX_VALUE);
  }

  private CompletableFuture<JobStatus> startSubmit(
      HttpCall exchange, JobRequest request, AtomicLong requestNanos) {
    long submitId = getSubmitId(exchange);
    long timeoutMillis = getTimeoutMillis(exchange);
    Caller caller = exchange.getCaller();
    Long knownId = submitId == NO_SUBMIT_ID ? null : submitId;
    Runnable check =
        () -> {
          if (isWithdrawn(submitId)) {
            throw new LinealException(ErrorCode.CANCELLED, "The submit was withdrawn");
          }
          if (Duration.ofNanos(clock.readNanos() - requestNanos.get()).toMillis() > timeoutMillis) {
            throw new LinealException(
                ErrorCode.CANCELLED, "Planning exceeded planning_timeout_millis=" + timeoutMillis);
          }
        };
    return CompletableFuture.supplyAsync(
        () -> Cancellation.runWithCheck(check, () -> backend.submitJob(caller, request, knownId)),
        task -> Threads.startThread("submit", task));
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
