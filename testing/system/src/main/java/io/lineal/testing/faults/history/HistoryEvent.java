package io.lineal.testing.faults.history;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.StageStatus;
import io.lineal.core.error.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a client sent or received. Times are milliseconds on the harness's monotonic clock. */
public sealed interface HistoryEvent {
  /**
   * Precedes the first request of a job.
   *
   * @param marker identifies the job, which writes it into every output row
   * @param result the rows of its query, or null if it has none
   */
  record Submission(
      long timeMillis,
      long marker,
      String workload,
      Map<String, String> settings,
      List<ExpectedOutput> outputs,
      @Nullable ExpectedOutput result)
      implements HistoryEvent {}

  /** The reply to a submit. A submit that is repeated with the same key has several. */
  record Acknowledgement(long timeMillis, long marker, String jobId) implements HistoryEvent {}

  /** A submit failed with TRANSACTION_RECOVERED, and is sent again. */
  record RecoveryRefusal(long marker, String message) implements HistoryEvent {}

  record CancelRequest(long timeMillis, long marker) implements HistoryEvent {}

  /**
   * The terminal status of a job.
   *
   * @param recoveryCounts shows whether faults affected the job
   * @param timeline the entries that the job's last leader made, as {@code KIND: message}
   */
  record Outcome(
      long timeMillis,
      long marker,
      JobState state,
      @Nullable ErrorCode errorCode,
      @Nullable String errorMessage,
      List<String> publishedTables,
      Map<String, Long> recoveryCounts,
      List<String> timeline)
      implements HistoryEvent {
    public static Outcome createFromStatus(long timeMillis, long marker, JobStatus status) {
      return new Outcome(
          timeMillis,
          marker,
          status.state(),
          status.errorCode(),
          status.errorMessage(),
          status.outputs().stream().map(JobStatus.Output::table).toList(),
          countRecoveries(status),
          status.timeline().stream().map(event -> event.kind() + ": " + event.message()).toList());
    }

    private static Map<String, Long> countRecoveries(JobStatus status) {
      Map<String, Long> counts = new TreeMap<>();
      status.timeline().forEach(event -> counts.merge(event.kind(), 1L, Long::sum));
      for (StageStatus stage : status.stages()) {
        counts.merge("recomputed_tasks", stage.recomputedTaskCount(), Long::sum);
        counts.merge("checkpoint_reads", stage.checkpointReadCount(), Long::sum);
        counts.merge("speculative_batches", (long) stage.speculativeBatchCount(), Long::sum);
        counts.merge("spilled_bytes", stage.spilledBytes(), Long::sum);
      }
      counts.values().removeIf(count -> count == 0);
      return counts;
    }
  }

  /** The end of a standalone run's process. A run that wrote its report also has an outcome. */
  record RunExit(long timeMillis, long marker, int exitCode) implements HistoryEvent {}

  /** The rows of a query that a client received, and the error that ended the fetch, if any. */
  record ResultRead(
      long startMillis,
      long endMillis,
      long marker,
      List<JobRows> jobRows,
      @Nullable ErrorCode errorCode,
      @Nullable String errorMessage)
      implements HistoryEvent {}

  /**
   * A complete read of a table's latest snapshot; the version is its sequence number, or 0 without
   * a table. A read of an earlier snapshot starts at time 0, because it need not be recent.
   */
  record TableRead(
      long startMillis, long endMillis, String table, long version, List<JobRows> jobRows)
      implements HistoryEvent {}

  /** A published version could not be read, although the store was available. */
  record ReadFailure(long timeMillis, String table, String message) implements HistoryEvent {}

  /**
   * Precedes the first job of a cluster.
   *
   * @param workerCount null for an existing cluster, whose workers and faults are not recorded
   */
  record ClusterStart(@Nullable Integer workerCount) implements HistoryEvent {}

  record Fault(long timeMillis, String kind, List<String> targets) implements HistoryEvent {}

  /**
   * A {@link Fault} of this kind is undone. A fault without one lasts to the end of the history.
   */
  record FaultEnd(long timeMillis, String kind) implements HistoryEvent {}

  /** {@code table} is "" unless the fault is limited to one. */
  record CommitFault(long startMillis, long endMillis, CommitFaultKind kind, String table)
      implements HistoryEvent {}

  /**
   * A gateway replaced the reply to a commit request.
   *
   * @param isCatalogError whether the body was that of an error of the catalog itself
   * @param isApplied whether the gateway saw the catalog accept the request
   */
  record GatewayReply(String jobId, int status, boolean isCatalogError, boolean isApplied)
      implements HistoryEvent {}

  /**
   * The checkpoints, workers' files and table files that no snapshot names.
   *
   * @param last whether every job had ended, so that no such file is allowed
   */
  record FileScan(long startMillis, boolean last, List<String> files) implements HistoryEvent {}

  /**
   * A table that a job writes, with the result of the reference run.
   *
   * @param tagged whether the rows carry the attempt tag of a random stage
   * @param partitions as in {@link JobRows}
   */
  record ExpectedOutput(
      String table,
      boolean append,
      boolean tagged,
      long rowCount,
      String checksum,
      Map<String, String> partitions) {}

  /**
   * The rows of a table that carry one marker.
   *
   * @param checksum covers the columns that do not depend on random values
   * @param randomSum the sum of the column {@code random_value}, or null if there is none
   * @param partitions the row count and checksum for each value of the column {@code partition_key}
   */
  record JobRows(
      long marker,
      long rowCount,
      String checksum,
      List<Long> attemptTags,
      @Nullable String randomSum,
      Map<String, String> partitions) {}
}
