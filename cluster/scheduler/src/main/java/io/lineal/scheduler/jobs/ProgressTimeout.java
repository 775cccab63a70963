package io.lineal.scheduler.jobs;

import io.lineal.core.task.ExecutionId;
import io.lineal.core.task.TaskRange;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.api.ProgressWatermark;
import io.lineal.scheduler.effects.Outbox;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.state.DurableJob;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Measures a lower bound of a job's time without progress. A leader counts only the intervals
 * between two reviews at neither of which the job waited for another job.
 *
 * <p>The log has that time and the job's watermarks, but can lack a leader's last progress. So the
 * next leader adds the logged time once the workers prove that no batch has advanced since, or else
 * after several stalled terms. See journal/progress-timeout.md.
 */
public final class ProgressTimeout {
  /** After this many terms without progress, their time counts without a proof. */
  private static final int MAX_STALLED_TERM_COUNT = 5;

  /** Every leader waits for at least the timeout divided by this. */
  private static final int MIN_TIMEOUT_DIVISOR = 10;

  private static final long MAX_LOG_INTERVAL_MILLIS = 10_000;

  /** A longer interval means that the leader was paused, and could not observe progress. */
  private static final long MAX_REVIEW_INTERVAL_MILLIS = 2000;

  private final Outbox outbox;
  private final Timers timers;
  private final JobRuntime run;
  private final DurableJob job;
  private final JobWatermarks progress;

  /** The batches of {@link #earlierTerms} that no heartbeat has shown to this leader yet. */
  private final Set<ExecutionId> unreportedIds;

  private LogRecord.StallMeasured earlierTerms;
  private boolean termStalled;
  private boolean waitedAtLastReview;
  private long intervalStartMillis;
  private long intervalLimitMillis = Long.MAX_VALUE;
  private long logTimeMillis;

  /** The time that is proven to be without progress, also that of earlier terms. */
  private long stallMillis;

  /** This term's time since the last progress that a later leader cannot repeat. */
  private long termMillis;

  ProgressTimeout(Outbox outbox, Timers timers, JobRuntime run, DurableJob job) {
    this.outbox = outbox;
    this.timers = timers;
    this.run = run;
    this.job = job;
    progress = new JobWatermarks(job);
    earlierTerms = job.getStall();
    unreportedIds = new HashSet<>(earlierTerms.executionIds());
    intervalStartMillis = timers.getNowMillis();
    logTimeMillis = timers.getNowMillis();
  }

  /** Called for a job of an earlier leader, of which it is unknown whether it waits. */
  void startTerm() {
    termStalled = true;
    waitedAtLastReview = true;
  }

  /** Called for work that has no watermark, and so may repeat an earlier term's. */
  public void restartTimeout() {
    stallMillis = 0;
    unreportedIds.clear();
    intervalStartMillis = timers.getNowMillis();
  }

  void recordNewRows() {
    progress.recordNewRows();
    endStall();
    if (job.getStall().watermarks().stream().anyMatch(ProgressWatermark::repair)) {
      logStall();
    }
  }

  /** Returns whether a batch of new tasks is further than all its earlier executions. */
  boolean recordSteps(StageRuntime stage, TaskRange tasks, long stepCount) {
    return progress.getNewTasks(stage.getId()).recordSteps(tasks, stepCount, 0);
  }

  /**
   * Ends the stall if a stage's repair is further than at any time since the job last processed new
   * rows. So one repair may take any time, and repeated ones cannot keep the job alive.
   */
  public void recordRepair(StageRuntime stage, Predicate<StageProgress> advance) {
    if (advance.test(progress.getRepair(stage.getId()))) {
      endStall();
    }
  }

  /** Returns the stages that were repaired since the job last processed new rows. */
  public List<Integer> listRepairedStageIds() {
    return progress.listRepairedStageIds();
  }

  private void endStall() {
    restartTimeout();
    termMillis = 0;
    termStalled = false;
    earlierTerms = new LogRecord.StallMeasured(job.getId(), 0, 0);
    if (job.getStall().stallMillis() > 0) {
      logStall();
    }
  }

  /** Must follow the recording of the execution's steps, which may have ended the stall. */
  void recordReport(ExecutionId executionId) {
    if (unreportedIds.remove(executionId) && unreportedIds.isEmpty()) {
      stallMillis += earlierTerms.provableMillis();
    }
  }

  /** A batch that the log's proof omits could advance and vanish unknown to the next leader. */
  public void recordAssignment() {
    LogRecord.StallMeasured logged = job.getStall();
    if (!logged.executionIds().isEmpty()) {
      outbox.emitRecord(
          new LogRecord.StallMeasured(
              job.getId(),
              logged.stallMillis(),
              logged.termCount(),
              0,
              List.of(),
              logged.watermarks()));
      run.channel.markDecision();
    }
  }

  /** Leaves the time after {@code timeMillis} to a later review, because it may prove a wait. */
  public void limitInterval(long timeMillis) {
    intervalLimitMillis = timeMillis;
  }

  /** Counts the interval that ends with this review. */
  public void recordReview(boolean waitsForOtherJob) {
    long endMillis = timers.getNowMillis();
    if (!waitsForOtherJob && !waitedAtLastReview) {
      endMillis = Math.clamp(intervalLimitMillis, intervalStartMillis, endMillis);
      long intervalMillis = Math.min(endMillis - intervalStartMillis, MAX_REVIEW_INTERVAL_MILLIS);
      stallMillis += intervalMillis;
      termMillis += intervalMillis;
    }
    waitedAtLastReview = waitsForOtherJob;
    intervalStartMillis = endMillis;
    intervalLimitMillis = Long.MAX_VALUE;
    if (isLogDue()) {
      logStall();
    }
  }

  /** Until its first failover, a job that advances or has no batch needs no record. */
  private boolean isLogDue() {
    long elapsedMillis = timers.getNowMillis() - logTimeMillis;
    return run.isResumed()
        ? elapsedMillis >= getLogIntervalMillis()
        : Math.min(elapsedMillis, stallMillis) >= getMinTimeoutMillis()
            && run.getExecutionCount() > 0;
  }

  private void logStall() {
    logTimeMillis = timers.getNowMillis();
    // The short pauses between two heartbeats are no stall.
    boolean isStalled = termStalled || termMillis >= getLogIntervalMillis();
    List<ExecutionId> executionIds = isStalled && stallMillis > 0 ? listExecutionIds() : List.of();
    LogRecord.StallMeasured record =
        new LogRecord.StallMeasured(
            job.getId(),
            isStalled ? earlierTerms.stallMillis() + termMillis : 0,
            earlierTerms.termCount() + (termStalled && termMillis > 0 ? 1 : 0),
            executionIds.isEmpty() ? 0 : stallMillis,
            executionIds,
            progress.createWatermarks());
    if (!record.equals(job.getStall())) {
      outbox.emitRecord(record);
    }
  }

  private List<ExecutionId> listExecutionIds() {
    return run.getRuns().stream()
        .flatMap(stage -> stage.claims.listExecutions().stream())
        .map(execution -> execution.getBatch().executionId())
        .toList();
  }

  public boolean hasExpired() {
    return (stallMillis >= getTimeoutMillis() && termMillis >= getMinTimeoutMillis())
        || exceedsTermLimit();
  }

  private boolean exceedsTermLimit() {
    return earlierTerms.termCount() >= MAX_STALLED_TERM_COUNT
        && termMillis >= getMinTimeoutMillis()
        && earlierTerms.stallMillis() + termMillis >= getTimeoutMillis();
  }

  /** Returns whether the timeout has expired only with the time of earlier leaders. */
  public boolean includesEarlierTerms() {
    return termMillis < getTimeoutMillis();
  }

  private long getLogIntervalMillis() {
    return Math.min(getMinTimeoutMillis(), MAX_LOG_INTERVAL_MILLIS);
  }

  private long getTimeoutMillis() {
    return job.getProgressTimeoutSeconds() * 1000L;
  }

  private long getMinTimeoutMillis() {
    return getTimeoutMillis() / MIN_TIMEOUT_DIVISOR;
  }
}
