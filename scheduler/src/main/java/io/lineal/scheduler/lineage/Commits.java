package io.lineal.scheduler.lineage;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.plan.StageInput;
import io.lineal.core.settings.RecoverySettings;
import io.lineal.core.table.TableCommit;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.api.Protection;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.effects.IdAllocator;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.JobRun;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRun;
import io.lineal.scheduler.jobs.TimelineKind;
import io.lineal.scheduler.replicas.ReplicaMap;
import io.lineal.scheduler.state.StageState;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Publishes a job's tables, one commit group after the other: verify, prepare, log the intent,
 * publish, log the outcome.
 */
public final class Commits {
  private static final long RETRY_DELAY_MILLIS = 500;

  /** How long a job that was told to stop waits for the outcome of a group's only intent. */
  private static final long STOP_TIMEOUT_MILLIS = 60_000;

  private final SchedulerConfig config;
  private final Timers timers;
  private final IdAllocator ids;
  private final RunningJobs jobs;
  private final ReplicaMap replicas;
  private final JobLifecycle lifecycle;
  private final CommitQueue queue;

  /** When this leader first failed to decide each unresolved intent. */
  private final Map<String, Long> undecidedSinceMillisByJob = new HashMap<>();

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
  void advanceCommit(JobRun job) {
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
      job.setCommitRequestId(ids.allocateSequence());
      job.channel.issueCommand(
          new Command.PublishCommit(
              job.state.getSubmission(), job.getCommitRequestId(), intent.intent()));
      return;
    }
    StageState nextTable = job.state.findNextTableStage();
    boolean staged = isGroupStaged(job);
    if (!staged) {
      // A job can roll back while it has some of its tables and waits for another.
      queue.unlockTables(job.getId());
    }
    LogRecord.StopRequested stop = job.state.findStopRequest();
    if (stop != null && nextTable != null && job.needsCommitSearch()) {
      job.setCommitRequestId(ids.allocateSequence());
      job.channel.issueCommand(
          new Command.FindCommit(
              job.state.getSubmission(),
              job.getCommitRequestId(),
              Objects.requireNonNull(nextTable.findTarget()),
              JobLifecycle.getCommits(job)));
    } else if (stop != null && !(staged && nextTable == null) && !isStopDeferred(job, stop)) {
      lifecycle.stopJob(job, stop.code(), stop.message());
    } else if (!staged && nextTable != null && !job.isMountConfirmed()) {
      job.setCommitRequestId(ids.allocateSequence());
      job.channel.issueCommand(
          new Command.WriteMountProbes(
              job.state.getSubmission(), job.getCommitRequestId(), job.areMountProbesWritten()));
    } else if (staged && verifyConsistency(job)) {
      if (nextTable == null) {
        completeJob(job);
      } else if (queue.tryLockTables(job)) {
        prepareCommit(job);
      }
    }
  }

  /** A cancellation waits for the rest of the group, whose rerun could lose rows. */
  private static boolean isStopDeferred(JobRun job, LogRecord.StopRequested stop) {
    return stop.code() == ErrorCode.CANCELLED && job.state.isBetweenCommits();
  }

  /** An adopted commit comes from other attempts than the outputs that this log has computed. */
  private void completeJob(JobRun job) {
    BitSet adoptedLineage = new BitSet();
    BitSet computedLineage = new BitSet();
    for (StageState stage : job.state.getStages()) {
      if (!stage.isShuffle()) {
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
    if (mixedStageIds.isEmpty()) {
      updateCatalogAndComplete(job);
    } else {
      lifecycle.failJob(
          job,
          ErrorCode.CONSUMER_ALREADY_COMMITTED,
          "The job log was restored or copied after the job had published a table, so its outputs may derive from different attempts of the nondeterministic stages %s. Check its tables before you run it again."
              .formatted(mixedStageIds));
    }
  }

  /** Returns whether the group's outputs are complete, and the stages that it shares are safe. */
  private boolean isGroupStaged(JobRun job) {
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

  /** After the intent a shared stage cannot be rolled back, so it is copied before. */
  private boolean areSharedInputsSafe(JobRun job, StageState laterStage, int commitGroup) {
    for (StageInput input : laterStage.getPlan().inputs()) {
      StageRun run = job.findRun(input.stageId());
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
  private boolean verifyConsistency(JobRun job) {
    if (!config.isEnabled(Protection.COMMIT_VERIFICATION)) {
      return true;
    }
    for (StageRun run : job.getRuns()) {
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
    }
    return true;
  }

  private void prepareCommit(JobRun job) {
    job.setCommitRequestId(ids.allocateSequence());
    List<StageState> stages = job.state.listPendingTableStages();
    List<Command.PrepareCommit> laterCommits =
        job.state.isPublishing()
            ? List.of()
            : stages.stream()
                .skip(1)
                .map(later -> createPreparation(job, later, List.of()))
                .toList();
    job.channel.issueCommand(createPreparation(job, stages.getFirst(), laterCommits));
  }

  private static Command.PrepareCommit createPreparation(
      JobRun job, StageState stage, List<Command.PrepareCommit> laterCommits) {
    BitSet lineage = (BitSet) job.state.getGraph().getAncestors(stage.getId()).clone();
    lineage.set(stage.getId());
    Map<Integer, Long> stageAttemptIds = new TreeMap<>();
    for (StageRun run : job.getRuns()) {
      if (lineage.get(run.stage.getId()) && !run.stage.isDeterministic()) {
        stageAttemptIds.put(run.stage.getId(), job.state.getStageAttemptId(run.getId()));
      }
    }
    return new Command.PrepareCommit(
        job.state.getSubmission(),
        job.getCommitRequestId(),
        stage.getId(),
        Objects.requireNonNull(stage.findTarget()),
        stage.getAttempt().getFiles(),
        stageAttemptIds,
        JobLifecycle.getCommits(job),
        laterCommits);
  }

  /** The update is idempotent, so a new leader repeats it without any log record. */
  private void updateCatalogAndComplete(JobRun job) {
    if (job.state.getSubmission().plan().catalogUpdate() == null) {
      lifecycle.completeJob(job);
      return;
    }
    job.setCommitRequestId(ids.allocateSequence());
    job.channel.issueCommand(
        new Command.UpdateCatalog(
            job.state.getSubmission(), job.getCommitRequestId(), JobLifecycle.getCommits(job)));
  }

  public void handleCatalogUpdate(Event.CatalogUpdateFinished event) {
    JobRun job = jobs.findJob(event.jobId());
    if (job == null || job.getCommitRequestId() != event.requestId()) {
      return;
    }
    ErrorCode code = event.code();
    LogRecord.StopRequested stop = job.state.findStopRequest();
    if (code == null) {
      lifecycle.completeJob(job);
    } else if (code != ErrorCode.STORE_UNAVAILABLE) {
      lifecycle.failJob(job, code, event.message());
    } else if (stop != null) {
      lifecycle.abandonCatalogUpdate(job, stop.message() + " " + event.message());
    } else {
      retryLater(event.jobId(), event.requestId(), event.message());
    }
  }

  public void handleMountProbes(Event.MountProbesWritten event) {
    JobRun job = takeRequest(event.jobId(), event.requestId());
    if (job != null) {
      job.markMountProbesWritten();
    }
  }

  public void handlePrepared(Event.CommitPrepared event) {
    JobRun job = takeRequest(event.jobId(), event.requestId());
    if (job != null && isGroupStaged(job)) {
      StageState stage = Objects.requireNonNull(job.state.findNextTableStage());
      // The tables are taken again before any waiter is reconciled.
      queue.tryLockTables(job);
      job.emitDecision(new LogRecord.IntentLogged(job.getId(), stage.getId(), event.intent()));
    }
  }

  /** Adopts a commit that the log lacks. Tables are published in order, so a miss is the end. */
  public void handleSearchResult(Event.CommitSearchFinished event) {
    JobRun job = takeRequest(event.jobId(), event.requestId());
    if (job == null) {
      return;
    }
    if (event.intent() == null) {
      job.endCommitSearch();
    } else {
      StageState stage = Objects.requireNonNull(job.state.findNextTableStage());
      job.emitDecision(new LogRecord.IntentLogged(job.getId(), stage.getId(), event.intent()));
    }
  }

  public void handleSearchFailure(Event.CommitSearchFailed event) {
    JobRun job = takeRequest(event.jobId(), event.requestId());
    if (job == null) {
      return;
    }
    LogRecord.StopRequested stop = Objects.requireNonNull(job.state.findStopRequest());
    lifecycle.failJob(
        job,
        ErrorCode.OUTCOME_UNKNOWN,
        stop.code() == ErrorCode.OUTCOME_UNKNOWN
            ? stop.message()
            : "It is unknown whether the job has a commit that its log lacks: %s. Check its tables before you run it again. It stopped with %s: %s"
                .formatted(event.message(), stop.code(), stop.message()));
  }

  public void handlePrepareFailure(Event.PrepareFailed event) {
    if (event.code().getCategory() == ErrorCode.Category.TRANSIENT
        && event.code() != ErrorCode.OUTCOME_UNKNOWN) {
      retryLater(event.jobId(), event.requestId(), event.message());
      return;
    }
    JobRun job = takeRequest(event.jobId(), event.requestId());
    if (job != null) {
      lifecycle.stopJob(job, event.code(), event.message());
    }
  }

  public void handleResolution(Event.CommitResolved event) {
    JobRun job = takeRequest(event.jobId(), event.requestId());
    if (job == null) {
      return;
    }
    LogRecord.IntentLogged intent = Objects.requireNonNull(job.state.findUnresolvedIntent());
    resolveIntent(job, event.committed());
    if (event.committed()) {
      TableCommit commit = intent.intent().commit();
      job.markProgress();
      job.addTimelineEvent(
          TimelineKind.COMMIT,
          intent.stageId(),
          "Published snapshot "
              + commit.snapshotId()
              + " of table "
              + commit.tableName()
              + " with "
              + commit.rowCount()
              + " rows.");
    } else {
      job.setLastError(
          "other writers kept committing first to table " + intent.intent().commit().tableName());
      // A delayed duplicate of a request can recreate the unused metadata after its deletion.
      job.markLateWritesPossible();
    }
  }

  public void handleRefusal(Event.CommitRefused event) {
    JobRun job = takeRequest(event.jobId(), event.requestId());
    if (job != null) {
      resolveIntent(job, false);
      lifecycle.stopJob(job, event.code(), event.message());
    }
  }

  /** Repeats the publication, until the job's timeout. */
  public void handleUnknownOutcome(Event.CommitOutcomeUnknown event) {
    JobRun job = jobs.findJob(event.jobId());
    if (job == null || job.getCommitRequestId() != event.requestId()) {
      return;
    }
    long nowMillis = timers.getNowMillis();
    long timeoutMillis =
        Math.min(
            job.state.getProgressTimeoutSeconds() * 1000L,
            job.state.findStopRequest() == null || job.state.isPublishingSeveralTables()
                ? Long.MAX_VALUE
                : STOP_TIMEOUT_MILLIS);
    if (nowMillis - undecidedSinceMillisByJob.computeIfAbsent(job.getId(), _ -> nowMillis)
        < timeoutMillis) {
      retryLater(event.jobId(), event.requestId(), event.message());
    } else {
      abandonCommit(event.jobId(), event.requestId(), event.message());
    }
  }

  /** Ends a job without the outcome of its intent, which is never prepared or sent again. */
  public void abandonCommit(String jobId, long requestId, String message) {
    JobRun job = takeRequest(jobId, requestId);
    if (job == null) {
      return;
    }
    undecidedSinceMillisByJob.remove(jobId);
    TableCommit commit = Objects.requireNonNull(job.state.findUnresolvedIntent()).intent().commit();
    lifecycle.failJob(
        job,
        ErrorCode.OUTCOME_UNKNOWN,
        "It is unknown whether snapshot %d of table %s is committed: %s. Its files are kept while the table can name them. Check the table before you run the job again."
            .formatted(commit.snapshotId(), commit.tableName(), message));
  }

  private void resolveIntent(JobRun job, boolean committed) {
    undecidedSinceMillisByJob.remove(job.getId());
    job.emitDecision(new LogRecord.IntentResolved(job.getId(), committed));
    releaseTables(job);
  }

  /** Unlocks the job's tables, except for the unpublished ones of a group that it has begun. */
  private void releaseTables(JobRun job) {
    queue.unlockTables(job.getId());
    if (job.state.isPublishingSeveralTables()) {
      queue.tryLockTables(job);
    }
  }

  /** Repeats the prepare or publish step after a delay. */
  private void retryLater(String jobId, long requestId, String message) {
    JobRun job = takeRequest(jobId, requestId);
    if (job != null) {
      job.forgetMountCheck();
      job.setLastError("the commit failed: " + message);
      job.markLateWritesPossible();
      // An id that no command carries blocks the next step until the timer takes it.
      long timerId = ids.allocateSequence();
      job.setCommitRequestId(timerId);
      timers.scheduleAction(RETRY_DELAY_MILLIS, () -> takeRequest(jobId, timerId));
    }
  }

  /** Ends the job's request in flight. Returns null if {@code requestId} is not that request. */
  private @Nullable JobRun takeRequest(String jobId, long requestId) {
    JobRun job = jobs.findJob(jobId);
    if (job == null || job.getCommitRequestId() != requestId) {
      return null;
    }
    releaseTables(job);
    job.setCommitRequestId(0);
    job.markChanged();
    return job;
  }
}
