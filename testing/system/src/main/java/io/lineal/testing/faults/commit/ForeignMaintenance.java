package io.lineal.testing.faults.commit;

import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.maintenance.TableMaintenance;
import io.lineal.table.write.StagingOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.CloseableIterable;

/** Compacts and expires an unpartitioned table beside its writers. No operation changes a row. */
public final class ForeignMaintenance {
  private final Store store;
  private final CatalogTable catalog;
  private final String tableName;
  private final String warehouseAddress;

  public ForeignMaintenance(
      Store store, CatalogTable catalog, String tableName, String warehouseAddress) {
    this.store = store;
    this.catalog = catalog;
    this.tableName = tableName;
    this.warehouseAddress = warehouseAddress;
  }

  String getTableName() {
    return tableName;
  }

  String getWarehouseAddress() {
    return warehouseAddress;
  }

  boolean hasTable() {
    return catalog.loadMetadata() != null;
  }

  void appendNoFile() {
    commitSnapshot(table -> table.newFastAppend().apply());
  }

  /** Replaces each data file with a copy. */
  void compactTable() {
    commitSnapshot(
        table -> {
          RewriteFiles rewrite =
              table.newRewrite().validateFromSnapshot(table.currentSnapshot().snapshotId());
          try (CloseableIterable<FileScanTask> tasks = table.newScan().planFiles()) {
            for (FileScanTask task : tasks) {
              ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(task.length()));
              store.readRange(Uris.normalizeUri(task.file().location()), null, 0, content);
              String uri = table.locationProvider().newDataLocation(UUID.randomUUID() + ".parquet");
              store.putObject(Uris.normalizeUri(uri), List.of(content.flip()));
              rewrite
                  .deleteFile(task.file())
                  .addFile(DataFiles.builder(table.spec()).copy(task.file()).withPath(uri).build());
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          return rewrite.apply();
        });
  }

  /** Does what {@code lineal table expire --older-than 0s --retain-last 1} does. */
  void expireSnapshots() {
    new TableMaintenance(store, tableName, Map.of(), warehouseAddress)
        .expireSnapshots(Instant.now(), 1);
  }

  public void commitSnapshot(Function<Table, Snapshot> writer) {
    while (true) {
      TableMetadata base = Objects.requireNonNull(catalog.loadMetadata());
      long snapshotId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
      String directoryUri =
          Uris.resolveUri(Uris.normalizeUri(base.location()), "foreign/" + snapshotId);
      Snapshot snapshot =
          writer.apply(StagingOperations.createTable(store, base, directoryUri, snapshotId));
      TableMetadata updated =
          TableMetadata.buildFrom(base)
              .setBranchSnapshot(snapshot, SnapshotRef.MAIN_BRANCH)
              .build();
      if (catalog.tryCommit(base, updated)) {
        return;
      }
      store.deleteObjects(
          store.listObjects(directoryUri).stream().map(Store.ObjectInfo::uri).toList());
    }
  }
}
