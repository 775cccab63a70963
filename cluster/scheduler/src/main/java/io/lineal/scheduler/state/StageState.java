package io.lineal.scheduler.state;

import io.lineal.client.StageStatus.RepeatedWork.Kind;
import io.lineal.core.message.BatchMetrics;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.scheduler.api.LogRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The durable state of a stage, across its attempts. */
public final class StageState {
  public record RepeatedWork(Kind kind, long startMillis, long endMillis) {}

  private static final int MAX_REPEATED_WORK_COUNT = 20;

  private final List<RepeatedWork> repeatedWork = new ArrayList<>();
  private final String jobId;
  private final StagePlan plan;
  private int attemptNumber = 1;
  private @Nullable AttemptState attempt;
  private boolean reclassified;
  private boolean refuted;
  private int chargedRollbackCount;
  private long recomputedTaskCount;
  private BatchMetrics metrics = BatchMetrics.ZERO;
  private @Nullable TableCommit commit;

  StageState(String jobId, StagePlan plan) {
    this.jobId = jobId;
    this.plan = plan;
  }

  void startAttempt(LogRecord.AttemptStarted record) {
    attempt = new AttemptState(new StageAttempt(jobId, plan.id(), attemptNumber), plan, record);
  }

  void acceptBatch(LogRecord.BatchAccepted record) {
    if (getAttempt().acceptBatch(record)) {
      recomputedTaskCount += record.report().batch().tasks().getTaskCount();
      addRepeatedWork(
          Kind.RECOMPUTED,
          record.timeMillis() - record.report().metrics().wallNanos() / 1_000_000,
          record.timeMillis());
    }
    metrics = metrics.add(record.report().metrics());
  }

  void endAttempt() {
    attempt = null;
    attemptNumber++;
  }

  /** Merges the recomputations that overlap. */
  private void addRepeatedWork(Kind kind, long startMillis, long endMillis) {
    boolean continuesLast =
        kind == Kind.RECOMPUTED
            && !repeatedWork.isEmpty()
            && repeatedWork.getLast().kind() == kind
            && repeatedWork.getLast().endMillis() >= startMillis;
    repeatedWork.add(
        new RepeatedWork(
            kind,
            continuesLast
                ? Math.min(startMillis, repeatedWork.removeLast().startMillis())
                : startMillis,
            endMillis));
    if (repeatedWork.size() > MAX_REPEATED_WORK_COUNT) {
      repeatedWork.removeFirst();
    }
  }

  public List<RepeatedWork> getRepeatedWork() {
    return repeatedWork;
  }

  void rollBack(LogRecord.RolledBack record) {
    if (attempt != null) {
      addRepeatedWork(Kind.DISCARDED, attempt.getStartTimeMillis(), attempt.getSealTimeMillis());
    }
    endAttempt();
    if (record.chargedStageIds().contains(plan.id())) {
      chargedRollbackCount++;
    }
    refuted |= record.refutesSpeculation();
    reclassified |= Objects.equals(record.reclassifiedStageId(), plan.id());
  }

  void discardAttempt() {
    attempt = null;
  }

  void setCommit(TableCommit commit) {
    this.commit = commit;
  }

  public int getId() {
    return plan.id();
  }

  public StagePlan getPlan() {
    return plan;
  }

  /** Returns the current attempt, or null if it has not started. */
  public @Nullable AttemptState findAttempt() {
    return attempt;
  }

  /** Returns the current attempt, which must have started. */
  public AttemptState getAttempt() {
    return Objects.requireNonNull(attempt);
  }

  public int getAttemptNumber() {
    return attemptNumber;
  }

  /** Returns whether a refuted speculation has restarted the stage. */
  public boolean wasRefuted() {
    return refuted;
  }

  public boolean isSealed() {
    return attempt != null && attempt.isSealed();
  }

  /** Returns the planned class, or RANDOM once fingerprints have disproved it. */
  public Determinism getDeterminism() {
    return reclassified ? Determinism.RANDOM : plan.determinism();
  }

  public boolean isDeterministic() {
    return getDeterminism() == Determinism.DETERMINISTIC;
  }

  public boolean isShuffle() {
    return plan.output() instanceof StageOutput.Shuffle;
  }

  /** Returns the table that the stage writes, or null. */
  public @Nullable TableTarget findTarget() {
    return plan.output() instanceof StageOutput.TableWrite write ? write.target() : null;
  }

  /** Returns the snapshot that published the stage's output, or null. */
  public @Nullable TableCommit findCommit() {
    return commit;
  }

  public int getChargedRollbackCount() {
    return chargedRollbackCount;
  }

  public long getRecomputedTaskCount() {
    return recomputedTaskCount;
  }

  /** Returns the sums over all batches that any attempt accepted. */
  public BatchMetrics getMetrics() {
    return metrics;
  }
}
