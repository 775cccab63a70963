package io.lineal.table;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableBase;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.commit.ConsistencyRecord;
import io.lineal.table.commit.EarlierCommits;
import io.lineal.table.commit.RecordCopies;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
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
    TableCommit commit = findUnloggedCommit(store, request, table);
    if (commit == null
        && !request.stageAttemptIds().isEmpty()
        && request.earlierCommits().stream()
            .anyMatch(earlier -> earlier.adopted() && mayShareStage(store, request, earlier))) {
      throw new LinealException(
          ErrorCode.CONSUMER_ALREADY_COMMITTED,
          "The job log was restored or copied after the job had published a table, so table %s could derive from other attempts of the nondeterministic stages %s. Check its tables before you run it again"
              .formatted(request.target().name(), request.stageAttemptIds().keySet()));
    }
    return commit;
  }

  /**
   * Without its record, the commit may derive from any of the request's nondeterministic stages.
   */
  private static boolean mayShareStage(Store store, CommitRequest request, TableCommit commit) {
    byte[] content = commit.recordUri().isEmpty() ? null : store.readObject(commit.recordUri());
    return content == null
        || !Collections.disjoint(
            ConsistencyRecord.decodeRecord(commit.recordUri(), content).stageAttemptIds().keySet(),
            request.stageAttemptIds().keySet());
  }

  /** Returns whether the job's directory has the record of a snapshot that its log lacks. */
  static boolean hasUnloggedRecord(Store store, CommitRequest request) {
    List<String> loggedNames =
        request.earlierCommits().stream().map(c -> Uris.getFileName(c.recordUri())).toList();
    return store
        .listObjects(JobLayout.getMetadataDirectory(request.target(), request.jobId()))
        .stream()
        .map(Store.ObjectInfo::uri)
        .filter(ConsistencyRecord::isRecordUri)
        .anyMatch(uri -> !loggedNames.contains(Uris.getFileName(uri)));
  }

  /** Like {@link #findCommit}, for a job that makes no new commit. */
  static @Nullable TableCommit findUnloggedCommit(
      Store store, CommitRequest request, @Nullable TableMetadata table) {
    if (mayHaveWrittenOtherTable(store, request, table)) {
      throw new LinealException(
          ErrorCode.OUTCOME_UNKNOWN,
          "The job may have written table %s before that was renamed, moved or dropped, although its log has no such commit. Check the catalog before you run the job again"
              .formatted(request.target().name()));
    }
    if (table == null) {
      return null;
    }
    JobSnapshots snapshots = new JobSnapshots(store, request.jobId(), request.target(), table);
    List<TableCommit> loggedCommits = request.listEarlierCommitsToTarget();
    long loggedSequenceNumber =
        loggedCommits.stream().mapToLong(TableCommit::sequenceNumber).max().orElse(0);
    TableBase base = request.target().base();
    // A plan or log record before version 3 has a snapshot id in place of a sequence number.
    boolean hasSequenceNumber = loggedCommits.isEmpty() || loggedSequenceNumber > 0;
    Long startSnapshotId =
        loggedCommits.isEmpty()
            ? request.target().baseSnapshotId()
            : Long.valueOf(loggedCommits.getLast().snapshotId());
    SnapshotHistory history =
        request.isResumed()
            ? SnapshotHistory.readHistory(
                store,
                table,
                Math.max(loggedSequenceNumber, base == null ? 0 : base.lastSequenceNumber()),
                startSnapshotId)
            : new SnapshotHistory(loggedSequenceNumber, snapshots.listLaterSnapshots(), Set.of());
    Snapshot snapshot =
        snapshots.selectOwnSnapshots(history.snapshots()).stream()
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
    Set<Long> unknownNumbers = new HashSet<>(history.unknownNumbers());
    if (!unknownNumbers.isEmpty()) {
      unknownNumbers.removeAll(EarlierCommits.listOtherJobsNumbers(table, request.jobId()));
    }
    if ((!loggedCommits.isEmpty() && loggedCommits.getLast().adopted())
        ? snapshots.hasExpiredSnapshot()
        : (hasSequenceNumber || request.isResumed())
            && (snapshots.hasExpiredCommitAfter(history.startNumber(), unknownNumbers)
                || !unknownNumbers.isEmpty())) {
      throw new LinealException(
          ErrorCode.OUTCOME_UNKNOWN,
          "An expired snapshot of table %s may have been this commit, if the job log was restored or copied. Check the table before you run the job again"
              .formatted(request.target().name()));
    }
    return null;
  }

  /**
   * The plan identifies a table that existed at submit, and the log one that the job has written.
   */
  private static boolean mayHaveWrittenOtherTable(
      Store store, CommitRequest request, @Nullable TableMetadata table) {
    TableTarget target = request.target();
    if (target.existedAtSubmit() || !request.listEarlierCommitsToTarget().isEmpty()) {
      return false;
    }
    boolean hasSentCommit =
        RecordCopies.readSentRecords(store, request.jobId(), target).stream()
            // Another table of the job can have the same location.
            .filter(
                record ->
                    request.earlierCommits().stream()
                        .noneMatch(commit -> commit.snapshotId() == record.snapshotId()))
            .filter(record -> RecordCopies.mayHaveMoved(store, target, record))
            .map(ConsistencyRecord::publication)
            .filter(Objects::nonNull)
            .anyMatch(
                publication -> table == null || !publication.tableUuid().equals(table.uuid()));
    // The records of earlier releases have no copy.
    return hasSentCommit
        || (table == null
            && target.catalogUrl() != null
            && hasUnloggedRecord(store, request)
            && RenamedTables.streamVersions(store, target, null)
                .anyMatch(other -> RenamedTables.hasJobSnapshot(other, request.jobId())));
  }
}
