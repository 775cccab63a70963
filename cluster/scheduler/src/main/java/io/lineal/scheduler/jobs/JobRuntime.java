package io.lineal.scheduler.jobs;

import io.lineal.client.TimelineEvent;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.settings.RecoverySettings;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableCommit;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.effects.Channel;
import io.lineal.scheduler.effects.Outbox;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.scheduler.status.JobStatusFactory;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** What the leader knows about a running job beyond its durable state. */
public final class JobRuntime {

  public final DurableJob state;
  public final Channel channel;
  public final WorkerExclusions exclusions;
  public final ProgressTimeout progressTimeout;
  public final JobCpu cpu;
  public final FailureSites failureSites;
  public final StageCounters counters;
  public final RecoverySettings.CheckpointMode checkpointMode;
  public final RecoverySettings.CheckpointTarget checkpointTarget;

  /** The workers that know the job. */
  public final Set<RegisteredWorker> workers = new LinkedHashSet<>();

  /** The attempts whose inputs are readable and whose tasks are needed, most urgent first. */
  public final List<StageRuntime> runnableStages = new ArrayList<>();

  /** The attempts that would be runnable if all their input segments were readable. */
  public final List<StageRuntime> blockedStages = new ArrayList<>();

  /** Whether a new leader still waits for the workers that hold the job's segments. */
  private boolean awaitingRegistrations;

  /** Whether a new leader still waits for running batches to adopt, and so assigns none. */
  private boolean awaitingAdoption;

  /** Whether some process may write into the job's directories after the job has ended. */
  private boolean lateWritesPossible;

  public final VolumeStatus volumes = new VolumeStatus();

  /** Whether the job's log was replayed, and so may be a backup that lacks later commits. */
  private boolean unloggedCommitsPossible;

  private CommitHold hold = CommitHold.NONE;
  private boolean resumed;
  private boolean commitInherited;
  private boolean commitStartPending;

  private @Nullable String lastError;

  /** When this leader first failed to finish the current transaction or catalog step. */
  private @Nullable Long interruptionStartMillis;

  private long lastAdoptionMillis;
  private long lastChargedRollbackMillis = Long.MIN_VALUE;
  private long commitRequestId;

  /** The executions that count toward the job's fair share. */
  private int executionCount;

  /** The position of the job's latest turn among those of all jobs. */
  private long turnIndex;

  private long previousTurnIndex;

  /** Its part of the mean executions of its share group over about a second. */
  private double recentExecutionCount;

  /** How long it has run no batch because other jobs held the slots. */
  private long slotWaitMillis;

  final long planBytes;
  private final Outbox outbox;
  final Timers timers;
  public final StoreThrottling throttling;
  private final Consumer<JobRuntime> changeListener;
  private CoordinatorMessage.StartJob startMessage;
  private @Nullable StageRuntime[] runs;
  private boolean awaitingRevision;
  private final Map<TimelineKind, Integer> timelineCounts = new EnumMap<>(TimelineKind.class);

  public JobRuntime(
      Outbox outbox,
      Timers timers,
      WorkerPool pool,
      DurableJob state,
      long planBytes,
      LongSupplier coordinatorCpuNanos,
      Consumer<JobRuntime> changeListener) {
    this.outbox = outbox;
    this.timers = timers;
    this.throttling = new StoreThrottling(timers);
    this.changeListener = changeListener;
    this.state = state;
    this.planBytes = planBytes;
    this.channel = outbox.createChannel();
    this.exclusions = new WorkerExclusions(timers, pool, this);
    this.checkpointMode = state.getSetting(RecoverySettings.CHECKPOINT);
    this.checkpointTarget = state.getSetting(RecoverySettings.CHECKPOINT_TARGET);
    this.progressTimeout = new ProgressTimeout(outbox, timers, this, state);
    this.cpu = new JobCpu(state, outbox, pool, coordinatorCpuNanos);
    this.failureSites = new FailureSites(state);
    this.counters = new StageCounters();
    this.startMessage = createStartMessage(state);
    this.runs = new StageRuntime[state.getMaxStageId() + 1];
  }

  private static CoordinatorMessage.StartJob createStartMessage(DurableJob state) {
    String rootUri = state.getSubmission().rootUri();
    return new CoordinatorMessage.StartJob(
        state.getId(),
        state.getPlanState().getPlan().removeInactiveStages(),
        rootUri,
        JobLayout.listCheckpointDirectories(rootUri, state.getId()));
  }

  /** Follows the record of a revision, and sends its plan to the workers that know the job. */
  public void adoptRevision() {
    runs = Arrays.copyOf(runs, state.getMaxStageId() + 1);
    startMessage = createStartMessage(state);
    channel.multicastMessage(workers, startMessage);
  }

  /** Returns whether the coordinator is planning the job again, so that no attempt starts. */
  public boolean isAwaitingRevision() {
    return awaitingRevision;
  }

  public void setAwaitingRevision(boolean awaiting) {
    awaitingRevision = awaiting;
  }

  public String getId() {
    return state.getId();
  }

  /** Returns the stage's current attempt, or null if it has not started. */
  public @Nullable StageRuntime findRun(int stageId) {
    // After the restore of a log, workers can name the stages of a revision that it lacks.
    return stageId < runs.length ? runs[stageId] : null;
  }

  public void setRun(int stageId, @Nullable StageRuntime run) {
    runs[stageId] = run;
    markChanged();
  }

  /** Returns the started attempts, in stage order. */
  public List<StageRuntime> getRuns() {
    List<StageRuntime> started = new ArrayList<>();
    for (StageRuntime run : runs) {
      if (run != null) {
        started.add(run);
      }
    }
    return started;
  }

  /** Returns the most urgent runnable attempt that has pending tasks, or null. */
  public @Nullable StageRuntime findPendingRun() {
    for (StageRuntime run : runnableStages) {
      if (run.claims.pending.getCount() > 0) {
        return run;
      }
    }
    return null;
  }

  public void markChanged() {
    changeListener.accept(this);
  }

  /** Called when new rows were processed, or a commit has succeeded. */
  public void markProgress() {
    progressTimeout.recordNewRows();
    lastError = null;
  }

  /** Emits a record that even new batches of the job wait for. */
  public void emitDecision(LogRecord record) {
    outbox.emitRecord(record);
    channel.markDecision();
    markChanged();
  }

  /** Returns whether the worker has the plan, or has the memory to decode and keep it. */
  public boolean fitsWorker(RegisteredWorker worker) {
    return worker.hasRoomForPlan(planBytes) || workers.contains(worker);
  }

  /** Sends the plan to a worker, once per connection. */
  public void addWorker(RegisteredWorker worker) {
    if (workers.add(worker)) {
      worker.addPlanBytes(planBytes);
      channel.sendAfterDecisions(worker, startMessage);
    }
  }

  public void addTimelineEvent(TimelineKind kind, @Nullable Integer stageId, String message) {
    if (timelineCounts.merge(kind, 1, Integer::sum) <= kind.getMaxCount()) {
      double seconds = JobStatusFactory.getElapsedSeconds(state, timers.getNowMillis());
      outbox.emitRecord(
          new LogRecord.TimelineExtended(
              getId(), new TimelineEvent(seconds, kind.name(), stageId, message)));
    }
  }

  public JobStatusFactory createStatusFactory() {
    return new JobStatusFactory(
        state, cpu.getTotalNanos(), stageId -> counters.createActivity(stageId, runs[stageId]));
  }

  /** Records that an earlier leader ran the job, whose workers have yet to register. */
  public void markResumed() {
    lateWritesPossible = true;
    awaitingAdoption = true;
    awaitingRegistrations = true;
    unloggedCommitsPossible = true;
    resumed = true;
    commitInherited = state.isPublishing();
    exclusions.expectEarlierWorkers();
    progressTimeout.startTerm();
  }

  public CommitHold getHold() {
    return hold;
  }

  public void setHold(CommitHold newHold) {
    hold = newHold;
    markChanged();
  }

  public boolean isResumed() {
    return resumed;
  }

  /** Returns whether an earlier leader has started the current commit. */
  public boolean isCommitInherited() {
    return commitInherited;
  }

  /** Returns whether the current group may have commits that the log lacks. */
  public boolean mayHaveUnloggedCommits() {
    return (state.isPublishing() && !commitStartPending)
        || (unloggedCommitsPossible && state.findNextTableStage() != null);
  }

  /** Logs the start of the current group's commit, and reconciles the job once that is durable. */
  public void startCommit() {
    commitStartPending = true;
    emitDecision(new LogRecord.CommitStarted(getId()));
    channel.runWhenDurable(
        () -> {
          commitStartPending = false;
          markChanged();
        });
  }

  /** Until the start is durable, the job can end without a request, as it must in a full store. */
  public boolean isCommitStartPending() {
    return commitStartPending;
  }

  /** Transactions commit in order, so none follows one that has no {@code commits}. */
  public void finishCommit(List<TableCommit> commits) {
    commitInherited = false;
    unloggedCommitsPossible =
        !commits.isEmpty() && (unloggedCommitsPossible || commits.getFirst().adopted());
    if (state.isPublishing() || !commits.isEmpty()) {
      emitDecision(new LogRecord.CommitFinished(getId(), commits));
    }
  }

  public boolean isAwaitingAdoption() {
    return awaitingAdoption;
  }

  public void endAdoptionWait() {
    awaitingAdoption = false;
    markChanged();
  }

  public boolean isAwaitingRegistrations() {
    return awaitingRegistrations;
  }

  public void endRegistrationWait() {
    awaitingRegistrations = false;
    markChanged();
  }

  /** Records that a worker has registered segments of the job for the first time. */
  public void markAdoption() {
    lastAdoptionMillis = timers.getNowMillis();
  }

  public long getLastAdoptionMillis() {
    return lastAdoptionMillis;
  }

  public void markLateWritesPossible() {
    lateWritesPossible = true;
  }

  public boolean areLateWritesPossible() {
    return lateWritesPossible;
  }

  /** Records a failure of the current commit step, and returns the time since its first one. */
  public long measureInterruptionMillis(long nowMillis) {
    if (interruptionStartMillis == null) {
      interruptionStartMillis = nowMillis;
    }
    return nowMillis - interruptionStartMillis;
  }

  public void clearInterruption() {
    interruptionStartMillis = null;
  }

  public void setLastError(String error) {
    lastError = error;
  }

  public @Nullable String findLastError() {
    return lastError;
  }

  public int getExecutionCount() {
    return executionCount;
  }

  public double getRecentExecutionCount() {
    return recentExecutionCount;
  }

  public void setRecentExecutionCount(double count) {
    recentExecutionCount = count;
  }

  public long getTurnIndex() {
    return turnIndex;
  }

  /** Gives it the next slot while it has no batch. Such jobs keep their order among each other. */
  public void markOverdue() {
    if (turnIndex >= 0) {
      turnIndex -= Long.MAX_VALUE / 2;
    }
  }

  public void setTurnIndex(long index) {
    previousTurnIndex = turnIndex;
    turnIndex = index;
  }

  /** Restores the job's position after a turn whose batch never started. */
  public void undoTurn() {
    turnIndex = previousTurnIndex;
  }

  public void addSlotWait(long millis) {
    slotWaitMillis += millis;
  }

  public void endSlotWait() {
    slotWaitMillis = 0;
  }

  public long getSlotWaitMillis() {
    return slotWaitMillis;
  }

  void changeExecutionCount(int change) {
    executionCount += change;
  }

  public long getLastChargedRollbackMillis() {
    return lastChargedRollbackMillis;
  }

  public void markChargedRollback() {
    lastChargedRollbackMillis = timers.getNowMillis();
  }

  /** Returns the prepare or publish request in flight, or 0. */
  public long getCommitRequestId() {
    return commitRequestId;
  }

  public void setCommitRequestId(long requestId) {
    commitRequestId = requestId;
  }
}
