package io.lineal.scheduler.api;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.lineal.client.TimelineEvent;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.plan.MeasuredSize;
import io.lineal.core.plan.PlanRevision;
import io.lineal.core.table.CommitIntent;
import io.lineal.core.table.TableCommit;
import io.lineal.core.task.ExecutionId;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A durable change of one job. Records are immutable, so any thread may encode them. The records of
 * one {@code takeLogRecords} call must be appended atomically.
 */
public sealed interface LogRecord {
  /** The version of this format, for the writer to store with the records. */
  int FORMAT_VERSION = 6;

  /** The jobs of an earlier version are planned again, because their plans no longer run. */
  int OLDEST_RESUMABLE_VERSION = 4;

  String jobId();

  record JobSubmitted(String jobId, JobSubmission submission) implements LogRecord {}

  /**
   * Follows a {@link JobSubmitted} whose plan a coordinator could not load, and replaced by its
   * list of outputs, or replaces a later record that it could not decode. The job runs no task,
   * resolves its commit, and ends with this error unless it has no output left to produce.
   *
   * @param code OUTCOME_UNKNOWN if the lost record may concern a commit
   */
  record PlanDiscarded(String jobId, ErrorCode code, String message) implements LogRecord {}

  /** Fixes the inputs and the task layout of a stage's current attempt. */
  record AttemptStarted(
      String jobId,
      int stageId,
      int attempt,
      List<StageAttempt> inputs,
      List<SplitPartition> splits,
      long timeMillis)
      implements LogRecord {}

  /**
   * Accepts a batch, or the recomputation of a part of a lost segment. The record that completes an
   * attempt's tasks is its seal.
   */
  record BatchAccepted(
      String jobId, WorkerMessage.BatchSucceeded report, String workerId, long timeMillis)
      implements LogRecord {}

  /** A segment's copy in the store is complete, or was found damaged. */
  record CheckpointChanged(String jobId, BatchId segment, boolean readable) implements LogRecord {}

  /** From here on, {@code checkpoint=auto} copies the segments of these stages. */
  record CheckpointingEnabled(String jobId, CheckpointScope scope) implements LogRecord {}

  /**
   * Starts a new attempt of each of {@code stageIds} and drops all their outputs.
   *
   * @param chargedStageIds the stages whose rollback limit this counts against
   * @param reclassifiedStageId the stage whose fingerprints showed that it is not deterministic
   */
  record RolledBack(
      String jobId,
      List<Integer> stageIds,
      List<Integer> chargedStageIds,
      @Nullable Integer reclassifiedStageId,
      boolean refutesSpeculation)
      implements LogRecord {}

  /**
   * Ends the check of a stage whose size was far from its estimate.
   *
   * @param measuredSizes those that no earlier record has
   * @param revision null if the plan stays
   * @param attachment replaces that of the submission, unless it is null
   */
  record PlanRevised(
      String jobId,
      int checkedStageId,
      List<MeasuredSize> measuredSizes,
      @Nullable PlanRevision revision,
      @Nullable String attachment)
      implements LogRecord {}

  /**
   * Replaces the stages that follow the last commit by the plan's inactive ones. Only release 0.4.1
   * writes this record.
   */
  record FallbackStarted(String jobId) implements LogRecord {}

  /** Freezes the outputs of the current commit group, whose transaction may then start. */
  record CommitStarted(String jobId) implements LogRecord {}

  /** The open commit was first rejected or denied at that time, from which its timeout counts. */
  record CommitBlocked(String jobId, long timeMillis) implements LogRecord {}

  /** The transaction of the current commit group has ended, with no commits if it was aborted. */
  record CommitFinished(String jobId, List<TableCommit> commits) implements LogRecord {}

  /** Only releases up to 0.3.0 write this record and {@link IntentResolved}. */
  record IntentLogged(String jobId, int stageId, CommitIntent intent) implements LogRecord {}

  record IntentResolved(String jobId, boolean committed) implements LogRecord {}

  /** The job ends with this error, unless its open commit completes it. */
  record StopRequested(String jobId, ErrorCode code, String message) implements LogRecord {}

  /**
   * The job's time without progress, which replaces an earlier value.
   *
   * @param termCount the consecutive terms that began with a takeover and had no progress
   * @param provableMillis the part of {@code stallMillis} that a later leader counts at once, if
   *     all of {@code executionIds} still run and have not advanced
   * @param executionIds all batches of the job. No other is assigned before a further record.
   */
  @JsonIgnoreProperties({"new_tasks", "repairs"}) // Fields of version 3.
  record StallMeasured(
      String jobId,
      long stallMillis,
      int termCount,
      long provableMillis,
      List<ExecutionId> executionIds,
      List<ProgressWatermark> watermarks)
      implements LogRecord {
    /** Records before version 5 lack the lists. */
    public StallMeasured {
      executionIds = Objects.requireNonNullElse(executionIds, List.of());
      watermarks = Objects.requireNonNullElse(watermarks, List.of());
    }

    public StallMeasured(String jobId, long stallMillis, int termCount) {
      this(jobId, stallMillis, termCount, 0, List.of(), List.of());
    }
  }

  /** The job's CPU time beyond that of its accepted batches, which replaces an earlier value. */
  record CpuMeasured(String jobId, long unacceptedNanos) implements LogRecord {}

  record TimelineExtended(String jobId, TimelineEvent event) implements LogRecord {}

  /**
   * Replaces all earlier records of the job.
   *
   * @param lateWritesPossible whether some process may still write into the job's directories
   */
  record JobEnded(String jobId, EndedJob job, boolean lateWritesPossible) implements LogRecord {}

  /** The last cleanup pass has succeeded. */
  record JobCleaned(String jobId) implements LogRecord {}

  /** History has the job's report and key. The log keeps only what its cleanup needs. */
  record JobArchived(String jobId) implements LogRecord {}

  record JobForgotten(String jobId) implements LogRecord {}
}
