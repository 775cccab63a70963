package io.lineal.scheduler.workers;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.BatchProgress;
import io.lineal.core.message.WorkerMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a batch on one worker, from its assignment until it is accepted or discarded.
 */
public final class Execution {
  /** An execution without a step for this long may hang. */
  private static final long MAX_STEP_INTERVAL_MILLIS = 5000;

  /** The step rate is measured between two steps that are at least this far apart. */
  private static final long MIN_RATE_INTERVAL_MILLIS = 2000;

  private final BatchId batch;
  private final RegisteredWorker worker;
  private final boolean immediate;
  private long assignmentTimeMillis;
  private long startTimeMillis = Long.MAX_VALUE;
  private boolean cancelled;
  private boolean owned;
  private boolean dependentOnPrefetch;
  private double preemptedStepRate;
  private WorkerMessage.@Nullable BatchSucceeded report;
  private long reportTimeMillis;
  private long cpuNanos;
  private long stepCount;
  private long stepTimeMillis;
  private long sampleStepCount;
  private long sampleTimeMillis;
  private double stepRate;
  private long inputRowCount;
  private List<BatchProgress.SourceWait> waits = List.of();
  private BatchProgress.@Nullable StoreWait storeWait;

  public Execution(BatchId batch, RegisteredWorker worker, boolean immediate) {
    this.batch = batch;
    this.worker = worker;
    this.immediate = immediate;
  }

  public BatchId getBatch() {
    return batch;
  }

  public RegisteredWorker getWorker() {
    return worker;
  }

  /** Returns the time since it got a slot, or 0 while it is queued. */
  public long getAgeMillis(long nowMillis) {
    return nowMillis < startTimeMillis ? 0 : nowMillis - startTimeMillis;
  }

  public long getAssignmentTimeMillis() {
    return assignmentTimeMillis;
  }

  /** Returns false while it is queued. */
  public boolean hasStarted() {
    return hasStartedBefore(Long.MAX_VALUE);
  }

  public boolean hasStartedBefore(long timeMillis) {
    return startTimeMillis < timeMillis;
  }

  /** Returns whether the worker was told to stop it. It keeps its slot until the worker answers. */
  public boolean isCancelled() {
    return cancelled;
  }

  public void markCancelled() {
    cancelled = true;
  }

  /**
   * Returns whether its tasks had an owner when it was assigned, which those of a retry have not.
   */
  public boolean isOwned() {
    return owned;
  }

  public void markOwned() {
    owned = true;
  }

  /** Returns whether it started during a repair or restore, because its worker had the input. */
  public boolean isDependentOnPrefetch() {
    return dependentOnPrefetch;
  }

  public void markDependentOnPrefetch() {
    dependentOnPrefetch = true;
  }

  /** Returns whether the step rate of {@code other} is known, and at most twice its own. */
  public boolean canReplace(Execution other) {
    return matchesStepRate(other.stepRate);
  }

  /** Records that {@code duplicate} is cancelled in its favor, to free a slot. */
  public void recordPreemption(Execution duplicate) {
    preemptedStepRate = Math.max(stepRate, duplicate.stepRate);
  }

  /** Returns whether a duplicate was cancelled in its favor, and it has half the best rate then. */
  public boolean replacesPreemptedDuplicate() {
    return matchesStepRate(preemptedStepRate);
  }

  private boolean matchesStepRate(double otherRate) {
    return otherRate > 0 && 2 * stepRate >= otherRate;
  }

  /** Returns whether it computes on a serving worker, and so will end without an alternative. */
  public boolean isAdvancing(long nowMillis) {
    return report == null
        && worker.isServing()
        && stepCount > 0
        && getTimeSinceStepMillis(nowMillis) < MAX_STEP_INTERVAL_MILLIS;
  }

  /** Returns the success that waits for its checkpoint, or null while the batch is running. */
  public WorkerMessage.@Nullable BatchSucceeded findReport() {
    return report;
  }

  public void recordProgress(BatchProgress progress, long nowMillis) {
    if (progress.stepCount() != stepCount) {
      stepTimeMillis = nowMillis;
      updateStepRate(progress.stepCount(), nowMillis);
    }
    cpuNanos = progress.cpuNanos();
    stepCount = progress.stepCount();
    inputRowCount = progress.inputRowCount();
    waits = progress.waits();
    storeWait = progress.storeWait();
  }

  /** The first report only starts an interval, because an adopted execution has earlier steps. */
  private void updateStepRate(long count, long nowMillis) {
    if (sampleStepCount > 0) {
      long intervalMillis = nowMillis - sampleTimeMillis;
      if (intervalMillis < MIN_RATE_INTERVAL_MILLIS) {
        return;
      }
      stepRate = (double) (count - sampleStepCount) / (double) intervalMillis;
    }
    sampleStepCount = count;
    sampleTimeMillis = nowMillis;
  }

  /** Returns the CPU time that it had used at its worker's last heartbeat. */
  public long getCpuNanos() {
    return cpuNanos;
  }

  public long getInputRowCount() {
    return inputRowCount;
  }

  public long getStepCount() {
    return stepCount;
  }

  /** Returns the time since its last step, or since its start. */
  public long getTimeSinceStepMillis(long nowMillis) {
    return Math.min(getAgeMillis(nowMillis), nowMillis - stepTimeMillis);
  }

  /** Returns the fetches that it was waiting for at its worker's last heartbeat. */
  public List<BatchProgress.SourceWait> getWaits() {
    return waits;
  }

  public BatchProgress.@Nullable StoreWait findStoreWait() {
    return storeWait;
  }

  public boolean isWaitingForSilentSource() {
    return !waits.isEmpty() && waits.stream().anyMatch(BatchProgress.SourceWait::silent);
  }

  /** Returns when it began to wait for its checkpoint. */
  public long getReportTimeMillis() {
    return reportTimeMillis;
  }

  boolean isImmediate() {
    return immediate;
  }

  void markAssigned(long nowMillis) {
    assignmentTimeMillis = nowMillis;
  }

  void markStarted(long nowMillis) {
    startTimeMillis = nowMillis;
  }

  /** Makes it queued again, and returns the time at which it was believed to have started. */
  long takeStartTimeMillis() {
    long timeMillis = startTimeMillis;
    startTimeMillis = Long.MAX_VALUE;
    return timeMillis;
  }

  void setReport(WorkerMessage.BatchSucceeded report, long nowMillis) {
    this.report = report;
    reportTimeMillis = nowMillis;
    waits = List.of();
    storeWait = null;
  }
}
