package io.lineal.table;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableCommit;
import io.lineal.storage.Store;
import io.lineal.table.commit.ConsistencyRecord;
import java.util.List;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** Keeps a job whose log was restored or copied from making a commit for the second time. */
final class CommitAdoption {
  private CommitAdoption() {}

  /**
   * Returns the commit that the table already has for {@code request}, or null.
   *
   * @throws LinealException OUTCOME_UNKNOWN if the job has a commit that cannot be identified, and
   *     CONSUMER_ALREADY_COMMITTED if a new commit could mix two attempts of a stage
   */
  static @Nullable TableCommit findCommit(
      Store store, CommitRequest request, @Nullable TableMetadata table) {
    TableCommit commit = table == null ? null : findUnloggedCommit(store, request, table);
    if (commit == null
        && !request.stageAttemptIds().isEmpty()
        && request.earlierCommits().stream().anyMatch(TableCommit::adopted)) {
      throw new LinealException(
          ErrorCode.CONSUMER_ALREADY_COMMITTED,
          "The job log was restored or copied after the job had published a table, so table %s could derive from other attempts of the nondeterministic stages %s. Run the job again"
              .formatted(request.target().name(), request.stageAttemptIds().keySet()));
    }
    return commit;
  }

  private static @Nullable TableCommit findUnloggedCommit(
      Store store, CommitRequest request, TableMetadata table) {
    JobSnapshots snapshots = new JobSnapshots(store, request.jobId(), request.target(), table);
    List<TableCommit> loggedCommits = request.listEarlierCommitsToTarget();
    long loggedSequenceNumber =
        loggedCommits.stream().mapToLong(TableCommit::sequenceNumber).max().orElse(0);
    Snapshot snapshot =
        snapshots.listOwnSnapshots().stream()
            .filter(own -> own.sequenceNumber() > loggedSequenceNumber)
            .filter(
                own -> loggedCommits.stream().noneMatch(c -> c.snapshotId() == own.snapshotId()))
            .findFirst()
            .orElse(null);
    if (snapshot != null) {
      return new TableCommit(
          request.target().name(),
          snapshot.snapshotId(),
          Long.parseLong(
              snapshot.summary().getOrDefault(ConsistencyRecord.ROW_COUNT_PROPERTY, "0")),
          snapshot.summary().getOrDefault(ConsistencyRecord.URI_PROPERTY, ""),
          request.target().base() == null && snapshot.sequenceNumber() == 1,
          table.uuid(),
          snapshot.sequenceNumber(),
          true);
    }
    String jobDirectory = "/" + JobLayout.JOB_DIRECTORY_PREFIX + request.jobId() + "/";
    if (snapshots.hasExpiredSnapshot()
        && (loggedCommits.isEmpty()
            ? snapshots.collectReachableUris(snapshots.listLaterSnapshots()).stream()
                .anyMatch(uri -> uri.contains(jobDirectory))
            : loggedCommits.getLast().adopted())) {
      throw new LinealException(
          ErrorCode.OUTCOME_UNKNOWN,
          "The job log was restored or copied after the job had written table %s, and an expired snapshot may have been this commit. Check the table before you run the job again"
              .formatted(request.target().name()));
    }
    return null;
  }
}
