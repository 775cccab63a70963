package io.lineal.table;

import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import io.lineal.table.iceberg.IcebergErrors;
import io.lineal.table.iceberg.StoreFileIO;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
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
  static Stream<TableMetadata> streamVersions(
      Store store, TableTarget target, @Nullable TableMetadata current) {
    return target.catalogUrl() == null || target.existedAtSubmit()
        ? Stream.empty()
        : readVersions(store, target.location() + "/metadata")
            .filter(table -> current == null || !Objects.equals(current.uuid(), table.uuid()));
  }

  /** Returns whether a snapshot of one of {@code versions} is the job's, or expired unlisted. */
  static boolean mayHaveJobSnapshot(Stream<TableMetadata> versions, String jobId) {
    Map<String, Long> lastNumbersByUuid = new HashMap<>();
    Map<String, Set<Long>> otherJobsNumbersByUuid = new HashMap<>();
    for (TableMetadata version : (Iterable<TableMetadata>) versions::iterator) {
      if (hasJobSnapshot(version, jobId)) {
        return true;
      }
      lastNumbersByUuid.merge(version.uuid(), version.lastSequenceNumber(), Math::max);
      version.snapshots().stream()
          .map(Snapshot::sequenceNumber)
          .filter(number -> number > 0)
          .forEach(
              otherJobsNumbersByUuid.computeIfAbsent(version.uuid(), _ -> new HashSet<>())::add);
    }
    return lastNumbersByUuid.entrySet().stream()
        .anyMatch(
            entry ->
                otherJobsNumbersByUuid.getOrDefault(entry.getKey(), Set.of()).size()
                    < entry.getValue());
  }

  static boolean hasJobSnapshot(TableMetadata version, String jobId) {
    return version.snapshots().stream().anyMatch(snapshot -> JobSnapshots.isOfJob(snapshot, jobId));
  }

  /**
   * Returns whether the catalog has never created the table {@code uuid}. That it keeps the
   * metadata files of this name in {@code metadataDirectory} is known only if that of {@code
   * current} is there.
   */
  static boolean isNeverCreated(
      Store store, String metadataDirectory, String uuid, TableMetadata current) {
    Set<String> uuids =
        readVersions(store, metadataDirectory).map(TableMetadata::uuid).collect(Collectors.toSet());
    return uuids.contains(current.uuid()) && !uuids.contains(uuid);
  }

  private static Stream<TableMetadata> readVersions(Store store, String metadataDirectory) {
    StoreFileIO io = new StoreFileIO(store);
    return store.listDirectory(metadataDirectory).objects().stream()
        .map(Store.ObjectInfo::uri)
        .filter(uri -> uri.endsWith(".metadata.json"))
        .map(uri -> IcebergErrors.translateErrors(uri, () -> TableMetadataParser.read(io, uri)));
  }
}
