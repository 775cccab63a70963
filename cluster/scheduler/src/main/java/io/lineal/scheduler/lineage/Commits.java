package io.lineal.scheduler.lineage;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.StageInput;
import io.lineal.core.settings.RecoverySettings;
import io.lineal.core.table.CatalogChange;
import io.lineal.core.table.CatalogUpdate;
import io.lineal.core.table.TableCommit;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.api.Protection;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.effects.IdAllocator;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.CommitHold;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.jobs.TimelineKind;
import io.lineal.scheduler.replicas.ReplicaMap;
import io.lineal.scheduler.state.AttemptState;
import io.lineal.scheduler.state.RowTotals;
import io.lineal.scheduler.state.StageState;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Publishes a job's tables, one commit group after the other: verify, log the start, run the
 * transaction, log its commits.
 */
public final class Commits {
  private static final long RETRY_DELAY_MILLIS = 500;

  /** How long a job that was told to stop repeats a commit to one table, or a catalog update. */
  private static final long STOP_TIMEOUT_MILLIS = 60_000;

  private final SchedulerConfig config;
  private final Timers timers;
  private final IdAllocator ids;
  private final RunningJobs jobs;
  private final ReplicaMap replicas;
  private final JobLifecycle lifecycle;
  private final CommitQueue queue;

  public Commits(
      SchedulerConfig config,
      Timers timers,
      IdAllocator ids,
      RunningJobs jobs,
      ReplicaMap replicas,
      JobLifecycle lifecycle) {
    this.config = config;
    this.timers = timers;
    this.ids = ids;
    this.jobs = jobs;
    this.replicas = replicas;
    this.lifecycle = lifecycle;
    this.queue = lifecycle.commitQueue;
  }

  /** Takes the next step toward the job's end, if its state permits one. */
  void advanceCommit(JobRuntime job) {
    if (job.getCommitRequestId() != 0) {
      return;
    }
    String lostCommitError = job.state.findLostCommitError();
    if (lostCommitError != null) {
      lifecycle.failJob(job, ErrorCode.OUTCOME_UNKNOWN, lostCommitError);
      return;
    }
    LogRecord.IntentLogged intent = job.state.findUnresolvedIntent();
    if (intent != null) {
      if (isHeld(job)) {
        return;
      }
      job.setCommitRequestId(ids.allocateSequence());
      job.channel.issueCommand(
          new Command.PublishIntent(
              job.state.getSubmission(),
              job.getCommitRequestId(),
              Objects.requireNonNull(job.state.getStage(intent.stageId()).findTarget()),
              intent.intent()));
      return;
    }
    StageState nextTable = job.state.findNextTableStage();
    boolean staged = isGroupStaged(job);
    if (!staged) {
      // A job can roll back while it has some of its tables and waits for another.
      queue.unlockTables(job.getId());
    }
    LogRecord.StopRequested stop = job.state.findStopRequest();
    if (stop != null && job.mayHaveUnloggedCommits()) {
      runTransaction(job, Command.RunTransaction.Goal.STOP);
    } else if (stop != null && !(staged && nextTable == null)) {
      lifecycle.stopJob(job, stop.code(), stop.message());
    } else if (!staged && nextTable != null && !job.volumes.isConfirmed()) {
      job.setCommitRequestId(ids.allocateSequence());
      job.channel.issueCommand(
          new Command.CheckVolumes(job.state.getSubmission(), job.getCommitRequestId()));
    } else if (staged && !isHeld(job) && (job.state.isPublishing() || verifyConsistency(job))) {
      if (nextTable == null) {
        completeJob(job);
      } else if (job.state.isPublishing() || checkAdoptedLineage(job)) {
        startCommit(job);
      }
    }
  }

  /** A job that is told to stop only resolves what it has begun. */
  private static boolean isHeld(JobRuntime job) {
    return job.getHold() != CommitHold.NONE && job.state.findStopRequest() == null;
  }

  private void completeJob(JobRuntime job) {
    if (checkAdoptedLineage(job)) {
      updateCatalogAndComplete(job);
    }
  }

  /**
   * An adopted commit comes from other attempts than the outputs that this log has computed. Stops
   * the job, and returns false, if the two share a nondeterministic stage up to the current group.
   */
  private boolean checkAdoptedLineage(JobRuntime job) {
    BitSet adoptedLineage = new BitSet();
    BitSet computedLineage = new BitSet();
    int commitGroup = job.state.getCommitGroup();
    for (StageState stage : job.state.getStages()) {
      if (!stage.isShuffle() && stage.getPlan().commitGroup() <= commitGroup) {
        TableCommit commit = stage.findCommit();
        (commit != null && commit.adopted() ? adoptedLineage : computedLineage)
            .or(job.state.getGraph().getAncestors(stage.getId()));
      }
    }
    List<Integer> mixedStageIds =
        adoptedLineage.stream()
            .filter(id -> computedLineage.get(id) && !job.state.getStage(id).isDeterministic())
            .boxed()
            .toList();
    if (!mixedStageIds.isEmpty()) {
      lifecycle.stopJob(
          job,
          ErrorCode.CONSUMER_ALREADY_COMMITTED,
          "The job log was restored or copied after the job had published a table, so its outputs may derive from different attempts of the nondeterministic stages %s. Check its tables before you run it again."
              .formatted(mixedStageIds));
    }
    return mixedStageIds.isEmpty();
  }

  /** Returns whether the group's outputs are complete, and the stages that it shares are safe. */
  private boolean isGroupStaged(JobRuntime job) {
    if (job.state.isPublishing()) {
      return true;
    }
    int commitGroup = job.state.getCommitGroup();
    for (StageState stage : job.state.getStages()) {
      if (stage.getPlan().commitGroup() > commitGroup) {
        if (!areSharedInputsSafe(job, stage, commitGroup)) {
          return false;
        }
      } else if (!stage.isShuffle() && !stage.isSealed() && stage.findCommit() == null) {
        return false;
      }
    }
    return true;
  }

  /** After the commit has started, a shared stage cannot be rolled back, so it is copied before. */
  private boolean areSharedInputsSafe(JobRuntime job, StageState laterStage, int commitGroup) {
    for (StageInput input : laterStage.getPlan().inputs()) {
      StageRuntime run = job.findRun(input.stageId());
      if (run != null
          && run.isNeeded()
          && run.stage.getPlan().commitGroup() <= commitGroup
          && !(job.checkpointMode == RecoverySettings.CheckpointMode.NEVER
              ? replicas.isReadable(run)
              : run.attempt.isFullyCheckpointed())) {
        return false;
      }
    }
    return true;
  }

  /** Checks invariant 5 from the logged state alone, and fails the job if it does not hold. */
  private boolean verifyConsistency(JobRuntime job) {
    if (!config.isEnabled(Protection.COMMIT_VERIFICATION)) {
      return true;
    }
    for (StageRuntime run : job.getRuns()) {
      boolean consistent = !run.attempt.isSealed() || run.attempt.isCoveredExactlyOnce();
      for (StageAttempt input : run.attempt.getInputs()) {
        StageState producer = job.state.getStage(input.stageId());
        consistent &= producer.isSealed() && producer.getAttemptNumber() == input.attempt();
      }
      if (!consistent) {
        lifecycle.stopJob(
            job,
            ErrorCode.INTERNAL,
            "The output of %s is incomplete or was computed from a discarded attempt, so it is not published. Run the job again, and report this defect."
                .formatted(run.getId()));
        return false;
      }
      // Only a rollback keeps the counts of a nondeterministic stage repeatable.
      String mismatch =
          run.attempt.isSealed() && config.isEnabled(Protection.ROLLBACK)
              ? run.attempt.getRowTotals().findMismatch(id -> findSealedTotals(job, id))
              : null;
      if (mismatch != null) {
        lifecycle.stopJob(
            job,
            ErrorCode.ROW_COUNT_MISMATCH,
            "%s %s, so the output is not published. Run the job again, and report this defect unless an input file was replaced."
                .formatted(run.getId(), mismatch));
        return false;
      }
    }
    return true;
  }

  private static @Nullable RowTotals findSealedTotals(JobRuntime job, int stageId) {
    AttemptState attempt = job.state.getStage(stageId).findAttempt();
    return attempt != null && attempt.isSealed() ? attempt.getRowTotals() : null;
  }

  private void startCommit(JobRuntime job) {
    if (!queue.tryLockTables(job)) {
      return;
    }
    if (!job.state.isPublishing()) {
      job.startCommit();
    } else if (!job.isCommitStartPending()) {
      runTransaction(job, Command.RunTransaction.Goal.COMMIT);
    }
  }

  private void runTransaction(JobRuntime job, Command.RunTransaction.Goal goal) {
    job.setCommitRequestId(ids.allocateSequence());
    job.channel.issueCommand(TransactionCommands.createCommand(job, goal, timers.getNowMillis()));
  }

  /** The update is idempotent, so a new leader repeats it without any log record. */
  private void updateCatalogAndComplete(JobRuntime job) {
    if (job.state.getSubmission().plan().catalogUpdate() == null) {
      lifecycle.completeJob(job, List.of());
      return;
    }
    job.setCommitRequestId(ids.allocateSequence());
    job.channel.issueCommand(
        new Command.UpdateCatalog(
            job.state.getSubmission(), job.getCommitRequestId(), JobLifecycle.getCommits(job)));
  }

  public void handleCatalogProgress(Event.CatalogUpdateAdvanced event) {
    JobRuntime job = jobs.findJob(event.jobId());
    if (job != null) {
      job.progressTimeout.restartTimeout();
      job.clearInterruption();
    }
  }

  public void handleCatalogUpdate(Event.CatalogUpdateFinished event) {
    JobRuntime job = jobs.findJob(event.jobId());
    if (job == null || job.getCommitRequestId() != event.requestId()) {
      return;
    }
    ErrorCode code = event.code();
    if (code == null) {
      lifecycle.completeJob(job, event.resultFiles());
    } else if (code != ErrorCode.STORE_UNAVAILABLE) {
      lifecycle.failJob(job, code, event.message());
    } else if (recordInterruption(job)) {
      retryLater(event.jobId(), event.requestId(), event.message());
    } else {
      lifecycle.abandonCatalogUpdate(
          job,
          Objects.requireNonNull(job.state.findStopRequest()).message() + " " + event.message());
    }
  }

  public void handleVolumesChecked(Event.VolumesChecked event) {
    JobRuntime job = takeRequest(event.jobId(), event.requestId());
    if (job != null) {
      job.volumes.markConfirmed();
    }
  }

  public void handlePrepareFailure(Event.PrepareFailed event) {
    if (event.code().getCategory() == ErrorCode.Category.TRANSIENT
        && event.code() != ErrorCode.OUTCOME_UNKNOWN) {
      retryLater(event.jobId(), event.requestId(), event.message());
      return;
    }
    JobRuntime job = takeRequest(event.jobId(), event.requestId());
    if (job != null) {
      lifecycle.stopJob(job, event.code(), event.message());
    }
  }

  public void handleCommit(Event.TransactionCommitted event) {
    queue.markWaitersProgress(event.jobId());
    JobRuntime job = takeRequest(event.jobId(), event.requestId());
    if (job != null) {
      finishCommit(job, event.commits());
      job.markProgress();
    }
  }

  public void handleAbort(Event.TransactionAborted event) {
    JobRuntime job = takeRequest(event.jobId(), event.requestId());
    if (job != null) {
      finishCommit(job, List.of());
      if (job.state.findStopRequest() == null) {
        // A rerun would repeat the statements of earlier commit groups.
        boolean isRepeatable =
            event.code() == ErrorCode.COMMIT_CONFLICT && JobLifecycle.getCommits(job).isEmpty();
        lifecycle.stopJob(
            job,
            event.code(),
            event.message() + (isRepeatable ? " It is safe to run the job again." : ""));
      }
    }
  }

  public void handleUnfinished(Event.TransactionUnfinished event) {
    JobRuntime job = takeRequest(event.jobId(), event.requestId());
    if (job != null) {
      finishCommit(job, event.commits());
      LogRecord.StopRequested stop = job.state.findStopRequest();
      lifecycle.failJob(
          job,
          event.code(),
          (stop == null
                  ? event.message()
                  : "%s The job stopped with %s: %s"
                      .formatted(event.message(), stop.code(), stop.message()))
              + describeSkippedChanges(job));
    }
  }

  /** Another process can complete the job's transaction, but not its catalog changes. */
  private static String describeSkippedChanges(JobRuntime job) {
    CatalogUpdate update = job.state.getSubmission().plan().catalogUpdate();
    return update == null
        ? ""
        : JobLifecycle.formatList(
            "Changes that this job will not apply, even if its transaction completes",
            update.changes().stream().map(CatalogChange::describeChange).toList());
  }

  /** Repeats the transaction. The progress timeout stops the job, and only a stop is given up. */
  public void handleInterruption(Event.TransactionInterrupted event) {
    JobRuntime job = jobs.findJob(event.jobId());
    if (job == null || job.getCommitRequestId() != event.requestId()) {
      return;
    }
    long nowMillis = timers.getNowMillis();
    if (event.isBlocked() && job.state.isPublishing() && job.state.findCommitBlock() == null) {
      job.emitDecision(new LogRecord.CommitBlocked(job.getId(), nowMillis));
    }
    if (recordInterruption(job)) {
      retryLater(event.jobId(), event.requestId(), event.message());
    } else {
      handleUnfinished(
          Event.TransactionUnfinished.createUnknown(
              event.jobId(), event.requestId(), event.message()));
    }
  }

  /** Returns whether to repeat the interrupted step, which a stopped job does until a timeout. */
  private boolean recordInterruption(JobRuntime job) {
    long elapsedMillis = job.measureInterruptionMillis(timers.getNowMillis());
    return job.state.findStopRequest() == null || elapsedMillis < getStopTimeoutMillis(job);
  }

  /** A short setting must not end a job between two commits during a brief outage. */
  private static long getStopTimeoutMillis(JobRuntime job) {
    long timeoutMillis = job.state.getProgressTimeoutSeconds() * 1000L;
    return job.state.isPublishingSeveralTables()
        ? Math.max(
            timeoutMillis, Settings.DEFAULT.getValue(RecoverySettings.PROGRESS_TIMEOUT) * 1000L)
        : Math.min(timeoutMillis, STOP_TIMEOUT_MILLIS);
  }

  private void finishCommit(JobRuntime job, List<TableCommit> commits) {
    List<StageState> stages = job.state.listPendingTableStages();
    job.clearInterruption();
    job.finishCommit(commits);
    for (StageState stage : stages) {
      TableCommit commit = stage.findCommit();
      if (commit != null) {
        job.addTimelineEvent(
            TimelineKind.COMMIT,
            stage.getId(),
            "Published snapshot %s of table %s with %s %s."
                .formatted(
                    commit.snapshotId(),
                    commit.tableName(),
                    commit.rowCount(),
                    commit.rowCount() == 1 ? "row" : "rows"));
      }
    }
  }

  /** Repeats the prepare or publish step after a delay. */
  private void retryLater(String jobId, long requestId, String message) {
    JobRuntime job = takeRequest(jobId, requestId);
    if (job != null) {
      job.volumes.allowRecheck();
      job.setLastError("the commit failed: " + message);
      job.markLateWritesPossible();
      // An id that no command carries blocks the next step until the timer takes it.
      long timerId = ids.allocateSequence();
      job.setCommitRequestId(timerId);
      timers.scheduleAction(RETRY_DELAY_MILLIS, () -> takeRequest(jobId, timerId));
    }
  }

  /** Ends the job's request in flight. Returns null if {@code requestId} is not that request. */
  private @Nullable JobRuntime takeRequest(String jobId, long requestId) {
    JobRuntime job = jobs.findJob(jobId);
    if (job == null || job.getCommitRequestId() != requestId) {
      return null;
    }
    queue.unlockTables(jobId);
    job.setCommitRequestId(0);
    job.markChanged();
    return job;
  }
}
