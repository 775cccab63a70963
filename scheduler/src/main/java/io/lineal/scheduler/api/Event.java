package io.lineal.scheduler.api;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.table.CommitIntent;
import org.jspecify.annotations.Nullable;

/** An input of the leader. Stale and repeated events are ignored. */
public sealed interface Event {
  /** Drives all timeouts; expected every {@link SchedulerConfig#TICK_INTERVAL_MILLIS}. */
  record Tick() implements Event {}

  /** The first {@code recordCount} records that this leader has emitted are durable. */
  record LogDurable(long recordCount) implements Event {}

  /** Answered by {@link Command.Reply}. */
  record SubmitJob(long requestId, JobSubmission submission) implements Event {}

  /** Answered by {@link Command.Reply}. The job completes a commit group that it has begun. */
  record CancelJob(long requestId, String jobId) implements Event {}

  /** {@code connectionId} is unique among this leader's connections. */
  record MessageReceived(long connectionId, WorkerMessage message) implements Event {}

  record ConnectionClosed(long connectionId) implements Event {}

  /** Answers {@link Command.UpdateCatalog}; {@code code} is null if the update is applied. */
  record CatalogUpdateFinished(
      String jobId, long requestId, @Nullable ErrorCode code, String message) implements Event {}

  /** Answers {@link Command.WriteMountProbes}. */
  record MountProbesWritten(String jobId, long requestId) implements Event {}

  /** Answers {@link Command.PrepareCommit}. */
  record CommitPrepared(String jobId, long requestId, CommitIntent intent) implements Event {}

  /** Answers {@link Command.FindCommit}, with a null {@code intent} if there is no commit. */
  record CommitSearchFinished(String jobId, long requestId, @Nullable CommitIntent intent)
      implements Event {}

  /** Answers {@link Command.FindCommit}: the table cannot tell, and repetition has not helped. */
  record CommitSearchFailed(String jobId, long requestId, String message) implements Event {}

  /**
   * Answers {@link Command.PrepareCommit}, {@link Command.FindCommit} or {@link
   * Command.WriteMountProbes}. The scheduler retries a transient {@code code}.
   */
  record PrepareFailed(String jobId, long requestId, ErrorCode code, String message)
      implements Event {}

  /** Answers {@link Command.PublishCommit}: the intent is committed, or never can be. */
  record CommitResolved(String jobId, long requestId, boolean committed) implements Event {}

  /** Answers {@link Command.PublishCommit}: the catalog would refuse a new intent too. */
  record CommitRefused(String jobId, long requestId, ErrorCode code, String message)
      implements Event {}

  /**
   * Answers {@link Command.PublishCommit}: the outcome is unknown, and repetition has not helped.
   */
  record CommitAbandoned(String jobId, long requestId, String message) implements Event {}

  /** Answers {@link Command.PublishCommit} after any other exception. The scheduler repeats it. */
  record CommitOutcomeUnknown(String jobId, long requestId, String message) implements Event {}

  /** Answers {@link Command.CleanJob}. The scheduler repeats a pass that has not succeeded. */
  record CleanupFinished(String jobId, boolean succeeded) implements Event {}

  /** Answers {@link Command.WriteHistory}. The scheduler repeats a write that has not succeeded. */
  record HistoryWriteFinished(String jobId, boolean succeeded) implements Event {}
}
