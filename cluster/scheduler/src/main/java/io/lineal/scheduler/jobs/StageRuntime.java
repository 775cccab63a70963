package io.lineal.scheduler.jobs;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.BatchMetrics;
import io.lineal.core.message.BatchProgress;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.settings.RecoverySettings;
import io.lineal.core.task.TaskRange;
import io.lineal.scheduler.api.Protection;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.policy.BatchSizer;
import io.lineal.scheduler.policy.BreakEvenRule;
import io.lineal.scheduler.policy.StepCost;
import io.lineal.scheduler.policy.TaskWeights;
import io.lineal.scheduler.state.AttemptState;
import io.lineal.scheduler.state.Segment;
import io.lineal.scheduler.state.StageState;
import io.lineal.scheduler.workers.Execution;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the leader knows about a started stage attempt beyond its durable state. A rollback discards
 * the whole object, so nothing of an old attempt can count for the new one (F6, F7).
 */
public final class StageRuntime {
  public static final long SMALL_STAGE_BYTES = 8L << 20;

  private static final long INTERRUPTION_BACKOFF_MILLIS = 100;

  private static final int MIN_STRIPED_WAVE_COUNT = 3;
  private static final int SLOTS_PER_STRIPE = 64;
  private static final int MAX_STRIPE_COUNT = 32;

  public final JobRuntime job;
  public final StageState stage;
  public final AttemptState attempt;
  public final TaskWeights weights;
  public final BatchSizer sizer;

  public final TaskClaims claims;
  public final RetryCounts failureCounts;
  public final RetryCounts crashCounts;
  public final TaskFailures failures;
  public final IncompleteSegments incompleteSegments = new IncompleteSegments();
  public final StageReplication replication = new StageReplication();

  /** The workers that may cache the attempt's operators. */
  public final Set<RegisteredWorker> executingWorkers = new LinkedHashSet<>();

  /** Whether unfinished tasks will read its output. */
  private boolean needed;

  /** Whether it is needed and has tasks to run. */
  private boolean active;

  /** Whether the timeline already shows the current recomputation. */
  private boolean repairAnnounced;

  private boolean peersAnnounced;
  private long lastAcceptanceMillis;

  private final SchedulerConfig config;
  private final WorkerPool workers;

  private final SpeedSamples speedSamples = new SpeedSamples(worker -> worker.speed);
  private final SpeedSamples shuffleSamples = new SpeedSamples(worker -> worker.shuffleSpeed);
  private final StepCost stepCost = new StepCost();
  private final InputWaits inputWaits = new InputWaits();

  /** The tasks that were taken from a slow worker, which happens to each at most once. */
  private final BitSet reassignedTasks = new BitSet();

  /** Counts the closed connections that ended a task, whether or not their workers died. */
  private final RetryCounts interruptionCounts;

  private boolean interruptedSinceSuccess;
  private long lastInterruptionMillis;
  private final Map<ErrorCode, Long> firstFailureMillis = new EnumMap<>(ErrorCode.class);

  /** Derives the pending tasks from the durable state. */
  public StageRuntime(
      SchedulerConfig config, WorkerPool workers, JobRuntime job, StageState stage) {
    this.config = config;
    this.workers = workers;
    this.job = job;
    this.stage = stage;
    this.attempt = stage.getAttempt();
    this.lastAcceptanceMillis = attempt.getStartTimeMillis();
    this.weights = TaskWeights.estimateWeights(job.state, stage);
    this.sizer =
        new BatchSizer(
            weights.getTotalWeight(),
            config.minSliceBytes(),
            weights.getShuffleShare(),
            stage.getPlan().output() instanceof StageOutput.TableWrite);
    if (stage.getPlan().spareTaskCount() > 0) {
      sizer.mergeSpareTasks(stage.getPlan().taskCount() - stage.getPlan().spareTaskCount());
    }
    this.failureCounts = new RetryCounts(attempt.getTaskCount());
    this.crashCounts = new RetryCounts(attempt.getTaskCount());
    this.interruptionCounts = new RetryCounts(attempt.getTaskCount());
    this.failures = new TaskFailures(job.timers, job.exclusions);
    this.claims = new TaskClaims(workers, job, attempt, weights);
    sizer.addMeasurement(
        weights.getTotalWeight() - claims.pending.getWeight(), attempt.getMetrics());
  }

  public StageAttempt getId() {
    return attempt.getId();
  }

  /** Returns whether a lost task may be run again within the attempt. */
  public boolean isRecomputable() {
    return stage.isDeterministic() || !config.isEnabled(Protection.ROLLBACK);
  }

  /** Returns whether the loss of a segment would be a rollback that a checkpoint can prevent. */
  public boolean needsCopies() {
    return stage.isShuffle()
        && !isRecomputable()
        && job.checkpointMode != RecoverySettings.CheckpointMode.NEVER;
  }

  /** Returns whether the stage is so small that running it first delays the others little. */
  public boolean isSmall() {
    return weights.getTotalWeight() <= SMALL_STAGE_BYTES;
  }

  public void recordProgress(Execution execution, BatchProgress progress) {
    stepCost.addProgress(
        progress.cpuNanos() - execution.getCpuNanos(),
        progress.stepCount() - execution.getStepCount());
    job.throttling.recordWait(
        execution.getWorker().getId(), execution.findStoreWait(), progress.storeWait());
    execution.recordProgress(progress, job.timers.getNowMillis());
    if (progress.stepCount() > 0) {
      recordAdvance(execution.getBatch().tasks(), progress.stepCount());
    } else if (!attempt.getInputs().isEmpty()) {
      inputWaits.recordWait(execution, execution.getAgeMillis(job.timers.getNowMillis()));
    }
    job.progressTimeout.recordReport(progress.executionId());
  }

  public boolean wasReassigned(TaskRange tasks) {
    return !reassignedTasks.get(tasks.start(), tasks.end()).isEmpty();
  }

  public void markReassigned(TaskRange tasks) {
    reassignedTasks.set(tasks.start(), tasks.end());
  }

  private void recordAdvance(TaskRange tasks, long stepCount) {
    if (attempt.findSegment(tasks.start()) != null) {
      job.progressTimeout.recordRepair(
          this, repair -> repair.recordSteps(tasks, stepCount, getMissingTaskCount()));
    } else if (job.progressTimeout.recordSteps(this, tasks, stepCount)) {
      job.markProgress();
    }
  }

  /** Returns the workers that the job's failures leave for a batch that starts at a task. */
  public Predicate<RegisteredWorker> createWorkerFilter(int taskIndex) {
    return failures.createWorkerFilter(taskIndex).and(worker -> !job.exclusions.isExcluded(worker));
  }

  public void recordInterruption(TaskRange tasks) {
    interruptionCounts.incrementCounts(tasks);
    interruptedSinceSuccess = true;
    lastInterruptionMillis = job.timers.getNowMillis();
  }

  /**
   * The connections of workers that die together close one after the other. A task that moved to
   * the next at once could be interrupted by each, and would be taken for their cause.
   */
  public boolean isBackingOff(int taskIndex) {
    return interruptionCounts.getCount(taskIndex) > 1
        && job.timers.getNowMillis() - lastInterruptionMillis < INTERRUPTION_BACKOFF_MILLIS;
  }

  public void recordFailureTime(ErrorCode code, long nowMillis) {
    firstFailureMillis.putIfAbsent(code, nowMillis);
  }

  /** Returns the time since the first failure with {@code code} after the last accepted task. */
  public long getFailureDurationMillis(ErrorCode code, long nowMillis) {
    return nowMillis - firstFailureMillis.getOrDefault(code, nowMillis);
  }

  public void resetRetryCounts(TaskRange acceptedTasks) {
    if (stage.findTarget() != null) {
      job.volumes.allowRecheck();
    }
    failureCounts.resetCounts(acceptedTasks);
    firstFailureMillis.clear();
    incompleteSegments.removeSegments(acceptedTasks);
    crashCounts.resetCounts(acceptedTasks);
    interruptionCounts.resetCounts(acceptedTasks);
    interruptedSinceSuccess = false;
  }

  /**
   * One interruption is usually a preemption, so any later success of the stage clears the task of
   * it. A repeated one is cleared only by the task's own success.
   */
  public boolean isSuspectedOfCrashes(int taskIndex) {
    return interruptedSinceSuccess || interruptionCounts.getCount(taskIndex) > 1;
  }

  /** Returns the first task of the next batch; some task must be pending. */
  public int getNextTaskIndex() {
    int heavyTask =
        claims.pending.findHeavyTask(sizer.getMinWeight(workers.getPlanningSlotCount()));
    return heavyTask >= 0 ? heavyTask : claims.pending.getNextTask(countStripes());
  }

  /**
   * A scan's files are in key order, and S3 limits the requests to each range of keys. So a long
   * scan on many slots advances through several parts of its table at once. Each stripe ends with a
   * short batch, which a scan of few waves cannot afford.
   */
  private int countStripes() {
    int slotCount = workers.getPlanningSlotCount();
    boolean isLongScan =
        weights.getShuffleShare() < 0.5
            && weights.getTotalWeight() / slotCount
                >= MIN_STRIPED_WAVE_COUNT * sizer.getMinWeight(slotCount);
    return isLongScan ? Math.clamp(slotCount / SLOTS_PER_STRIPE, 1, MAX_STRIPE_COUNT) : 1;
  }

  public int getMissingTaskCount() {
    int unacceptedCount = attempt.getTaskCount() - attempt.getAcceptedTaskCount();
    return active ? claims.pending.getCount() + claims.getClaimedTaskCount() - unacceptedCount : 0;
  }

  /** Must precede the estimates for an execution that was just accepted. */
  public void recordInputWait(Execution execution) {
    inputWaits.recordAcceptance(execution);
  }

  public void addMeasurement(Execution execution, BatchMetrics metrics) {
    long weight = weights.getWeight(execution.getBatch().tasks());
    sizer.addMeasurement(weight, metrics);
    lastAcceptanceMillis = job.timers.getNowMillis();
    long nanos =
        Math.max(
            metrics.cpuNanos(),
            metrics.wallNanos() - 1_000_000 * inputWaits.getCommonMillis(execution));
    speedSamples.addBatch(execution.getWorker(), weight, nanos);
    boolean usesStore = weights.getShuffleShare() < 1 || !stage.isShuffle();
    shuffleSamples.addBatch(execution.getWorker(), weight, usesStore ? metrics.cpuNanos() : nanos);
    if (attempt.isSealed()) {
      updateSpeeds();
    }
  }

  /** Moves the measurements so far into the speeds of their workers. */
  public void updateSpeeds() {
    speedSamples.updateSpeeds();
    shuffleSamples.updateSpeeds();
  }

  /** Returns the time that the finished batches predict for these tasks, or 0 if there are none. */
  public double estimateMillis(TaskRange tasks) {
    return Math.max(0, sizer.estimateMillis(weights.getWeight(tasks)));
  }

  /**
   * Returns the part of an execution's age that its work explains: its CPU time up to the expected
   * one, and beyond that only as far as its steps show more work. The wait for input that all
   * workers have counts too.
   */
  public double estimateComputationMillis(Execution execution, long cpuNanos) {
    double millis = BreakEvenRule.estimateComputationTime(cpuNanos, attempt.getMetrics());
    double workMillis =
        Math.max(
            Math.min(millis, estimateMillis(execution.getBatch().tasks())),
            millis * computeEfficiency(execution));
    return Math.max(
        workMillis,
        (double) inputWaits.getCommonMillis(execution) + Math.min(workMillis, cpuNanos / 1e6));
  }

  public double computeEfficiency(Execution execution) {
    return stepCost.computeEfficiency(execution.getCpuNanos(), execution.getStepCount());
  }

  /** Returns the time in which all slots would finish the pending tasks. */
  public double estimatePendingMillis() {
    return (double) Math.max(0, sizer.estimateMillis(claims.pending.getWeight()))
        / workers.getPlanningSlotCount();
  }

  /** Returns the attempt's start time until this leader has accepted one of its batches. */
  public long getLastAcceptanceMillis() {
    return lastAcceptanceMillis;
  }

  public boolean isNeeded() {
    return needed;
  }

  public boolean isActive() {
    return active;
  }

  public void setNeeds(boolean needed, boolean active) {
    this.needed = needed;
    this.active = active;
    repairAnnounced &= active;
  }

  /** Adds the start of a recomputation to the timeline, if {@code tasks} are its first. */
  public void announceRepair(TaskRange tasks) {
    Segment segment = attempt.findSegment(tasks.start());
    if (segment != null && !repairAnnounced) {
      repairAnnounced = true;
      job.addTimelineEvent(
          TimelineKind.RECOMPUTATION,
          stage.getId(),
          "Recomputing %s output on worker %s is not readable."
              .formatted(
                  getMissingTaskCount() == 1
                      ? "1 task, because its"
                      : getMissingTaskCount() + " tasks, because their",
                  segment.workerId()));
    }
  }

  /** Returns whether a statement after a later COMMIT reads the stage. */
  public boolean isSharedAcrossCommits() {
    return job.state.getGraph().isSharedAcrossCommits(stage.getId());
  }

  /** Returns the accepted segment that this very execution wrote, or null (invariant 4). */
  public @Nullable Segment findAcceptedSegment(BatchId id) {
    Segment segment = attempt.findSegment(id.tasks().start());
    if (segment == null || !segment.getTasks().equals(id.tasks())) {
      return null;
    }
    return segment.id().executionId().equals(id.executionId())
            || !config.isEnabled(Protection.EXECUTION_IDS)
        ? segment
        : null;
  }

  /** Returns the accepted segment of an id that a worker is recorded to hold. */
  public Segment getHeldSegment(BatchId id) {
    return Objects.requireNonNull(findAcceptedSegment(id));
  }

  /** Returns true once, so that the timeline shows the use of peers once per attempt. */
  public boolean tryMarkPeersAnnounced() {
    boolean first = !peersAnnounced;
    peersAnnounced = true;
    return first;
  }
}
