package io.lineal.table.iceberg;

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

  @Override
  public void commit(TableMetadata base, TableMetadata updated) {
    metadata = updated;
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
