package io.lineal.table.maintenance;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.TableResolver;
import io.lineal.table.commit.StagingOperations;
import io.lineal.table.commit.TableChanges;
import io.lineal.table.iceberg.IcebergErrors;
import io.lineal.table.iceberg.IcebergTable;
import io.lineal.table.iceberg.MetadataCatalog;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** History, verification and snapshot expiry of one Iceberg table. */
public final class TableMaintenance {
  /** What an expiry removed. */
  public record Expiry(List<Long> snapshotIds, int fileCount) {}

  private final Store store;
  private final String name;
  private final MetadataCatalog catalog;

  /** {@code definitions} maps NAME to PATH[?options]. */
  public TableMaintenance(
      Store store, String name, Map<String, String> definitions, @Nullable String warehouse) {
    this.store = store;
    this.name = name;
    this.catalog = new TableResolver(store, definitions, warehouse).getCatalog(name);
  }

  /** Returns the snapshots that have not expired, oldest first. */
  public List<SnapshotInfo> listHistory() {
    TableMetadata table = loadTable();
    return table.snapshots().stream()
        .sorted(
            Comparator.comparingLong(Snapshot::sequenceNumber)
                .thenComparingLong(Snapshot::timestampMillis))
        .map(snapshot -> SnapshotInfo.create(snapshot, table.currentSnapshot()))
        .toList();
  }

  /** Verifies a snapshot; null selects the current one. */
  public Verification verifySnapshot(@Nullable Long snapshotId) {
    TableMetadata table = loadTable();
    Snapshot snapshot =
        snapshotId == null
            ? table.currentSnapshot()
            : IcebergTable.getSnapshot(name, table, snapshotId);
    if (snapshot == null) {
      throw new LinealException(
          ErrorCode.TABLE_NOT_FOUND, "Table %s has no snapshot to verify".formatted(name));
    }
    return new SnapshotVerifier(store, table).verifySnapshot(snapshot);
  }

  /**
   * Removes snapshots older than {@code cutoff}, then deletes the files that only they name. The
   * newest {@code retainedCount} snapshots stay, and so do those of branches and tags.
   */
  public Expiry expireSnapshots(Instant cutoff, int retainedCount) {
    if (retainedCount < 1) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Expiry must retain at least 1 snapshot, not " + retainedCount);
    }
    while (true) {
      TableMetadata base = loadTable();
      List<Snapshot> expired = selectSnapshots(base, cutoff, retainedCount);
      if (expired.isEmpty()) {
        return new Expiry(List.of(), 0);
      }
      TableMetadata updated = TableChanges.startChange(base).removeSnapshots(expired).build();
      List<String> uris = ExpiredFiles.findExpiredUris(store, base, updated, expired);
      if (catalog.applyProposal(catalog.proposeChange(base, updated))) {
        store.deleteObjects(uris);
        uris.stream()
            .filter(JobRecords::isJobFile)
            .map(JobRecords::getDirectoryUri)
            .distinct()
            .forEach(store::deleteEmptyDirectories);
        return new Expiry(expired.stream().map(Snapshot::snapshotId).toList(), uris.size());
      }
    }
  }

  private List<Snapshot> selectSnapshots(TableMetadata table, Instant cutoff, int retainedCount) {
    String location = catalog.resolveWriteLocation(table);
    if (!location.equals(Uris.normalizeUri(table.location()))
        || !table.propertyAsBoolean("gc.enabled", true)) {
      throw IcebergErrors.createUnsupportedException(
          name,
          "may share its files: it has gc.enabled=false, or is a copy of or link to %s"
              .formatted(table.location()));
    }
    // Iceberg counts only ancestors as retained, but a schema change starts a new ancestry.
    Set<Snapshot> newest =
        table.snapshots().stream()
            .sorted(Comparator.comparingLong(Snapshot::sequenceNumber).reversed())
            .limit(retainedCount)
            .collect(Collectors.toSet());
    return StagingOperations.createTable(store, table, location, 0)
        .expireSnapshots()
        .expireOlderThan(cutoff.toEpochMilli())
        .retainLast(retainedCount)
        .apply()
        .stream()
        .filter(snapshot -> !newest.contains(snapshot))
        .toList();
  }

  private TableMetadata loadTable() {
    TableMetadata table = catalog.loadMetadata();
    if (table == null) {
      throw new LinealException(
          ErrorCode.TABLE_NOT_FOUND,
          "Table %s: no Iceberg table is at %s".formatted(name, catalog.getAddress()));
    }
    return table;
  }
}
