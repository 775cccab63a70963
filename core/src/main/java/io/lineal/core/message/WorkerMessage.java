package io.lineal.core.message;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.ErrorSite;
import io.lineal.core.table.OutputFiles;
import io.lineal.core.task.TaskResults;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message from a worker to the leader. The first on each connection is {@link Register}. Messages
 * that a broken connection loses are not resent: the next registration replaces them.
 */
public sealed interface WorkerMessage {
  /**
   * Describes all of the worker's state. A worker keeps its segments and batches when its
   * connection breaks, so that the next leader can adopt them.
   *
   * @param highestEpoch the highest leader epoch that the worker has seen, or 0
   * @param jobIds the jobs that were started and not ended on this worker
   * @param endedJobIds the last jobs that ended on this worker. After a pause it may have read a
   *     job's end, and still have completed a write of that job
   * @param segments the complete segments on the worker
   * @param runningBatches the running and queued batches, in assignment order. Each is followed by
   *     one {@link BatchSucceeded} or {@link BatchFailed} on this connection.
   */
  record Register(
      WorkerAddress address,
      long pid,
      int slotCount,
      long memoryBytes,
      long highestEpoch,
      boolean draining,
      List<String> jobIds,
      List<String> endedJobIds,
      List<BatchId> segments,
      List<BatchId> runningBatches)
      implements WorkerMessage {}

  /**
   * Sent at the interval of {@link CoordinatorMessage.Registered}, by a thread that no batch
   * blocks.
   *
   * @param segmentBytes the size of all segments on the worker
   * @param freeDiskBytes the space that is left for segments and spill files
   * @param totalDiskBytes the size of their file system, or 0 if it reports none
   */
  record Heartbeat(
      long segmentBytes,
      long freeDiskBytes,
      long totalDiskBytes,
      List<BatchProgress> batches,
      long usedHeapBytes,
      long maxHeapBytes)
      implements WorkerMessage {
    /** Reports no heap. */
    public Heartbeat(
        long segmentBytes, long freeDiskBytes, long totalDiskBytes, List<BatchProgress> batches) {
      this(segmentBytes, freeDiskBytes, totalDiskBytes, batches, 0, 0);
    }
  }

  /**
   * The batch's segment is readable by peers, or all its files are durable. The worker keeps the
   * segment until it is told to free it.
   *
   * @param files empty for a shuffle
   */
  record BatchSucceeded(
      BatchId batch,
      TaskResults results,
      OutputFiles files,
      PartitionSizes partitionSizes,
      BatchMetrics metrics)
      implements WorkerMessage {}

  /**
   * The batch has stopped and its local files are deleted. {@code code} is CANCELLED for a
   * cancelled batch, and SEGMENT_UNAVAILABLE if an input segment is listed as lost, or all its
   * copies seem damaged. The leader retries the latter once the input is repaired, so a reader does
   * not wait for that. The output bytes of {@code metrics} are those of its incomplete segment.
   *
   * @param diskBytes the largest total size of its fetched input, spill files and segment on disk
   */
  record BatchFailed(
      BatchId batch,
      ErrorCode code,
      String message,
      BatchMetrics metrics,
      ErrorSite site,
      long diskBytes)
      implements WorkerMessage {
    public BatchFailed withMessage(String newMessage) {
      return new BatchFailed(batch, code, newMessage, metrics, site, diskBytes);
    }

    public BatchFailed(BatchId batch, ErrorCode code, String message, BatchMetrics metrics) {
      this(batch, code, message, metrics, ErrorSite.NONE, 0);
    }
  }

  /** Why one copy of a segment could not be read. An unavailable store is none of these. */
  enum FetchError {
    /**
     * The source refused or reset the connection, or could not read a file that may be intact. The
     * reader keeps trying, unless a checkpoint is listed.
     */
    WORKER_UNREACHABLE,
    /**
     * The source worker's copy seems missing, truncated or corrupt. Only its holder can confirm
     * that.
     */
    SEGMENT_DAMAGED,
    /** The copy in the store is missing, truncated or corrupt. */
    CHECKPOINT_DAMAGED
  }

  /**
   * A reader could not read one copy of a segment. One notice per unreachable source is enough.
   *
   * @param sourceWorkerId null for CHECKPOINT_DAMAGED
   */
  record FetchFailed(
      BatchId reader, BatchId segment, @Nullable String sourceWorkerId, FetchError error)
      implements WorkerMessage {}

  /**
   * Answers {@link CoordinatorMessage.VerifySegment}.
   *
   * @param damaged true only if the file is certainly missing or corrupt
   */
  record SegmentVerified(BatchId segment, boolean damaged) implements WorkerMessage {}

  /**
   * The worker has the partitions of {@link CoordinatorMessage.PrefetchPartitions} from every
   * producer task. This is only a hint, because the cache can vanish.
   */
  record PartitionsPrefetched(StageAttempt stage) implements WorkerMessage {}

  /** The worker's disk is too small for the rest of its prefetch, or it cannot keep up. */
  record PrefetchAbandoned(StageAttempt stage) implements WorkerMessage {}

  /** The segment's copy in the store is complete and durable. */
  record CheckpointSucceeded(BatchId segment) implements WorkerMessage {}

  /** {@code code} is SEGMENT_UNAVAILABLE if the local segment is missing or corrupt. */
  record CheckpointFailed(BatchId segment, ErrorCode code, String message)
      implements WorkerMessage {}

  /** Answers {@link CoordinatorMessage.CopySegment}. After a failure the leader uses the store. */
  record CopyFinished(BatchId segment, boolean succeeded) implements WorkerMessage {}

  /** Answers {@link CoordinatorMessage.ProbeConnections}. */
  record ConnectionsProbed(long probeId, List<String> unreachableWorkerIds, boolean storeReachable)
      implements WorkerMessage {}

  /** Answers a restore in place of CopyFinished, if the checkpoint is missing or corrupt. */
  record CheckpointDamaged(BatchId segment) implements WorkerMessage {}

  /**
   * The worker received SIGTERM. It keeps working and serving while the leader has its segments
   * copied, until {@link CoordinatorMessage.Shutdown} or its own drain timeout.
   */
  record Draining() implements WorkerMessage {}
}
