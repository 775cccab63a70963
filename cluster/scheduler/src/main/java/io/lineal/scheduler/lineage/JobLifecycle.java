package io.lineal.scheduler.lineage;

import io.lineal.client.ErrorPosition;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.Pool;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.file.DataFile;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.settings.RecoverySettings;
import io.lineal.core.table.CatalogUpdate;
import io.lineal.core.table.TableCommit;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.EndedJob;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.api.Protection;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.effects.IdAllocator;
import io.lineal.scheduler.effects.Outbox;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.CommitHold;
import io.lineal.scheduler.jobs.FailureSites;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.jobs.TimelineKind;
import io.lineal.scheduler.progress.ProgressFactory;
import io.lineal.scheduler.replicas.CheckpointScopes;
import io.lineal.scheduler.replicas.ReplicaMap;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.scheduler.state.JobTable;
import io.lineal.scheduler.state.StageState;
import io.lineal.scheduler.status.JobStatusFactory;
import io.lineal.scheduler.workers.WorkerPool;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Admits, resumes, cancels, fails and ends jobs. */
public final class JobLifecycle {
  /** The time for workers to register their running batches, before tasks are assigned again. */
  private static final long ADOPTION_DELAY_MILLIS = 300;

  private final SchedulerConfig config;
  private final JobTable jobTable;
  private final Outbox outbox;
  private final Timers timers;
  private final IdAllocator ids;
  private final WorkerPool workers;
  private final RunningJobs jobs;
  private final ReplicaMap replicas;
  private final CheckpointScopes scopes;
  private final Cleanup cleanup;
  private final JobRetention retention;
  final CommitQueue commitQueue;
  private final ProgressFactory progressFactory;

  /** The last running status of each job whose end is not durable yet. */
  private final Map<String, JobStatus> endingStatuses = new HashMap<>();

  public JobLifecycle(
      SchedulerConfig config,
      JobTable jobTable,
      Outbox outbox,
      Timers timers,
      IdAllocator ids,
      WorkerPool workers,
      RunningJobs jobs,
      ReplicaMap replicas,
      CheckpointScopes scopes,
      Cleanup cleanup,
      JobRetention retention) {
    this.config = config;
    this.jobTable = jobTable;
    this.outbox = outbox;
    this.timers = timers;
    this.ids = ids;
    this.workers = workers;
    this.jobs = jobs;
    this.replicas = replicas;
    this.scopes = scopes;
    this.cleanup = cleanup;
    this.retention = retention;
    commitQueue = new CommitQueue(timers);
    progressFactory = new ProgressFactory(workers, commitQueue::findBlockingJobId);
  }

  public void submitJob(Event.SubmitJob event) {
    JobSubmission submission = event.submission();
    String key = submission.submissionKey();
    String existingId = key == null ? null : jobTable.findJobIdByKey(key);
    String jobId = existingId == null ? submission.jobId() : existingId;
    if (!jobTable.containsJob(jobId)) {
      outbox.emitRecord(new LogRecord.JobSubmitted(jobId, submission));
      jobs.addJob(Objects.requireNonNull(jobTable.findRunningJob(jobId)));
    }
    outbox.getSharedChannel().issueCommand(new Command.Reply(event.requestId(), jobId));
  }

  /** Continues a job of an earlier leader. */
  public void resumeJob(DurableJob state, boolean isHeld) {
    JobRuntime job = jobs.addJob(state);
    job.markResumed();
    if (isHeld) {
      job.setHold(CommitHold.CHECKING);
    }
    scopes.recallLosses(state);
    for (StageState stage : state.getStages()) {
      if (stage.findAttempt() != null) {
        replicas.addStage(jobs.addRun(job, stage));
      }
    }

    job.addTimelineEvent(
        TimelineKind.FAILOVER, null, "The leader of epoch " + ids.getEpoch() + " took over.");
    timers.scheduleAction(ADOPTION_DELAY_MILLIS, job::endAdoptionWait);
    long deadlineMillis = timers.getNowMillis() + config.registrationTimeoutMillis();
    timers.scheduleAction(
        config.registrationTimeoutMillis(),
        () -> {
          // No worker can register while the leader is paused.
          if (timers.getNowMillis() - deadlineMillis > config.reactionMillis()) {
            timers.scheduleAction(
                config.registrationTimeoutMillis(), () -> endRegistrationWait(job));
          } else {
            endRegistrationWait(job);
          }
        });
  }

  /**
   * A large cluster may take longer than the timeout, so the wait lasts while holders keep coming.
   */
  private void endRegistrationWait(JobRuntime job) {
    long remainingMillis =
        job.getLastAdoptionMillis() + config.reconnectTimeoutMillis() - timers.getNowMillis();
    if (remainingMillis > 0) {
      timers.scheduleAction(remainingMillis, () -> endRegistrationWait(job));
    } else {
      job.endRegistrationWait();
    }
  }

  public void suspendJob(Event.JobSuspended event) {
    JobRuntime job = jobs.findJob(event.jobId());
    if (job != null && job.getHold() == CommitHold.CHECKING) {
      job.setHold(CommitHold.SUSPENDED);
      job.addTimelineEvent(TimelineKind.MISMATCH, null, event.message());
    }
  }

  public void releaseJob(Event.JobReleased event) {
    JobRuntime job = jobs.findJob(event.jobId());
    if (job == null) {
      return;
    }
    String error = event.error();
    if (error == null) {
      job.setHold(CommitHold.NONE);
    } else if (job.state.isUpdatingCatalog()) {
      failJob(job, ErrorCode.COMMIT_CONFLICT, error);
    } else {
      stopJob(job, ErrorCode.COMMIT_CONFLICT, error);
    }
  }

  public void cancelJob(Event.CancelJob event) {
    JobRuntime job = jobs.findJob(event.jobId());
    if (job != null) {
      stopJob(job, ErrorCode.CANCELLED, "The job was cancelled.");
    }
    String jobId = jobTable.containsJob(event.jobId()) ? event.jobId() : null;
    outbox.getSharedChannel().issueCommand(new Command.Reply(event.requestId(), jobId));
  }

  /**
   * Fails a job that has outlasted its pool's timeout. A commit that has begun is finished first,
   * because stopping it would save no slot, and could leave its outcome unknown.
   */
  public boolean tryStopOverdueJob(JobRuntime job) {
    JobSubmission submission = job.state.getSubmission();
    Pool pool = submission.metadata().pool();
    Double timeoutSeconds = pool.timeoutSeconds();
    if (timeoutSeconds == null
        || JobStatusFactory.getElapsedSeconds(job.state, timers.getNowMillis()) <= timeoutSeconds
        || job.state.isPublishing()
        || job.state.isUpdatingCatalog()
        || job.state.findStopRequest() != null) {
      return false;
    }
    stopJob(
        job,
        ErrorCode.TIME_LIMIT_EXCEEDED,
        "The job has run for longer than the timeout of pool '%s', which is %s s. Read less data, or use another pool."
            .formatted(
                pool.name(),
                BigDecimal.valueOf(timeoutSeconds).stripTrailingZeros().toPlainString()));
    return true;
  }

  /** Fails a job that has only waited or repeated work for its timeout (F12). */
  public void checkProgress(JobRuntime job, boolean waitsForSlot) {
    job.progressTimeout.recordReview(
        waitsForSlot
            || job.getHold() == CommitHold.SUSPENDED
            || job.isAwaitingRevision()
            || commitQueue.isWaitingForOtherTable(job));
    if (job.progressTimeout.hasExpired()) {
      stopJob(
          job,
          ErrorCode.NO_PROGRESS,
          "No new task advanced within %s=%d%s in stages %s: %s"
              .formatted(
                  RecoverySettings.PROGRESS_TIMEOUT.name(),
                  job.state.getProgressTimeoutSeconds(),
                  job.progressTimeout.includesEarlierTerms()
                      ? ", counted over several leaders,"
                      : "",
                  job.getRuns().stream()
                      .filter(run -> run.isActive())
                      .map(run -> run.stage.getId())
                      .toList(),
                  describeStall(job)));
    }
  }

  /** Fails the largest job before the state of the running jobs exhausts the heap. */
  public void checkStateSize() {
    LogRecord.PlanDiscarded oversized = jobTable.findOversizedJob(config.maxJobStateBytes());
    if (oversized != null) {
      stopJob(
          Objects.requireNonNull(jobs.findJob(oversized.jobId())),
          oversized.code(),
          oversized.message());
    }
  }

  private String describeStall(JobRuntime job) {
    if (job.getHold() == CommitHold.CHECKING) {
      return "the leader cannot read the counter of the job's warehouse. Check that it can reach the warehouse.";
    }
    if (workers.getConnectedWorkerCount() == 0) {
      return "no worker is registered. Start workers, and check that they can reach the coordinator.";
    }
    if (workers.getWorkers().stream().noneMatch(job::fitsWorker)) {
      return "no worker has room for the job's plan. Start workers with a larger heap.";
    }
    List<Integer> repairedStageIds = job.progressTimeout.listRepairedStageIds();
    if (!repairedStageIds.isEmpty()) {
      return "the job only recomputed lost or damaged output of stages "
          + repairedStageIds
          + (job.findLastError() == null
              ? ""
              : ", and the last error was that " + job.findLastError())
          + ". Replace the workers that the timeline names, or use checkpoint=always.";
    }
    return job.findLastError() != null
        ? "the last error was that "
            + job.findLastError()
            + ". Remove that cause, and run the job again."
        : "a task is blocked, or workers are lost before their batches end. Raise the timeout or shuffle.partitions.";
  }

  /** Ends a job with an error, as soon as its commits are known (F30). */
  public void stopJob(JobRuntime job, ErrorCode code, String message) {
    String lostCommitError = job.state.findLostCommitError();
    if (lostCommitError != null) {
      failJob(job, ErrorCode.OUTCOME_UNKNOWN, lostCommitError);
      return;
    }
    if (job.state.isUpdatingCatalog()) {
      if (code == ErrorCode.CANCELLED && job.getHold() != CommitHold.SUSPENDED) {
        requestStop(job, code, message);
      } else {
        abandonCatalogUpdate(job, message);
      }
      return;
    }
    if (job.mayHaveUnloggedCommits() && config.isEnabled(Protection.COMMIT_RESOLUTION)) {
      requestStop(job, code, message);
      return;
    }
    if (job.isCommitStartPending()) {
      job.finishCommit(List.of());
    }
    failJob(job, code, message);
  }

  void abandonCatalogUpdate(JobRuntime job, String cause) {
    failJob(
        job,
        ErrorCode.OUTCOME_UNKNOWN,
        "It is unknown which of the job's changes to views, namespaces and table names are applied. "
            + cause);
  }

  private static void requestStop(JobRuntime job, ErrorCode code, String message) {
    if (job.state.findStopRequest() == null) {
      // The step in flight may hang, so the stop does not wait for it.
      job.setCommitRequestId(0);
      job.markLateWritesPossible();
      job.emitDecision(new LogRecord.StopRequested(job.getId(), code, message));
    }
  }

  /** Ends a job at once. Cleanup keeps the files of an unfinished transaction. */
  void failJob(JobRuntime job, ErrorCode code, String message) {
    FailureSites.LocatedError error =
        job.failureSites.locateError(code, message + describeCommits(job));
    job.markLateWritesPossible();
    endJob(
        job,
        code == ErrorCode.CANCELLED ? JobState.CANCELLED : JobState.FAILED,
        code,
        error.message(),
        error.position(),
        List.of());
  }

  /** The commit of an export only stages its files, which the catalog update then publishes. */
  private static String describeCommits(JobRuntime job) {
    CatalogUpdate update = job.state.getSubmission().plan().catalogUpdate();
    List<String> tables = new ArrayList<>();
    List<String> exports = new ArrayList<>();
    for (TableCommit commit : getCommits(job)) {
      if (update != null && update.exportUris().contains(commit.tableName())) {
        exports.add(commit.tableName());
      } else {
        tables.add(commit.tableName() + " (snapshot " + commit.snapshotId() + ")");
      }
    }
    return formatList("Tables already published", tables)
        + formatList("Exports that may be unpublished or incomplete", exports);
  }

  static String formatList(String label, List<String> items) {
    return items.isEmpty() ? "" : " " + label + ": " + String.join(", ", items) + ".";
  }

  /** A procedure's stage has no rows; {@code procedureFiles} have its result. */
  void completeJob(JobRuntime job, List<DataFile> procedureFiles) {
    List<DataFile> resultFiles =
        job.state.getStages().stream()
            .filter(stage -> stage.getPlan().output() instanceof StageOutput.Result)
            .flatMap(stage -> stage.getAttempt().getFiles().resultFiles().stream())
            .toList();
    endJob(
        job,
        JobState.SUCCEEDED,
        null,
        null,
        null,
        procedureFiles.isEmpty() ? resultFiles : procedureFiles);
  }

  private void endJob(
      JobRuntime job,
      JobState state,
      @Nullable ErrorCode code,
      @Nullable String message,
      @Nullable ErrorPosition position,
      List<DataFile> resultFiles) {
    job.getRuns().forEach(job.counters::addRunningTime);
    job.getRuns().forEach(this::discardRun);
    long nowMillis = timers.getNowMillis();
    JobStatusFactory statusFactory = job.createStatusFactory();
    JobSubmission submission = job.state.getSubmission();

    EndedJob ended =
        new EndedJob(
            statusFactory.createFinalStatus(state, code, message, position, nowMillis),
            nowMillis,
            submission.rootUri(),
            submission.attachment(),
            resultFiles,
            job.state.getStages().stream()
                // Cleanup must not judge the files of a commit that it does not know.
                .filter(_ -> job.state.findLostCommitError() == null)
                .map(StageState::findTarget)
                .filter(Objects::nonNull)
                .toList(),
            getCommits(job),
            job.state.hasIntents()
                ? List.of()
                : List.copyOf(job.state.getSubmission().listTransactionUris().values()));
    LogRecord.JobEnded record =
        new LogRecord.JobEnded(job.getId(), ended, job.areLateWritesPossible());
    endingStatuses.put(
        job.getId(),
        statusFactory.createRunningStatus(
            progressFactory.createProgress(job, nowMillis), nowMillis));
    jobs.removeJob(job);
    commitQueue.unlockTables(job.getId());
    job.emitDecision(record);
    job.channel.runWhenDurable(() -> endingStatuses.remove(job.getId()));
    retention.retainJob(ended);
    job.channel.multicastMessage(job.workers, new CoordinatorMessage.EndJob(job.getId()));
    cleanup.startCleanup(record, record.lateWritesPossible());
  }

  static List<TableCommit> getCommits(JobRuntime job) {
    return job.state.getStages().stream()
        .map(StageState::findCommit)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns the status to show of a job that has not ended durably, or null. */
  public @Nullable JobStatus findRunningStatus(String jobId, long nowMillis) {
    JobRuntime job = jobs.findJob(jobId);
    return job == null
        ? endingStatuses.get(jobId)
        : job.createStatusFactory()
            .createRunningStatus(progressFactory.createProgress(job, nowMillis), nowMillis);
  }

  public boolean isEnding(String jobId) {
    return endingStatuses.containsKey(jobId);
  }

  /** Releases an attempt's share of all workers' state, at a rollback or at the job's end. */
  void discardRun(StageRuntime run) {
    run.claims.abandonClaims();
    run.setNeeds(false, false);
    replicas.removeStage(run);
  }
}
