package io.lineal.table;

import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.iceberg.IcebergErrors;
import io.lineal.table.iceberg.Manifests;
import io.lineal.table.iceberg.StoreFileIO;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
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

  /**
   * Returns whether a snapshot of one of {@code versions} is the job's, or expired unlisted and may
   * have left files of the job in its table.
   */
  static boolean mayHaveJobSnapshot(Store store, Stream<TableMetadata> versions, String jobId) {
    Map<String, List<TableMetadata>> lastVersionsByUuid = new HashMap<>();
    Map<String, Set<Long>> otherJobsNumbersByUuid = new HashMap<>();
    for (TableMetadata version : (Iterable<TableMetadata>) versions::iterator) {
      if (hasJobSnapshot(version, jobId)) {
        return true;
      }
      List<TableMetadata> lastVersions =
          lastVersionsByUuid.computeIfAbsent(version.uuid(), _ -> new ArrayList<>());
      lastVersions.add(version);
      // A rejected commit leaves a file too, whose number follows that of the current version.
      long lastNumber = getLastNumber(lastVersions);
      lastVersions.removeIf(other -> other.lastSequenceNumber() < lastNumber - 1);
      version.snapshots().stream()
          .map(Snapshot::sequenceNumber)
          .filter(number -> number > 0)
          .forEach(
              otherJobsNumbersByUuid.computeIfAbsent(version.uuid(), _ -> new HashSet<>())::add);
    }
    return lastVersionsByUuid.entrySet().stream()
        .anyMatch(
            entry ->
                otherJobsNumbersByUuid.getOrDefault(entry.getKey(), Set.of()).size()
                        < getLastNumber(entry.getValue())
                    && entry.getValue().stream()
                        .filter(last -> !isSuperseded(store, last, entry.getValue()))
                        .anyMatch(last -> mayReachJobFile(store, last, jobId)));
  }

  private static long getLastNumber(List<TableMetadata> versions) {
    return versions.stream().mapToLong(TableMetadata::lastSequenceNumber).max().orElse(0);
  }

  /** A successor's file alone may be of a rejected commit, but a deleted manifest list is not. */
  private static boolean isSuperseded(
      Store store, TableMetadata version, List<TableMetadata> others) {
    return others.stream()
            .anyMatch(other -> other.lastUpdatedMillis() > version.lastUpdatedMillis())
        && version.snapshots().stream()
            .map(Snapshot::manifestListLocation)
            .anyMatch(uri -> uri != null && store.findObject(Uris.normalizeUri(uri)) == null);
  }

  private static boolean mayReachJobFile(Store store, TableMetadata version, String jobId) {
    try {
      return new Manifests(store, version)
          .collectReachableUris(version.snapshots()).stream()
              .anyMatch(uri -> uri.contains("/" + JobLayout.JOB_DIRECTORY_PREFIX + jobId + "/"));
    } catch (ObjectChangedException _) {
      // The table has a later version, which may be at another location.
      return true;
    }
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
