package io.lineal.table.iceberg;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.table.JobLayout;
import io.lineal.storage.Store;
import io.lineal.table.commit.ConsistencyRecord;
import java.util.List;
import java.util.Objects;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/**
 * Decides from a later version of a table whether a proposed version is its ancestor. The object of
 * the proposed version cannot tell if another engine deletes old versions: a paused writer can then
 * create it again, although no reader looks at it (F33).
 */
final class CommitAncestry {
  private CommitAncestry() {}

  /**
   * Returns whether {@code later} descends from {@code proposed}.
   *
   * @throws CommitRefusedException if {@code later} has neither a trace of it nor of another change
   *     in its place
   */
  static boolean isAncestor(Store store, TableMetadata proposed, TableMetadata later) {
    if (hasDiverged(proposed, later)) {
      return false;
    }
    Snapshot snapshot = proposed.currentSnapshot();
    if (snapshot == null || hasTrace(store, snapshot, later)) {
      return true;
    }
    throw new CommitRefusedException(
        ErrorCode.COMMIT_CONFLICT,
        "Another engine has deleted the history of %s since snapshot %d was proposed. The table has none of its files, so it was never committed, or its rows were rewritten. Check the table before you run the job again"
            .formatted(later.location(), snapshot.snapshotId()));
  }

  /** A descendant adds only snapshots with higher sequence numbers. */
  private static boolean hasDiverged(TableMetadata proposed, TableMetadata later) {
    long sequenceNumber = proposed.lastSequenceNumber();
    return !Objects.equals(later.uuid(), proposed.uuid())
        || later.lastSequenceNumber() < sequenceNumber
        || later.snapshots().stream()
            .anyMatch(
                snapshot ->
                    snapshot.sequenceNumber() <= sequenceNumber
                        && proposed.snapshot(snapshot.snapshotId()) == null);
  }

  private static boolean hasTrace(Store store, Snapshot snapshot, TableMetadata later) {
    Long id = snapshot.snapshotId();
    if (later.snapshot(id) != null
        || later.snapshots().stream().anyMatch(other -> id.equals(other.parentId()))) {
      return true;
    }
    // The snapshot may have expired while its files are live. They keep its sequence number.
    String jobDirectory =
        "/%s%s/"
            .formatted(
                JobLayout.JOB_DIRECTORY_PREFIX,
                snapshot.summary().get(ConsistencyRecord.JOB_ID_PROPERTY));
    Manifests manifests = new Manifests(store, later);
    List<ManifestFile> dataManifests =
        later.snapshots().stream()
            .flatMap(other -> manifests.listLiveManifests(other, ManifestContent.DATA).stream())
            .distinct()
            .toList();
    return manifests
        .mapDataFiles(
            dataManifests,
            file ->
                Objects.equals(file.fileSequenceNumber(), snapshot.sequenceNumber())
                    && file.location().contains(jobDirectory))
        .contains(true);
  }
}
