package io.lineal.table.ddl;

import io.lineal.table.commit.TableChanges;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;

/** Lets Iceberg's update classes commit to metadata in memory. They need no file. */
final class MemoryOperations implements TableOperations {
  private TableMetadata metadata;

  MemoryOperations(TableMetadata metadata) {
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

  /** Keeps the location of the metadata file, by which a scan recognizes a moved table. */
  @Override
  public void commit(TableMetadata base, TableMetadata updated) {
    metadata = TableChanges.keepLocation(updated, base);
  }

  @Override
  public FileIO io() {
    throw new UnsupportedOperationException("A change of a definition reads no file");
  }

  @Override
  public String metadataFileLocation(String fileName) {
    throw new UnsupportedOperationException("A change of a definition writes no file");
  }

  @Override
  public LocationProvider locationProvider() {
    throw new UnsupportedOperationException("A change of a definition writes no file");
  }
}
