package io.lineal.table.expiry;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.Store;
import io.lineal.table.catalog.CatalogCapability;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.catalog.ExpiryIntents;
import io.lineal.table.iceberg.IcebergErrors;
import io.lineal.table.iceberg.TableChanges;
import io.lineal.table.location.TableLocations;
import io.lineal.table.write.StagingOperations;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.jspecify.annotations.Nullable;

/**
 * Expires the snapshots of one table in two steps. {@link #commitExpiry} stores an intent and
 * removes the snapshots from the metadata. {@link #deleteExpiredFiles} then deletes the files of
 * all stored intents, and so also completes an expiry that was interrupted.
 */
public final class SnapshotExpiry {
  private static final int MAX_ATTEMPT_COUNT = 100;
  private static final Duration DEFAULT_MAX_AGE = Duration.ofDays(7);
  public static final Comparator<Snapshot> SNAPSHOT_ORDER =
      Comparator.comparingLong(Snapshot::sequenceNumber)
          .thenComparingLong(Snapshot::timestampMillis);

  private final Store store;
  private final String name;
  private final CatalogTable catalogTable;

  public SnapshotExpiry(Store store, String name, CatalogTable catalogTable) {
    this.store = store;
    this.name = name;
    this.catalogTable = catalogTable;
  }

  /** For an export's staging table, whose transactions depend only on its current snapshot. */
  public void expireEarlierSnapshots() {
    var _ = commitExpiry(this::loadTable, Instant.ofEpochMilli(Long.MAX_VALUE), 1);
    var _ = deleteExpiredFiles(() -> {}, _ -> {});
  }

  /** {@code restorationListener} gets each snapshot that a concurrent commit has kept in use. */
  public DeletedFiles deleteExpiredFiles(
      Runnable progressListener, LongConsumer restorationListener) {
    TableMetadata table = loadTable();
    for (int restorationCount = 0; ; ) {
      checkOwnsFiles(table);
      try {
        Map<String, ExpiryIntents.Removal> intents = ExpiryIntents.readIntents(store, table);
        RemovedReferences removed =
            catalogTable.hasCapability(CatalogCapability.COMPARE_AND_SWAP)
                ? null
                : RemovedReferences.findReferences(store, table, intents.values());
        if (removed != null) {
          if (++restorationCount > MAX_ATTEMPT_COUNT) {
            throw removed.createFailure("the table has changed during each attempt");
          }
          var _ = catalogTable.tryCommit(table, removed.restoreReferences(table));
          restorationListener.accept(removed.snapshotId());
          table = loadTable();
          continue;
        }
        DeletedFiles files = ExpiredFiles.deleteFiles(store, table, intents, progressListener);
        catalogTable.expireVersions(table);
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
  public List<Long> commitExpiry(
      Supplier<TableMetadata> loader, @Nullable Instant cutoff, @Nullable Integer retainedCount) {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      TableMetadata base = loader.get();
      TableMetadata updated =
          IcebergErrors.translateErrors(
              catalogTable.getAddress(), () -> applyRetention(base, cutoff, retainedCount));
      List<Snapshot> expired =
          base.snapshots().stream()
              .filter(snapshot -> updated.snapshot(snapshot.snapshotId()) == null)
              .toList();
      if (!expired.isEmpty()) {
        ExpiryIntents.writeIntent(store, base, expired);
      }
      if (updated.changes().isEmpty() || catalogTable.tryCommit(base, updated)) {
        return expired.stream().map(Snapshot::snapshotId).toList();
      }
    }
    throw new LinealException(
        ErrorCode.COMMIT_CONFLICT,
        "Table %s changed during each of %d attempts to expire its snapshots; run the command again"
            .formatted(name, MAX_ATTEMPT_COUNT));
  }

  private void checkOwnsFiles(TableMetadata table) {
    if (!TableLocations.isSameDirectory(catalogTable.resolveWriteLocation(table), table.location())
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

  /** Throws TABLE_NOT_FOUND if the table is missing. */
  public TableMetadata loadTable() {
    TableMetadata table = catalogTable.loadMetadata();
    if (table == null) {
      throw new LinealException(
          ErrorCode.TABLE_NOT_FOUND,
          "Table %s: no Iceberg table is at %s".formatted(name, catalogTable.getAddress()));
    }
    return table;
  }
}
