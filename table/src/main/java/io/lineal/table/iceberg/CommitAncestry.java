package io.lineal.table.iceberg;

import io.lineal.core.table.JobLayout;
import io.lineal.storage.Store;
import io.lineal.table.commit.ConsistencyRecord;
import java.util.List;
import java.util.Objects;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.SnapshotUtil;

/**
 * Decides from a version of a table whether a proposed snapshot has applied, by one rule for both
 * catalogs. A table gives each sequence number to one snapshot, so a proposal whose number is taken
 * can no longer apply. The absence of a snapshot or of its files alone proves nothing, because
 * expiry and compaction remove both (F30, F33).
 */
final class CommitAncestry {
  private CommitAncestry() {}

  /** Decides from the list of snapshots alone, which also an old version of the table can give. */
  static CommitOutcome findOutcomeInSnapshots(Snapshot proposed, TableMetadata table) {
    Long id = proposed.snapshotId();
    if (table.snapshot(id) != null
        || table.snapshots().stream().anyMatch(other -> id.equals(other.parentId()))) {
      return CommitOutcome.APPLIED;
    }
    if (table.lastSequenceNumber() < proposed.sequenceNumber()) {
      return CommitOutcome.PENDING;
    }
    return isBypassed(proposed, table)
            || table.snapshots().stream()
                .anyMatch(other -> other.sequenceNumber() == proposed.sequenceNumber())
        ? CommitOutcome.IMPOSSIBLE
        : CommitOutcome.UNDECIDED;
  }

  /** Also reads the manifests of {@code table}, which must be the current version. */
  static CommitOutcome findOutcome(Store store, Snapshot proposed, TableMetadata table) {
    CommitOutcome outcome = findOutcomeInSnapshots(proposed, table);
    if (outcome != CommitOutcome.UNDECIDED) {
      return outcome;
    }
    // Manifests and files outlive their snapshot, and keep its sequence number.
    Manifests manifests = new Manifests(store, table);
    List<ManifestFile> allManifests =
        table.snapshots().stream()
            .flatMap(other -> manifests.listManifests(other).stream())
            .filter(manifest -> manifest.sequenceNumber() >= proposed.sequenceNumber())
            .distinct()
            .toList();
    if (allManifests.stream()
            .anyMatch(manifest -> Objects.equals(manifest.snapshotId(), proposed.snapshotId()))
        || hasDataFile(manifests, allManifests, proposed)) {
      return CommitOutcome.APPLIED;
    }
    return allManifests.stream()
            .anyMatch(manifest -> manifest.sequenceNumber() == proposed.sequenceNumber())
        ? CommitOutcome.IMPOSSIBLE
        : CommitOutcome.UNDECIDED;
  }

  /** Returns whether the main branch is known from before the proposal until now, without it. */
  private static boolean isBypassed(Snapshot proposed, TableMetadata table) {
    if (table.currentSnapshot() == null) {
      return table.snapshotLog().isEmpty() && table.snapshots().isEmpty();
    }
    for (Snapshot ancestor :
        SnapshotUtil.ancestorsOf(table.currentSnapshot().snapshotId(), table::snapshot)) {
      if (ancestor.sequenceNumber() < proposed.sequenceNumber()
          || (proposed.parentId() != null && proposed.parentId().equals(ancestor.parentId()))) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasDataFile(
      Manifests manifests, List<ManifestFile> allManifests, Snapshot proposed) {
    String jobDirectory =
        "/%s%s/"
            .formatted(
                JobLayout.JOB_DIRECTORY_PREFIX,
                proposed.summary().get(ConsistencyRecord.JOB_ID_PROPERTY));
    return manifests
        .mapDataFiles(
            allManifests.stream()
                .filter(manifest -> manifest.content() == ManifestContent.DATA)
                .toList(),
            file ->
                Objects.equals(file.fileSequenceNumber(), proposed.sequenceNumber())
                    && file.location().contains(jobDirectory))
        .contains(true);
  }
}
