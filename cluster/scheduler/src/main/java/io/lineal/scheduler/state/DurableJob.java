package io.lineal.scheduler.state;

import io.lineal.client.TimelineEvent;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.settings.RecoverySettings;
import io.lineal.core.settings.SettingKey;
import io.lineal.core.table.TableCommit;
import io.lineal.scheduler.api.CheckpointScope;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.api.LogRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state of a running job that its log records determine. Only records change it. */
public final class DurableJob {
  private final PlanState planState;
  private final long firstStageAttemptId;
  private final List<LogRecord> records = new ArrayList<>();
  private final List<TimelineEvent> timeline = new ArrayList<>();
  private JobSubmission submission;
  private boolean planDiscarded;
  private @Nullable String lostCommitError;
  private boolean commitStarted;
  private boolean hasIntents;
  private long stateBytes;
  private int rollbackCount;
  private int chargedRollbackCount;
  private CheckpointScope checkpointScope = CheckpointScope.NO_STAGE;
  private LogRecord.@Nullable IntentLogged unresolvedIntent;
  private LogRecord.@Nullable CommitBlocked commitBlock;
  private LogRecord.@Nullable StopRequested stopRequest;
  private LogRecord.@Nullable StallMeasured stall;
  private LogRecord.@Nullable CpuMeasured cpu;

  DurableJob(LogRecord.JobSubmitted record) {
    this.submission = record.submission();
    this.planState = new PlanState(record.jobId(), submission.plan());
    this.firstStageAttemptId = hashJobId(getId());
    records.add(record);
  }

  /** Returns a positive 62-bit FNV-1a hash, with room above it for the job's attempt ids. */
  private static long hashJobId(String jobId) {
    long hash = 0xcbf29ce484222325L;
    for (int index = 0; index < jobId.length(); index++) {
      hash = (hash ^ jobId.charAt(index)) * 0x100000001b3L;
    }
    return hash >>> 2;
  }

  void applyRecord(LogRecord record) {
    if (lostCommitError != null
        || (planDiscarded && (needsPlan(record) || record instanceof LogRecord.PlanRevised))) {
      return;
    }
    records.add(record);
    stateBytes += RecordSizes.estimateBytes(record);
    switch (record) {
      case LogRecord.StallMeasured measured -> {
        if (stall != null) {
          records.remove(records.indexOf(stall));
        }
        stall = measured;
      }
      case LogRecord.CpuMeasured measured -> {
        if (cpu != null) {
          records.remove(records.indexOf(cpu));
        }
        cpu = measured;
      }
      case LogRecord.PlanDiscarded discarded -> {
        planDiscarded = true;
        records.removeIf(DurableJob::needsPlan);
        stateBytes = 0;
        getStages().forEach(StageState::discardAttempt);
        stopRequest = new LogRecord.StopRequested(getId(), discarded.code(), discarded.message());
        if (discarded.code() == ErrorCode.OUTCOME_UNKNOWN) {
          lostCommitError = discarded.message();
        }
      }
      case LogRecord.AttemptStarted started -> getStage(started.stageId()).startAttempt(started);
      case LogRecord.BatchAccepted accepted ->
          getStage(accepted.report().batch().stage().stageId()).acceptBatch(accepted);
      case LogRecord.CheckpointChanged changed ->
          getStage(changed.segment().stage().stageId())
              .getAttempt()
              .setCheckpoint(changed.segment().tasks(), changed.readable());
      case LogRecord.CheckpointingEnabled enabled -> checkpointScope = enabled.scope();
      case LogRecord.RolledBack rollback -> rollBack(rollback);
      case LogRecord.FallbackStarted _ -> planState.startFallback();
      case LogRecord.PlanRevised revised -> {
        planState.applyRevision(revised);
        submission =
            submission.withAttachment(
                Objects.requireNonNullElse(revised.attachment(), submission.attachment()));
      }
      case LogRecord.CommitStarted _ -> commitStarted = true;
      case LogRecord.CommitBlocked blocked -> commitBlock = blocked;
      case LogRecord.CommitFinished finished -> finishCommit(finished.commits());
      case LogRecord.IntentLogged intent -> {
        unresolvedIntent = intent;
        hasIntents = true;
      }
      case LogRecord.IntentResolved resolved -> resolveIntent(resolved.committed());
      case LogRecord.StopRequested request ->
          stopRequest = Objects.requireNonNullElse(stopRequest, request);
      case LogRecord.TimelineExtended extended -> timeline.add(extended.event());
      case LogRecord.JobSubmitted _,
          LogRecord.JobEnded _,
          LogRecord.JobCleaned _,
          LogRecord.JobArchived _,
          LogRecord.JobForgotten _ ->
          throw new IllegalArgumentException(
              "%s does not apply to running job %s".formatted(record.getClass(), getId()));
    }
  }

  private static boolean needsPlan(LogRecord record) {
    return record instanceof LogRecord.AttemptStarted
        || record instanceof LogRecord.BatchAccepted
        || record instanceof LogRecord.CheckpointChanged
        || record instanceof LogRecord.RolledBack
        || record instanceof LogRecord.FallbackStarted;
  }

  private void rollBack(LogRecord.RolledBack record) {
    record.stageIds().forEach(stageId -> getStage(stageId).rollBack(record));
    rollbackCount += record.refutesSpeculation() ? 0 : 1;
    if (!record.chargedStageIds().isEmpty()) {
      chargedRollbackCount++;
    }
  }

  private void finishCommit(List<TableCommit> commits) {
    for (StageState stage : listPendingTableStages()) {
      commits.stream()
          .filter(commit -> commit.isTo(Objects.requireNonNull(stage.findTarget())))
          .forEach(stage::setCommit);
    }
    commitStarted = false;
    commitBlock = null;
    unresolvedIntent = null;
  }

  private void resolveIntent(boolean committed) {
    LogRecord.IntentLogged intent = Objects.requireNonNull(unresolvedIntent);
    // An intent holds the table's whole metadata, which no snapshot of the log needs any more.
    int index = records.lastIndexOf(intent);
    if (committed) {
      getStage(intent.stageId()).setCommit(intent.intent().commit());
      records.set(
          index,
          new LogRecord.IntentLogged(getId(), intent.stageId(), intent.intent().removeContent()));
    } else {
      records.removeLast();
      records.remove(index);
    }
    unresolvedIntent = null;
  }

  /** Returns the stage of the next table to publish, or null if every table is published. */
  public @Nullable StageState findNextTableStage() {
    StageState next = null;
    for (StageState stage : getStages()) {
      if (stage.findTarget() != null
          && stage.findCommit() == null
          && (next == null || stage.getPlan().commitGroup() < next.getPlan().commitGroup())) {
        next = stage;
      }
    }
    return next;
  }

  /** Returns the last commit group whose stages may run. */
  public int getCommitGroup() {
    StageState next = findNextTableStage();
    return next == null ? Integer.MAX_VALUE : next.getPlan().commitGroup();
  }

  /** Returns whether the current group's commit has started, so that its outputs cannot change. */
  public boolean isPublishing() {
    return commitStarted || unresolvedIntent != null;
  }

  /** Returns whether ending the job now could leave a transaction for other jobs to finish. */
  public boolean isPublishingSeveralTables() {
    return isPublishing() && streamGroupTables().count() > 1;
  }

  /** Returns the number of the job's transactions before the current one. */
  public int getTransactionIndex() {
    return submission.listTransactionUris().headMap(getCommitGroup()).size();
  }

  /** Returns whether a release up to 0.3.0 has prepared a commit, which has no transaction. */
  public boolean hasIntents() {
    return hasIntents;
  }

  /** Returns the current group's table stages that have no commit, in the order of publication. */
  public List<StageState> listPendingTableStages() {
    return streamGroupTables().filter(stage -> stage.findCommit() == null).toList();
  }

  private Stream<StageState> streamGroupTables() {
    int commitGroup = getCommitGroup();
    return getStages().stream()
        .filter(
            stage -> stage.findTarget() != null && stage.getPlan().commitGroup() == commitGroup);
  }

  public int getProgressTimeoutSeconds() {
    return getSetting(RecoverySettings.PROGRESS_TIMEOUT);
  }

  /** Returns the value of STAGE_ATTEMPT_ID(), which a new leader derives identically (F19). */
  public long getStageAttemptId(StageAttempt attempt) {
    return firstStageAttemptId + planState.getAttemptOffset(attempt);
  }

  long getStateBytes() {
    return stateBytes;
  }

  public boolean isPlanDiscarded() {
    return planDiscarded;
  }

  /** Returns a message if the record of an intent or of its outcome could not be decoded. */
  public @Nullable String findLostCommitError() {
    return lostCommitError;
  }

  public String getId() {
    return submission.jobId();
  }

  /** Returns whether only the plan's catalog update remains, which a leader may have begun. */
  public boolean isUpdatingCatalog() {
    return submission.plan().catalogUpdate() != null
        && getStages().stream()
            .allMatch(
                stage ->
                    stage.isShuffle()
                        || (stage.findTarget() == null
                            ? stage.isSealed()
                            : stage.findCommit() != null));
  }

  /** Has the first plan, whose tables and commit groups every revision keeps. */
  public JobSubmission getSubmission() {
    return submission;
  }

  public <T> T getSetting(SettingKey<T> key) {
    return submission.plan().settings().getValue(key);
  }

  public StageGraph getGraph() {
    return planState.getGraph();
  }

  public PlanState getPlanState() {
    return planState;
  }

  /** Returns the highest stage id, which counts the inactive stages too. */
  public int getMaxStageId() {
    return planState.getAllStages().size();
  }

  /** Returns the stages of the plan in use, in the order of ids, which can have gaps. */
  public List<StageState> getStages() {
    return planState.getStages();
  }

  public StageState getStage(int stageId) {
    return planState.getAllStages().get(stageId - 1);
  }

  public List<TimelineEvent> getTimeline() {
    return timeline;
  }

  public LogRecord.StallMeasured getStall() {
    return stall == null ? new LogRecord.StallMeasured(getId(), 0, 0) : stall;
  }

  public long getUnacceptedCpuNanos() {
    return cpu == null ? 0 : cpu.unacceptedNanos();
  }

  public long getLoggedCpuNanos() {
    return getUnacceptedCpuNanos()
        + planState.getAllStages().stream()
            .mapToLong(stage -> stage.getMetrics().processCpuNanos())
            .sum();
  }

  public int getRollbackCount() {
    return rollbackCount;
  }

  public int getChargedRollbackCount() {
    return chargedRollbackCount;
  }

  public CheckpointScope getCheckpointScope() {
    return checkpointScope;
  }

  public LogRecord.@Nullable IntentLogged findUnresolvedIntent() {
    return unresolvedIntent;
  }

  public LogRecord.@Nullable CommitBlocked findCommitBlock() {
    return commitBlock;
  }

  public LogRecord.@Nullable StopRequested findStopRequest() {
    return stopRequest;
  }

  List<LogRecord> getRecords() {
    return records;
  }
}
