package io.lineal.table.write;

import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.iceberg.Manifests;
import io.lineal.table.iceberg.MarkerProperties;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/**
 * What the current version of a table has from one job. The job's log cannot tell, because it may
 * be a copy or a restored backup. Only snapshots after the job's submit are read.
 */
public final class JobSnapshots {
  private final Store store;
  private final String jobId;
  private final TableTarget target;
  private final TableMetadata table;
  private final long baseSequenceNumber;

  public JobSnapshots(Store store, String jobId, TableTarget target, TableMetadata table) {
    this.store = store;
    this.jobId = jobId;
    this.target = target;
    this.table = table;
    this.baseSequenceNumber = target.base() == null ? 0 : target.base().lastSequenceNumber();
  }

  /** Returns whether the table has a snapshot of the job, or may have expired one. */
  public static boolean mayHaveCommit(Store store, String jobId, TableTarget target) {
    TableMetadata table = CatalogRegistry.openTable(store, target).loadMetadata();
    if (table == null) {
      return false;
    }
    JobSnapshots snapshots = new JobSnapshots(store, jobId, target, table);
    return !snapshots.listOwnSnapshots().isEmpty() || snapshots.hasExpiredSnapshot();
  }

  /** Returns whether this is the table that the job saw at submit, and no older version of it. */
  public boolean followsSubmit() {
    if (target.base() != null) {
      return Objects.equals(target.base().uuid(), table.uuid())
          && table.lastSequenceNumber() >= baseSequenceNumber;
    }
    return target.baseSnapshotId() == null || table.snapshot(target.baseSnapshotId()) != null;
  }

  /** Returns whether this is the table of a commit, at or after the commit's sequence number. */
  public boolean followsCommit(TableCommit commit) {
    return commit.tableUuid() == null
        ? table.snapshot(commit.snapshotId()) != null
        : hasReached(commit.tableUuid(), commit.sequenceNumber());
  }

  boolean hasReached(String tableUuid, long sequenceNumber) {
    return tableUuid.equals(table.uuid()) && table.lastSequenceNumber() >= sequenceNumber;
  }

  /** Returns the job's snapshots that have not expired, oldest first. */
  public List<Snapshot> listOwnSnapshots() {
    return selectOwnSnapshots(listLaterSnapshots());
  }

  List<Snapshot> selectOwnSnapshots(Collection<Snapshot> snapshots) {
    return snapshots.stream()
        .filter(snapshot -> isOfJob(snapshot, jobId))
        .sorted(Comparator.comparingLong(Snapshot::sequenceNumber))
        .toList();
  }

  static boolean isOfJob(Snapshot snapshot, String jobId) {
    return snapshot.summary() != null
        && jobId.equals(snapshot.summary().get(MarkerProperties.JOB_ID_PROPERTY));
  }

  /** Returns the snapshots after the job's submit that have not expired. */
  public List<Snapshot> listLaterSnapshots() {
    return table.snapshots().stream()
        .filter(snapshot -> snapshot.sequenceNumber() > baseSequenceNumber)
        .toList();
  }

  /** Returns whether a snapshot after the job's submit has expired, which may have been its own. */
  public boolean hasExpiredSnapshot() {
    return hasExpiredSnapshotAfter(baseSequenceNumber);
  }

  private boolean hasExpiredSnapshotAfter(long sequenceNumber) {
    return table.snapshots().stream()
            .mapToLong(Snapshot::sequenceNumber)
            .filter(number -> number > sequenceNumber)
            .distinct()
            .count()
        < table.lastSequenceNumber() - sequenceNumber;
  }

  /**
   * Returns the URIs of the files that {@code snapshots} reach and that the job may have written.
   */
  private Set<String> collectReachableUris(List<Snapshot> snapshots) {
    return new Manifests(store, table)
        .collectReachableUris(
            snapshots, manifest -> manifest.sequenceNumber() > baseSequenceNumber);
  }

  /**
   * Names are unique within a job and, unlike URIs, have one spelling. Earlier releases gave the
   * files of different jobs the same names, so those in another job's directory are omitted.
   */
  public Set<String> collectReachableNames(List<Snapshot> snapshots) {
    return collectReachableUris(snapshots).stream()
        .filter(uri -> uri.contains(jobId) || !JobLayout.JOB_FILE.matcher(uri).find())
        .map(Uris::getFileName)
        .collect(Collectors.toSet());
  }
}
