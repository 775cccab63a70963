package io.lineal.table;

import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import io.lineal.table.iceberg.IcebergErrors;
import io.lineal.table.iceberg.StoreFileIO;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tables that a job may have created under a name that they no longer have. A REST
 * catalog renames a table without moving its files, and a restored log lacks the table's UUID.
 */
final class RenamedTables {
  private RenamedTables() {}

  /**
   * Streams the table versions at the location of a new {@code target}, except those of {@code
   * current}. They include the versions of dropped tables.
   */
  static Stream<JobSnapshots> streamVersions(
      Store store, String jobId, TableTarget target, @Nullable TableMetadata current) {
    if (target.catalogUrl() == null || target.existedAtSubmit()) {
      return Stream.empty();
    }
    StoreFileIO io = new StoreFileIO(store);
    return store.listDirectory(target.location() + "/metadata").objects().stream()
        .map(Store.ObjectInfo::uri)
        .filter(uri -> uri.endsWith(".metadata.json"))
        .map(uri -> IcebergErrors.translateErrors(uri, () -> TableMetadataParser.read(io, uri)))
        .filter(table -> current == null || !Objects.equals(current.uuid(), table.uuid()))
        .map(table -> new JobSnapshots(store, jobId, target, table));
  }
}
