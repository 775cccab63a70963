package io.lineal.coordinator.log;

import io.lineal.client.JobRequest;
import io.lineal.client.SubmissionKeys;
import io.lineal.coordinator.common.Threads;
import io.lineal.coordinator.history.JobAttachment;
import io.lineal.coordinator.planning.JobPlanner;
import io.lineal.coordinator.term.JobLogger;
import io.lineal.coordinator.term.LeaderContext;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableTarget;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.table.planning.LoadedVersions;
import io.lineal.table.planning.PinnedVersions;
import io.lineal.table.write.ConsistencyRecord;
import io.lineal.table.write.JobSnapshots;
import io.lineal.transaction.Marker;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans the pending jobs of an earlier release again; see journal/log-upgrade.md. */
public final class JobUpgrade {
  /** No worker has registered before a takeover. */
  private static final int SLOT_COUNT = 64;

  /** A catalog or a mount that hangs must not keep the cluster without a leader. */
  private static final Duration PLANNING_TIMEOUT = Duration.ofMinutes(2);

  private final LeaderContext context;
  private final @Nullable JobPlanner planner;
  private final Map<String, OutdatedJob> jobsById = new LinkedHashMap<>();

  /** Without a {@code planner}, the jobs only resolve their begun commits and end. */
  public JobUpgrade(LeaderContext context, @Nullable JobPlanner planner) {
    this.context = context;
    this.planner = planner;
  }

  public void addJob(OutdatedJob job) {
    jobsById.put(job.getOutline().jobId(), job);
  }

  /** A job that has begun a commit, was stopped or has a new plan does not start again. */
  public void observeRecord(LogRecord record) {
    if (!(record instanceof LogRecord.TimelineExtended)) {
      jobsById.remove(record.jobId());
    }
  }

  public void clearJobs() {
    jobsById.clear();
  }

  /**
   * Returns the records that restart jobs under their own ids and submission keys. A job that is
   * not restarted fails, which frees its key, so one that may have a commit gets OUTCOME_UNKNOWN.
   */
  public List<LogRecord> planJobs() {
    if (jobsById.isEmpty()) {
      return List.of();
    }
    Map<String, LogRecord> recordsByJobId = new ConcurrentHashMap<>();
    jobsById.keySet().forEach(jobId -> recordsByJobId.put(jobId, describeUnknownOutcome(jobId)));
    List<OutdatedJob> jobs = List.copyOf(jobsById.values());
    ExecutorService executor = Threads.createBoundedExecutor("upgrade", 4);
    try {
      List<Future<Object>> results =
          executor.invokeAll(
              jobs.stream()
                  .map(job -> Executors.callable(() -> upgradeJob(job, recordsByJobId)))
                  .toList(),
              PLANNING_TIMEOUT.toMillis(),
              TimeUnit.MILLISECONDS);
      for (int index = 0; index < jobs.size(); index++) {
        try {
          results.get(index).get();
        } catch (ExecutionException | CancellationException e) {
          JobLogger.logFailure(
              jobs.get(index).getOutline().jobId(),
              "upgrade",
              new LinealException(
                  ErrorCode.STORE_UNSUPPORTED,
                  Objects.requireNonNullElse(e.getCause(), e).toString(),
                  e));
        }
      }
      return jobsById.keySet().stream()
          .flatMap(jobId -> Stream.ofNullable(recordsByJobId.get(jobId)))
          .toList();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new LinealException(ErrorCode.CANCELLED, "The takeover was interrupted", e);
    } finally {
      executor.shutdownNow();
    }
  }

  private static LogRecord describeUnknownOutcome(String jobId) {
    return new LogRecord.PlanDiscarded(
        jobId,
        ErrorCode.OUTCOME_UNKNOWN,
        "An earlier release has run the job, and its tables may have a commit that its restored log lacks. Its files are kept. Check `lineal table history` before you run it again with a new key.");
  }

  /** A restored log can lack a commit. Each release wrote the record before it sent one. */
  private void upgradeJob(OutdatedJob job, Map<String, LogRecord> recordsByJobId) {
    JobSubmission outline =
        ((LogRecord.JobSubmitted)
                new MovedState(context.layout().rootUri()).relocateRecord(job.records().getFirst()))
            .submission();
    String jobId = outline.jobId();
    List<TableTarget> preparedTargets =
        OutdatedJob.listTargets(outline.plan()).stream()
            .filter(target -> hasConsistencyRecord(target, jobId))
            .toList();
    if (preparedTargets.stream()
        .noneMatch(target -> JobSnapshots.mayHaveCommit(context.store(), jobId, target))) {
      recordsByJobId.remove(jobId);
    }
    if (!preparedTargets.isEmpty()) {
      throw new IllegalStateException(
          "The job has prepared a commit to " + preparedTargets.getFirst().name());
    }
    if (planner != null) {
      recordsByJobId.put(jobId, planJob(planner, job, outline));
    }
  }

  private LogRecord planJob(JobPlanner jobPlanner, OutdatedJob job, JobSubmission outline) {
    String jobId = outline.jobId();
    JobRequest request =
        job.findRequest()
            .orElseThrow(
                () ->
                    new IllegalStateException(
                        "The log lacks the job's parameters, table options or unused tables"));
    new OriginalState(context.store(), context.layout().rootUri(), context.clock())
        .checkInactive(outline.attachment(), outline.rootUri());
    if (SubmissionKeys.isSessionKey(outline.submissionKey())) {
      throw new IllegalStateException("The log lacks the temporary views of the job's session");
    }
    JobPlan plan;
    LoadedVersions preset = LoadedVersions.NONE;
    while (true) {
      AtomicReference<PinnedVersions> pinned = new AtomicReference<>();
      plan =
          jobPlanner.planJob(
              request,
              JobPlanner.NO_SESSION,
              job.jarUris(),
              SLOT_COUNT,
              Instant.EPOCH.plus(job.submitTimeMicros(), ChronoUnit.MICROS),
              preset,
              pinned::set);
      PinnedVersions versions = Objects.requireNonNull(pinned.get());
      checkNoTransaction(versions.markers());
      if (versions.loadedVersions().isConsistent(preset)) {
        break;
      }
      preset = versions.loadedVersions().loadConsistentVersions();
    }
    if (!listDirectories(plan, jobId).containsAll(listDirectories(outline.plan(), jobId))) {
      throw new IllegalStateException(
          "The job's tables have other locations now, so cleanup would miss its earlier files");
    }
    plan = jobPlanner.pinVolumes(request, plan);
    JobAttachment attachment =
        JobAttachment.describePlan(
            JobAttachment.digestRequest(request), plan, context.layout().rootUri());
    return new LogRecord.JobSubmitted(
        jobId,
        new JobSubmission(
            jobId,
            outline.submissionKey(),
            plan,
            outline.rootUri(),
            outline.submitTimeMillis(),
            attachment.encodeText(),
            outline.metadata()));
  }

  private boolean hasConsistencyRecord(TableTarget target, String jobId) {
    return streamDirectories(target, jobId)
        .flatMap(uri -> context.store().listObjects(uri).stream())
        .anyMatch(object -> ConsistencyRecord.isRecordUri(object.uri()));
  }

  private static void checkNoTransaction(List<Marker> markers) {
    if (markers.stream().anyMatch(marker -> marker.state() != Marker.State.PUBLISHED)) {
      throw new IllegalStateException("One of the job's tables is in another transaction");
    }
  }

  private static List<String> listDirectories(JobPlan plan, String jobId) {
    return OutdatedJob.listTargets(plan).stream()
        .flatMap(target -> streamDirectories(target, jobId))
        .toList();
  }

  private static Stream<String> streamDirectories(TableTarget target, String jobId) {
    return Stream.of(
        JobLayout.getDataDirectory(target, jobId), JobLayout.getMetadataDirectory(target, jobId));
  }
}
