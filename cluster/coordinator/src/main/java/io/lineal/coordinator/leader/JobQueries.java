package io.lineal.coordinator.leader;

import io.lineal.client.JobStatus;
import io.lineal.coordinator.common.Futures;
import io.lineal.coordinator.history.JobHistory;
import io.lineal.coordinator.history.JobRecord;
import io.lineal.coordinator.history.Redaction;
import io.lineal.coordinator.term.EventLoop;
import io.lineal.coordinator.term.LeaderTerm;
import io.lineal.scheduler.Scheduler;
import io.lineal.scheduler.api.EndedJob;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the jobs of one term from the scheduler, and older ones from history. Public methods are
 * thread-safe, and fail with NOT_LEADER once the term has ended.
 */
public final class JobQueries {
  private final LeaderTerm term;
  private final EventLoop events;
  private final JobHistory history;

  /** Only the event thread uses it. */
  private final Map<String, CompletableFuture<Boolean>> jobEnds = new HashMap<>();

  JobQueries(LeaderTerm term, EventLoop events, JobHistory history) {
    this.term = term;
    this.events = events;
    this.history = history;
  }

  /** Returns whether the job ended within {@code timeout}, or is unknown. */
  public boolean awaitJobEnd(String jobId, Duration timeout) {
    CompletableFuture<Boolean> end =
        runQuery(
            (state, _) ->
                state.findAttachment(jobId) == null || state.findEndedJob(jobId) != null
                    ? CompletableFuture.completedFuture(true)
                    : jobEnds.computeIfAbsent(jobId, _ -> term.createFuture()));
    return Futures.awaitCompletion(end, timeout);
  }

  /** Returns null if neither this leader nor history has the job. */
  public @Nullable JobRecord findJob(String jobId) {
    Optional<JobRecord> live = runQuery((state, nowMillis) -> readJob(state, jobId, nowMillis));
    if (live.isPresent() && live.get().isOutcomeUndecodable()) {
      return Objects.requireNonNullElse(history.findPersistedJob(jobId), live.get());
    }
    // The scheduler needs no store, so an outage cannot hide a recent outcome.
    return live.isPresent() ? Redaction.redactIfRequested(live.get()) : history.findJob(jobId);
  }

  public @Nullable JobRecord findJobByKey(String submissionKey) {
    Optional<String> jobId =
        runQuery((state, _) -> Optional.ofNullable(state.findJobIdByKey(submissionKey)));
    return jobId.isPresent() ? findJob(jobId.get()) : history.findJobByPersistedKey(submissionKey);
  }

  /** Returns the ended jobs with this key that the log has not archived. */
  public List<JobRecord> listEndedJobs(String submissionKey) {
    return runQuery((state, _) -> state.listEndedJobIds(submissionKey)).stream()
        .flatMap(jobId -> Stream.ofNullable(findJob(jobId)))
        .toList();
  }

  public List<JobStatus> listRunningJobs() {
    return runQuery(
            (state, nowMillis) ->
                streamRunningJobIds(state)
                    .map(jobId -> Objects.requireNonNull(state.findJobStatus(jobId, nowMillis)))
                    .toList())
        .stream()
        .map(Redaction::redactIfRequested)
        .toList();
  }

  /** Runs on the event thread, and ends the waits for the job. */
  void addEndedJob(EndedJob job) {
    history.addJob(Redaction.redactIfRequested(createRecord(job)));
    CompletableFuture<Boolean> end = jobEnds.remove(job.status().jobId());
    if (end != null) {
      end.complete(true);
    }
  }

  <T> T runQuery(EventLoop.Query<T> query) {
    CompletableFuture<T> result = term.createFuture();
    events.postQuery(query, result);
    return Futures.awaitResult(result);
  }

  static JobRecord createRecord(EndedJob job) {
    return new JobRecord(job.status(), job.attachment(), job.resultFiles(), job.transactionUris());
  }

  static Stream<String> streamRunningJobIds(Scheduler state) {
    return state.getJobIds().stream().filter(jobId -> state.findEndedJob(jobId) == null);
  }

  private Optional<JobRecord> readJob(Scheduler state, String jobId, long nowMillis) {
    JobStatus status = state.findJobStatus(jobId, nowMillis);
    if (status == null) {
      return Optional.empty();
    }
    EndedJob ended = state.findEndedJob(jobId);
    return Optional.of(
        ended != null
            ? createRecord(ended)
            : new JobRecord(
                status, Objects.requireNonNull(state.findAttachment(jobId)), List.of()));
  }
}
