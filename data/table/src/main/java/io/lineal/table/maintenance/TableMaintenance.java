package io.lineal.table.maintenance;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.Store;
import io.lineal.table.catalog.ExpiryIntents;
import io.lineal.table.catalog.MetadataCatalog;
import io.lineal.table.catalog.directory.DirectoryCatalog;
import io.lineal.table.catalog.directory.VersionExpiry;
import io.lineal.table.iceberg.IcebergErrors;
import io.lineal.table.iceberg.MarkerProperties;
import io.lineal.table.iceberg.Relocation;
import io.lineal.table.iceberg.TableChanges;
import io.lineal.table.location.TableLocations;
import io.lineal.table.scan.IcebergTable;
import io.lineal.table.scan.TableResolver;
import io.lineal.table.write.ConsistencyRecord;
import io.lineal.table.write.StagingOperations;
import io.lineal.transaction.Marker;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.jspecify.annotations.Nullable;

/** History, verification and snapshot expiry of one Iceberg table. */
public final class TableMaintenance {
  /** What an expiry removed. */
  public record Expiry(List<Long> snapshotIds, int fileCount) {}

  private static final int MAX_ATTEMPT_COUNT = 100;
  private static final Duration PREPARED_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration DEFAULT_MAX_AGE = Duration.ofDays(7);
  private static final Comparator<Snapshot> SNAPSHOT_ORDER =
      Comparator.comparingLong(Snapshot::sequenceNumber)
          .thenComparingLong(Snapshot::timestampMillis);

  private final Store store;
  private final String name;
  private final MetadataCatalog catalog;
  private final @Nullable Long definedSnapshotId;

  /** {@code definitions} maps NAME to PATH[?options]. */
  public TableMaintenance(
      Store store, String name, Map<String, String> definitions, @Nullable String warehouse) {
    this.store = store;
    this.name = name;
    TableResolver resolver = new TableResolver(store, definitions, warehouse);
    this.catalog = resolver.getCatalog(name);
    this.definedSnapshotId = resolver.getDefinition(name).findSnapshotId();
  }

  public TableMaintenance(Store store, TableTarget target) {
    this.store = store;
    this.name = target.name();
    this.catalog = MetadataCatalog.openForTarget(store, target);
    this.definedSnapshotId = null;
  }

  /** Returns the snapshots that have not expired, oldest first. */
  public List<SnapshotInfo> listHistory() {
    TableMetadata table = loadTable();
    // Users check here whether a killed run has committed, and other engines must then agree.
    if (catalog instanceof DirectoryCatalog directory
        && (!directory.hasVersionHint()
            || (table.currentSnapshot() != null
                && SnapshotInfo.create(table.currentSnapshot(), null)
                    .summary()
                    .containsKey(ConsistencyRecord.JOB_ID_PROPERTY)))) {
      directory.tryUpdateVersionHint();
    }
    return table.snapshots().stream()
        .sorted(SNAPSHOT_ORDER)
        .map(snapshot -> SnapshotInfo.create(snapshot, table.currentSnapshot()))
        .toList();
  }

  /** Returns whether {@code target} is this table. Its job may use another name or address. */
  public boolean isTarget(TableTarget target) {
    TableMetadata table = catalog.loadMetadata();
    if (table != null && target.base() != null) {
      return Objects.equals(target.base().uuid(), table.uuid());
    }
    return target.name().equalsIgnoreCase(name) || target.getAddress().equals(catalog.getAddress());
  }

  /** Verifies a snapshot; null selects the one that queries of the table read. */
  public Verification verifySnapshot(@Nullable Long snapshotId) {
    TableMetadata table = loadTable();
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
    List<Long> snapshotIds = commitExpiry(this::loadUnpreparedTable, cutoff, retainedCount);
    Set<Long> restoredIds = new HashSet<>();
    int fileCount = deleteExpiredFiles(() -> {}, restoredIds::add).totalCount();
    return new Expiry(
        snapshotIds.stream().filter(id -> !restoredIds.contains(id)).toList(), fileCount);
  }

  /** For an export's staging table, whose transactions depend only on its current snapshot. */
  public void expireEarlierSnapshots() {
    var _ = commitExpiry(this::loadTable, Instant.ofEpochMilli(Long.MAX_VALUE), 1);
    var _ = deleteExpiredFiles(() -> {});
  }

  /**
   * A prepared transaction repeats its conflict check when it publishes this table. If a snapshot
   * that it has read or names had expired by then, it would stay half published.
   */
  private TableMetadata loadUnpreparedTable() {
    long deadlineNanos = System.nanoTime() + PREPARED_TIMEOUT.toNanos();
    while (true) {
      TableMetadata table = loadTable();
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
    return deleteExpiredFiles(progressListener, _ -> {});
  }

  private DeletedFiles deleteExpiredFiles(
      Runnable progressListener, LongConsumer restorationListener) {
    TableMetadata table = loadTable();
    for (int restorationCount = 0; ; ) {
      checkOwnsFiles(table);
      try {
        Map<String, ExpiryIntents.Removal> intents = ExpiryIntents.readIntents(store, table);
        LostReferences lost =
            catalog instanceof DirectoryCatalog
                ? null
                : LostReferences.findReferences(store, table, intents.values());
        if (lost != null) {
          if (++restorationCount > MAX_ATTEMPT_COUNT) {
            throw lost.createFailure("the table has changed during each attempt");
          }
          var _ = catalog.tryCommit(table, lost.restoreReferences(table));
          restorationListener.accept(lost.snapshotId());
          table = loadTable();
          continue;
        }
        DeletedFiles files = ExpiredFiles.deleteFiles(store, table, intents, progressListener);
        if (catalog instanceof DirectoryCatalog directory) {
          VersionExpiry.emptyOldVersions(store, directory, table);
        }
        return files;
      } catch (ObjectChangedException e) {
        // A concurrent expiry may have removed a snapshot that this one retained.
        TableMetadata current = loadTable();
        if (table.snapshots().stream()
            .allMatch(old -> current.snapshot(old.snapshotId()) != null)) {
          throw e;
        }
        table = current;
      }
    }
  }

  /** Reads no manifest, so that an attempt is short enough to win against frequent commits. */
  private List<Long> commitExpiry(
      Supplier<TableMetadata> loader, @Nullable Instant cutoff, @Nullable Integer retainedCount) {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      TableMetadata base = loader.get();
      TableMetadata updated =
          IcebergErrors.translateErrors(
              catalog.getAddress(), () -> applyRetention(base, cutoff, retainedCount));
      List<Snapshot> expired =
          base.snapshots().stream()
              .filter(snapshot -> updated.snapshot(snapshot.snapshotId()) == null)
              .toList();
      if (!expired.isEmpty()) {
        ExpiryIntents.writeIntent(store, base, expired);
      }
      if (updated.changes().isEmpty() || catalog.tryCommit(base, updated)) {
        return expired.stream().map(Snapshot::snapshotId).toList();
      }
    }
    throw new LinealException(
        ErrorCode.COMMIT_CONFLICT,
        "Table %s changed during each of %d attempts to expire its snapshots; run the command again"
            .formatted(name, MAX_ATTEMPT_COUNT));
  }

  private void checkOwnsFiles(TableMetadata table) {
    if (!TableLocations.isSameDirectory(catalog.resolveWriteLocation(table), table.location())
        || !table.propertyAsBoolean(
            TableProperties.GC_ENABLED, TableProperties.GC_ENABLED_DEFAULT)) {
      throw IcebergErrors.createUnsupportedException(
          name,
          "may share its files: it has gc.enabled=false, or is a copy of %s"
              .formatted(table.location()));
    }
  }

  private TableMetadata applyRetention(
      TableMetadata table, @Nullable Instant cutoff, @Nullable Integer retainedCount) {
    checkOwnsFiles(table);
    int minSnapshotCount =
        Objects.requireNonNullElseGet(
            retainedCount, () -> table.propertyAsInt(TableProperties.MIN_SNAPSHOTS_TO_KEEP, 1));
    long cutoffMillis =
        cutoff != null
            ? cutoff.toEpochMilli()
            : System.currentTimeMillis()
                - table.propertyAsLong(
                    TableProperties.MAX_SNAPSHOT_AGE_MS, DEFAULT_MAX_AGE.toMillis());
    TableMetadata retained =
        StagingOperations.previewTransaction(
            store,
            table,
            table.location(),
            preview ->
                preview
                    .expireSnapshots()
                    .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
                    .expireOlderThan(cutoffMillis)
                    .retainLast(minSnapshotCount)
                    .commit());
    TableMetadata.Builder builder = TableChanges.startChange(table);
    table.refs().keySet().stream()
        .filter(ref -> !retained.refs().containsKey(ref))
        .forEach(builder::removeRef);
    // Iceberg counts only ancestors as retained, but replacing a table starts a new ancestry.
    List<Snapshot> expired =
        table.snapshots().stream()
            .sorted(SNAPSHOT_ORDER.reversed())
            .skip(minSnapshotCount)
            .filter(snapshot -> retained.snapshot(snapshot.snapshotId()) == null)
            .toList();
    return (expired.isEmpty() ? builder : builder.removeSnapshots(expired)).build();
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
