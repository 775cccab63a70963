package io.lineal.scheduler.api;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.file.DataFile;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.plan.PlanRevision;
import io.lineal.core.table.TableCommit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An input of the leader. Stale and repeated events are ignored. */
public sealed interface Event {
  /** Drives all timeouts; expected every {@link SchedulerConfig#TICK_INTERVAL_MILLIS}. */
  record Tick() implements Event {}

  /** The first {@code recordCount} records that this leader has emitted are durable. */
  record LogDurable(long recordCount) implements Event {}

  /** The store has refused the job log with {@code message}. The append is repeated. */
  record LogRefused(String message) implements Event {}

  /** Answered by {@link Command.Reply}. */
  record SubmitJob(long requestId, JobSubmission submission) implements Event {}

  /** Answered by {@link Command.Reply}. The job completes a commit group that is decided. */
  record CancelJob(long requestId, String jobId) implements Event {}

  /**
   * History has the ended job, so the state keeps only what its cleanup needs. Answered by {@link
   * Command.Reply}.
   */
  record ArchiveJob(long requestId, String jobId) implements Event {}

  /** {@code connectionId} is unique among this leader's connections. */
  record MessageReceived(long connectionId, WorkerMessage message) implements Event {}

  record ConnectionClosed(long connectionId) implements Event {}

  /** A catalog update has come further than in any earlier attempt of this leader. */
  record CatalogUpdateAdvanced(String jobId) implements Event {}

  /**
   * Answers {@link Command.UpdateCatalog}; {@code code} is null if the update is applied. {@code
   * resultFiles} have a procedure's result.
   */
  record CatalogUpdateFinished(
      String jobId,
      long requestId,
      @Nullable ErrorCode code,
      String message,
      List<DataFile> resultFiles)
      implements Event {}

  /** Answers {@link Command.RevisePlan}. {@code attachment} describes the new stages too. */
  record RevisionPlanned(String jobId, long requestId, PlanRevision revision, String attachment)
      implements Event {}

  /** Answers {@link Command.RevisePlan}. The scheduler retries a transient {@code code}. */
  record RevisionFailed(String jobId, long requestId, ErrorCode code, String message)
      implements Event {}

  /** A held job waits for an operator, so its progress timeout stops. */
  record JobSuspended(String jobId, String message) implements Event {}

  /** Lets a held job commit. With {@code error}, stops any job with COMMIT_CONFLICT instead. */
  record JobReleased(String jobId, @Nullable String error) implements Event {}

  /** Answers {@link Command.CheckVolumes}. */
  record VolumesChecked(String jobId, long requestId) implements Event {}

  /** Answers {@link Command.CheckVolumes}. The scheduler retries a transient {@code code}. */
  record PrepareFailed(String jobId, long requestId, ErrorCode code, String message)
      implements Event {}

  /** Answers {@link Command.RunTransaction}: every table of the group is published. */
  record TransactionCommitted(String jobId, long requestId, List<TableCommit> commits)
      implements Event {}

  /**
   * Answers {@link Command.RunTransaction}: no table of the group is published, or ever will be.
   */
  record TransactionAborted(String jobId, long requestId, ErrorCode code, String message)
      implements Event {}

  /**
   * Answers {@link Command.RunTransaction}: the transaction is blocked, abandoned or of unknown
   * outcome, and repetition has not helped.
   *
   * @param commits those that are known
   */
  record TransactionUnfinished(
      String jobId, long requestId, ErrorCode code, String message, List<TableCommit> commits)
      implements Event {
    public static TransactionUnfinished createUnknown(String jobId, long requestId, String cause) {
      return new TransactionUnfinished(
          jobId,
          requestId,
          ErrorCode.OUTCOME_UNKNOWN,
          "It is unknown whether the job's transaction is committed: %s. Its files are kept while a table can name them. Check the history of its tables before you run the job again."
              .formatted(cause),
          List.of());
    }
  }

  /**
   * Answers {@link Command.RunTransaction} after a transient failure. The scheduler repeats it.
   *
   * @param isBlocked whether a rejection, a denial or a missing table has started its timeout
   */
  record TransactionInterrupted(String jobId, long requestId, String message, boolean isBlocked)
      implements Event {}

  /** Answers {@link Command.CleanJob}. The scheduler repeats a pass that has not succeeded. */
  record CleanupFinished(String jobId, boolean succeeded) implements Event {}

  /** Answers {@link Command.WriteHistory}. The scheduler repeats a write that has not succeeded. */
  record HistoryWriteFinished(String jobId, boolean succeeded) implements Event {}
}
