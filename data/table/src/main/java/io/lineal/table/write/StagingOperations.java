package io.lineal.table.write;

import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.iceberg.StoreFileIO;
import io.lineal.table.iceberg.TableChanges;
import io.lineal.table.location.TableLocations;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;

/**
 * Lets Iceberg derive a change from given metadata and write its manifests, but never commit: its
 * own retry and cleanup logic has deleted committed files (F30, F31).
 */
public final class StagingOperations implements TableOperations {
  private TableMetadata metadata;
  private final FileIO io;
  private final String outputDirectory;
  private final long snapshotId;

  StagingOperations(Store store, TableMetadata metadata, String outputDirectory, long snapshotId) {
    this.metadata = metadata;
    this.io = new StoreFileIO(store);
    this.outputDirectory = outputDirectory;
    this.snapshotId = snapshotId;
  }

  /** Returns an id for a snapshot or a record, which stays positive if an index is added. */
  public static long createRandomId() {
    return UUID.randomUUID().getLeastSignificantBits() & (Long.MAX_VALUE >> 1);
  }

  /** Returns a table whose next snapshot has {@code snapshotId}. */
  public static Table createTable(
      Store store, TableMetadata metadata, String outputDirectory, long snapshotId) {
    return new BaseTable(
        new StagingOperations(store, metadata, outputDirectory, snapshotId), metadata.location());
  }

  /** Returns {@code table} after an Iceberg transaction, which is never committed. */
  public static TableMetadata previewTransaction(
      Store store, TableMetadata table, String outputDirectory, Consumer<Transaction> change) {
    return TableChanges.applyUpdate(
        table,
        base -> {
          Transaction transaction =
              createTable(store, base, outputDirectory, createRandomId()).newTransaction();
          change.accept(transaction);
          return ((HasTableOperations) transaction.table()).operations().current();
        });
  }

  /** Bases the next snapshot of an update on a later version of its table. */
  void setMetadata(TableMetadata metadata) {
    this.metadata = metadata;
  }

  @Override
  public TableMetadata current() {
    return metadata;
  }

  @Override
  public TableMetadata refresh() {
    return metadata;
  }

  @Override
  public void commit(TableMetadata base, TableMetadata updated) {
    throw new UnsupportedOperationException("A staged change is published by a transaction");
  }

  @Override
  public FileIO io() {
    return io;
  }

  @Override
  public String metadataFileLocation(String fileName) {
    return TableLocations.applyScheme(
        Uris.resolveUri(outputDirectory, fileName), metadata.location());
  }

  @Override
  public LocationProvider locationProvider() {
    return LocationProviders.locationsFor(outputDirectory, Map.of());
  }

  @Override
  public long newSnapshotId() {
    return snapshotId;
  }
}
