package io.lineal.core.message;

import io.lineal.core.plan.JobPlan;
import io.lineal.core.task.TaskRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message from the leader to a worker, which applies the messages of a connection in order. All
 * are idempotent, and one that names an unknown batch or segment to cancel or free is ignored.
 */
public sealed interface CoordinatorMessage {
  /**
   * The first message on each connection. A worker closes a connection whose {@code epoch} is below
   * the highest that it has seen, which fences an old leader.
   */
  record Registered(long epoch, long heartbeatIntervalMillis, String stateUri)
      implements CoordinatorMessage {}

  /**
   * Precedes the job's other messages on a connection. A worker that knows the job keeps its state,
   * and takes the plan, which a revision may have changed.
   *
   * @param rootUri the store directory for checkpoints and results, which the coordinator has
   *     probed
   * @param checkpointDirectories the job's own prefixes. A checkpoint's object names are a function
   *     of this list and the segment's id.
   */
  record StartJob(String jobId, JobPlan plan, String rootUri, List<String> checkpointDirectories)
      implements CoordinatorMessage {}

  /**
   * Says where the accepted segments of a stage attempt are. Owners get the list while it still
   * grows, and it covers every task before the first batch that reads it.
   *
   * <p>In a change, each entry replaces the entries whose tasks it overlaps. Recomputation may
   * split a range but never merges ranges, and all parts of a split range arrive together, so the
   * list covers no task twice and never loses one. Running readers follow changes: they abandon a
   * fetch from a source that is no longer listed, and skip ranges that they have consumed. An entry
   * with neither worker nor checkpoint is lost.
   *
   * @param taskCount the producer's task count, which skew splits may raise above the plan's
   * @param complete whether this replaces the whole list
   */
  record UpdateSegments(
      StageAttempt stage, int taskCount, boolean complete, List<SegmentSource> sources)
      implements CoordinatorMessage {}

  /**
   * Makes the worker fetch some partitions of each listed segment into a cache, in the background.
   * It follows the attempt's first {@link UpdateSegments}. An empty range drops the cache, and so
   * does the end of the connection.
   *
   * @param estimatedBytes the size of those partitions when the attempt is sealed
   * @param shared whether several stages read them, so that the cache also saves transfers
   */
  record PrefetchPartitions(
      StageAttempt stage, TaskRange partitions, long estimatedBytes, boolean shared)
      implements CoordinatorMessage {}

  /**
   * Makes the worker read an attempt through relays, and be one if the grid says so. It follows the
   * attempt's first {@link UpdateSegments}, and precedes {@link PrefetchPartitions}.
   *
   * @param grid null to drop the relay's cache, as the end of the connection does
   */
  record RelayPartitions(StageAttempt stage, @Nullable RelayGrid grid)
      implements CoordinatorMessage {}

  /**
   * Names all workers that the attempt's prefetches and relays must not wait for, because they are
   * suspected or lost. It follows the attempt's first {@link UpdateSegments}.
   */
  record BypassWorkers(StageAttempt stage, List<String> workerIds) implements CoordinatorMessage {}

  /**
   * Runs a batch. Batches start in arrival order as slots become free, and each is answered by
   * exactly one BatchSucceeded or BatchFailed.
   *
   * @param stageAttemptId the value of STAGE_ATTEMPT_ID()
   * @param attemptStartMillis tells apart two attempts with one number, which a restored log starts
   * @param inputs the attempt to read of each producer stage
   * @param skewSplit set only for a batch of one task
   * @param outputDirectory for table or result files, whose names must contain the execution id;
   *     null for a shuffle
   * @param immediate whether the batch starts at once on an additional thread and takes no slot.
   *     Repairs and small jobs use this; a worker has at most its slot count of them.
   */
  record RunBatch(
      BatchId batch,
      long stageAttemptId,
      long attemptStartMillis,
      List<StageAttempt> inputs,
      @Nullable SkewSplit skewSplit,
      @Nullable String outputDirectory,
      boolean immediate)
      implements CoordinatorMessage {
    /**
     * Returns the task indexes that the operators and readers see. They differ from the batch's
     * tasks, which identify its segment, only for a skew split.
     */
    public TaskRange getPartitions() {
      return skewSplit == null
          ? batch.tasks()
          : new TaskRange(skewSplit.partition(), skewSplit.partition() + 1);
    }
  }

  /** Stops a queued or running batch, or deletes its segment if it has finished. */
  record CancelBatch(BatchId batch) implements CoordinatorMessage {}

  /**
   * Copies segments to the store in this order, in the background and without a slot. Each is
   * answered by CheckpointSucceeded or CheckpointFailed. A repeated request copies it again.
   *
   * @param urgent whether they go before other waiting copies, because acceptance depends on them
   */
  record CheckpointSegments(List<BatchId> segments, boolean urgent) implements CoordinatorMessage {}

  /** Ends the queued and running copies of segments to the store, which are not answered. */
  record CancelCheckpoints(List<BatchId> segments) implements CoordinatorMessage {}

  /**
   * Fetches a whole segment from a peer, in the background, and answers with CopyFinished. The
   * worker then holds it like its own: it serves it, registers it and frees it.
   *
   * @param source null to restore the segment from its checkpoint
   */
  record CopySegment(@Nullable WorkerAddress source, BatchId segment)
      implements CoordinatorMessage {}

  /** Reads a whole local segment in the background, and answers with SegmentVerified. */
  record VerifySegment(BatchId segment) implements CoordinatorMessage {}

  /**
   * Tries to connect to {@code peers} and to the store, and answers with ConnectionsProbed within
   * {@code timeoutMillis}. If the first peer answers at once, the others are not tried.
   *
   * @param storeUri an object that need not exist
   */
  record ProbeConnections(
      long probeId, List<WorkerAddress> peers, String storeUri, long timeoutMillis)
      implements CoordinatorMessage {}

  /** Deletes local segments. Their checkpoints stay. */
  record FreeSegments(List<BatchId> segments) implements CoordinatorMessage {}

  /**
   * Cancels the batches of a stage attempt and drops its segments, segment list and caches. It
   * follows a rollback.
   */
  record DropStageAttempt(StageAttempt stage) implements CoordinatorMessage {}

  /**
   * The stage attempt has no pending task, so its cached executor and broadcast tables can go. A
   * later repair builds them again.
   */
  record ReleaseStageAttempt(StageAttempt stage) implements CoordinatorMessage {}

  /** Cancels the job's batches and copies, and deletes all its local state. */
  record EndJob(String jobId) implements CoordinatorMessage {}

  /** A draining worker holds nothing that is needed, and exits. */
  record Shutdown() implements CoordinatorMessage {}
}
