package io.lineal.table.maintenance;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.expiry.DeletedFiles;
import io.lineal.table.expiry.SnapshotExpiry;
import io.lineal.table.iceberg.MarkerProperties;
import io.lineal.table.iceberg.Relocation;
import io.lineal.table.scan.IcebergTable;
import io.lineal.table.scan.TableResolver;
import io.lineal.transaction.Marker;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** History, verification and snapshot expiry of one Iceberg table. */
public final class TableMaintenance {
  /** What an expiry removed. */
  public record Expiry(List<Long> snapshotIds, int fileCount) {}

  private static final Duration PREPARED_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final Store store;
  private final String name;
  private final CatalogTable catalogTable;
  private final SnapshotExpiry expiry;
  private final @Nullable Long definedSnapshotId;

  /** {@code definitions} maps NAME to PATH[?options]. */
  public TableMaintenance(
      Store store, String name, Map<String, String> definitions, @Nullable String warehouse) {
    this.store = store;
    this.name = name;
    TableResolver resolver = new TableResolver(store, definitions, warehouse);
    this.catalogTable = resolver.getCatalog(name);
    this.expiry = new SnapshotExpiry(store, name, catalogTable);
    this.definedSnapshotId = resolver.getDefinition(name).findSnapshotId();
  }

  public TableMaintenance(Store store, TableTarget target) {
    this.store = store;
    this.name = target.name();
    this.catalogTable = CatalogRegistry.openTable(store, target);
    this.expiry = new SnapshotExpiry(store, name, catalogTable);
    this.definedSnapshotId = null;
  }

  /** Returns the snapshots that have not expired, oldest first. */
  public List<SnapshotInfo> listHistory() {
    TableMetadata table = expiry.loadTable();
    // Users check here whether a killed run has committed, and other engines must then agree.
    if (catalogTable.lacksVersionHint()
        || (table.currentSnapshot() != null
            && SnapshotInfo.create(table.currentSnapshot(), null)
                .summary()
                .containsKey(MarkerProperties.JOB_ID_PROPERTY))) {
      catalogTable.tryUpdateVersionHint();
    }
    return table.snapshots().stream()
        .sorted(SnapshotExpiry.SNAPSHOT_ORDER)
        .map(snapshot -> SnapshotInfo.create(snapshot, table.currentSnapshot()))
        .toList();
  }

  /** Returns whether {@code target} is this table. Its job may use another name or address. */
  public boolean isTarget(TableTarget target) {
    TableMetadata table = catalogTable.loadMetadata();
    if (table != null && target.base() != null) {
      return Objects.equals(target.base().uuid(), table.uuid());
    }
    return target.name().equalsIgnoreCase(name)
        || target.getAddress().equals(catalogTable.getAddress());
  }

  /** Verifies a snapshot; null selects the one that queries of the table read. */
  public Verification verifySnapshot(@Nullable Long snapshotId) {
    TableMetadata table = expiry.loadTable();
    Long selectedId = snapshotId != null ? snapshotId : definedSnapshotId;
    Snapshot snapshot =
        selectedId == null
            ? table.currentSnapshot()
            : IcebergTable.getSnapshot(name, table, selectedId);
    if (snapshot == null) {
      throw new LinealException(
          ErrorCode.TABLE_NOT_FOUND, "Table %s has no snapshot to verify".formatted(name));
    }
    return new SnapshotVerifier(store, table).verifySnapshot(snapshot);
  }

  /**
   * Removes the snapshots, branches and tags that Iceberg's retention rules expire, then deletes
   * the files that only they name.
   *
   * @param cutoff overrides the table property {@code history.expire.max-snapshot-age-ms}
   * @param retainedCount overrides the table property {@code history.expire.min-snapshots-to-keep}
   */
  public Expiry expireSnapshots(@Nullable Instant cutoff, @Nullable Integer retainedCount) {
    if (retainedCount != null && retainedCount < 1) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Expiry must retain at least 1 snapshot, not " + retainedCount);
    }
    if (definedSnapshotId != null) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Table %s has the option snapshot, so it is read-only; omit the option to expire its snapshots"
              .formatted(name));
    }
    catalogTable.verifyAtomicCommit(expiry.loadTable());
    List<Long> snapshotIds = expiry.commitExpiry(this::loadUnpreparedTable, cutoff, retainedCount);
    Set<Long> restoredIds = new HashSet<>();
    int fileCount = expiry.deleteExpiredFiles(() -> {}, restoredIds::add).totalCount();
    return new Expiry(
        snapshotIds.stream().filter(id -> !restoredIds.contains(id)).toList(), fileCount);
  }

  /**
   * A prepared transaction repeats its conflict check when it publishes this table. If a snapshot
   * that it has read or names had expired by then, it would stay half published.
   */
  private TableMetadata loadUnpreparedTable() {
    long deadlineNanos = System.nanoTime() + PREPARED_TIMEOUT.toNanos();
    while (true) {
      TableMetadata table = expiry.loadTable();
      Marker prepared =
          MarkerProperties.listMarkers(table).stream()
              .filter(marker -> marker.state() == Marker.State.PREPARED)
              .filter(marker -> TableTransactions.isUnfinished(store, marker))
              .findFirst()
              .orElse(null);
      if (prepared == null || Relocation.create(table).isCopy()) {
        return table;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new LinealException(
            ErrorCode.COMMIT_CONFLICT,
            "No snapshot of table %s has expired, because transaction %s has not finished within %d s. Run the command again, or see: lineal transaction list"
                .formatted(name, prepared.transactionId(), PREPARED_TIMEOUT.toSeconds()));
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  /** Deletes the files of the snapshots that any expiry has removed so far. */
  public DeletedFiles deleteExpiredFiles(Runnable progressListener) {
    return expiry.deleteExpiredFiles(progressListener, _ -> {});
  }
}
