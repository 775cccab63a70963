package io.lineal.table.maintenance;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.storage.Volumes;
import io.lineal.table.commit.ConsistencyRecord;
import io.lineal.table.commit.RecordCopies;
import io.lineal.table.iceberg.ExpiryIntents;
import io.lineal.table.iceberg.Manifests;
import io.lineal.table.iceberg.Relocation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/** Deletes the files that only expired snapshots name. A running job's files are in no snapshot. */
final class ExpiredFiles {
  private ExpiredFiles() {}

  /**
   * Completes the {@link ExpiryIntents}. {@code table} must be loaded after the commit, which a
   * REST catalog may have applied to a newer version.
   */
  static DeletedFiles deleteFiles(Store store, TableMetadata table) {
    Map<String, ExpiryIntents.Removal> intents = ExpiryIntents.readIntents(store, table);
    Map<Long, Snapshot> expired = new HashMap<>();
    intents.values().stream()
        .flatMap(removal -> removal.snapshots().stream())
        .filter(snapshot -> table.snapshot(snapshot.snapshotId()) == null)
        .forEach(snapshot -> expired.put(snapshot.snapshotId(), snapshot));
    if (expired.isEmpty()) {
      return DeletedFiles.NONE;
    }
    List<List<String>> batches = findExpiredUris(store, table, expired.values());
    batches.addFirst(findExpiredStatistics(table, intents.values()));
    DeletedFiles counts =
        countFiles(batches, new Manifests(store, table).collectRemainingDeletes(expired.values()));
    batches.forEach(store::deleteObjects);
    batches.stream()
        .flatMap(List::stream)
        .map(uri -> RecordCopies.isCopyUri(uri) ? JobRecords.getDirectoryUri(uri) : uri)
        .filter(JobRecords::isJobFile)
        .map(JobRecords::getDirectoryUri)
        .distinct()
        .forEach(store::deleteEmptyDirectories);
    intents
        .values()
        .removeIf(
            removal ->
                !removal.snapshots().stream()
                    .map(Snapshot::snapshotId)
                    .allMatch(expired::containsKey));
    store.deleteObjects(List.copyOf(intents.keySet()));
    return counts;
  }

  /**
   * The batches start with statistics and with data and delete files, and end with manifests and
   * their lists.
   */
  private static DeletedFiles countFiles(
      List<List<String>> batches, Map<String, FileContent> deleteContents) {
    List<FileContent> contents =
        batches.get(1).stream()
            .map(uri -> deleteContents.getOrDefault(uri, FileContent.DATA))
            .toList();
    return new DeletedFiles(
        Collections.frequency(contents, FileContent.DATA),
        Collections.frequency(contents, FileContent.POSITION_DELETES),
        Collections.frequency(contents, FileContent.EQUALITY_DELETES),
        batches.get(batches.size() - 2).size(),
        batches.getLast().size(),
        batches.getFirst().size(),
        batches.stream().mapToInt(List::size).sum());
  }

  private static List<String> findExpiredStatistics(
      TableMetadata table, Collection<ExpiryIntents.Removal> removals) {
    Set<String> retainedNames =
        ExpiryIntents.listStatisticsUris(table, table.snapshots()).stream()
            .map(Uris::getFileName)
            .collect(Collectors.toSet());
    return removals.stream()
        .flatMap(removal -> removal.statisticsUris().stream())
        .filter(uri -> uri.startsWith(Uris.normalizeUri(table.location()) + "/"))
        .filter(uri -> !retainedNames.contains(Uris.getFileName(uri)))
        .distinct()
        .toList();
  }

  /** Returns batches of URIs, each of which is found through later batches only. */
  private static List<List<String>> findExpiredUris(
      Store store, TableMetadata table, Collection<Snapshot> expired) {
    Manifests manifests = new Manifests(store, table);
    Set<String> retainedUris = manifests.collectReachableUris(table.snapshots());
    checkMounted(retainedUris);
    // Compared by name, so that another spelling of a retained file's directory is safe (F34).
    Set<String> retainedNames =
        retainedUris.stream().map(ExpiredFiles::getShortName).collect(Collectors.toSet());
    Set<String> retainedGroupNames =
        groupFiles(retainedUris).keySet().stream()
            .map(FileGroup::getShortName)
            .collect(Collectors.toSet());
    List<Set<String>> levels = manifests.collectRemainingUris(expired);
    Set<String> expiredUris =
        levels.stream()
            .flatMap(Set::stream)
            .filter(uri -> !retainedNames.contains(getShortName(uri)))
            .collect(Collectors.toSet());
    // A file that was imported from elsewhere, even from another Lineal table, is not this table's.
    String tablePrefix = Uris.normalizeUri(table.location()) + "/";
    Map<String, String> ownUrisByNamedUri = new HashMap<>();
    expiredUris.stream()
        .filter(uri -> uri.startsWith(tablePrefix))
        .forEach(uri -> ownUrisByNamedUri.put(uri, uri));
    Map<FileGroup, List<String>> expiredUrisByGroup = groupFiles(expiredUris);
    Set<String> recordUris = new LinkedHashSet<>();
    Map<String, ConsistencyRecord> records = JobRecords.readRecords(store, table, expiredUris);
    records.forEach(
        (recordUri, record) -> {
          FileGroup group = FileGroup.findForRecord(record);
          List<String> recordedUris =
              Stream.concat(
                      record.listUris().stream().filter(expiredUris::contains),
                      expiredUrisByGroup.getOrDefault(group, List.of()).stream())
                  .toList();
          // An earlier release named files by a link, which may now lead to a backup.
          String listUri = record.metadataUris().getFirst();
          String writtenPrefix = listUri.substring(0, listUri.lastIndexOf("/metadata/") + 1);
          boolean isAtWrittenLocation = recordUri.startsWith(writtenPrefix + "metadata/");
          Relocation relocation =
              new Relocation(writtenPrefix, isAtWrittenLocation ? writtenPrefix : tablePrefix);
          recordedUris.forEach(
              uri -> ownUrisByNamedUri.putIfAbsent(uri, relocation.resolveUri(uri)));
          // A record that names no expired file may belong to a commit in progress.
          if (!recordedUris.isEmpty()
              && (group == null
                  || (!retainedGroupNames.contains(group.getShortName())
                      && isDecided(table, record)))
              && record.listUris().stream()
                  .map(ExpiredFiles::getShortName)
                  .noneMatch(retainedNames::contains)) {
            // A copy in a data directory is not found once the job's data files have expired.
            ConsistencyRecord.Publication publication = record.publication();
            if (publication != null
                && publication.tableUuid().equals(table.uuid())
                && !publication.copyUri().startsWith(writtenPrefix)
                && store.findObject(publication.copyUri()) != null) {
              recordUris.add(publication.copyUri());
            }
            recordUris.add(recordUri);
          }
        });
    List<List<String>> batches = new ArrayList<>();
    levels.forEach(
        uris ->
            batches.add(
                uris.stream().map(ownUrisByNamedUri::get).filter(Objects::nonNull).toList()));
    batches.add(1, findExpiredInputLists(records, recordUris));
    batches.add(2, List.copyOf(recordUris));
    return batches;
  }

  /** A list is beside its record, and a job's commits to one table can share it. */
  private static List<String> findExpiredInputLists(
      Map<String, ConsistencyRecord> records, Set<String> expiredRecordUris) {
    Set<String> expiredUris = new HashSet<>();
    Set<String> retainedUris = new HashSet<>();
    records.forEach(
        (recordUri, record) ->
            record
                .streamInputListUris()
                .map(
                    uri ->
                        Uris.resolveUri(
                            JobRecords.getDirectoryUri(recordUri), Uris.getFileName(uri)))
                .forEach(
                    expiredRecordUris.contains(recordUri) ? expiredUris::add : retainedUris::add));
    expiredUris.removeAll(retainedUris);
    return List.copyOf(expiredUris);
  }

  /** A job's later commit to the table shares the file group of its earlier one. */
  private static boolean isDecided(TableMetadata table, ConsistencyRecord record) {
    return Objects.requireNonNull(record.publication()).sequenceNumber()
        <= table.lastSequenceNumber();
  }

  private static Map<FileGroup, List<String>> groupFiles(Set<String> uris) {
    Map<FileGroup, List<String>> urisByGroup = new HashMap<>();
    for (String uri : uris) {
      FileGroup group = FileGroup.findForFile(uri);
      if (group != null) {
        urisByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(uri);
      }
    }
    return urisByGroup;
  }

  /** A deletion below an empty mount point succeeds, after which nothing would name the file. */
  private static void checkMounted(Set<String> retainedUris) {
    for (String uri : retainedUris.stream().map(JobRecords::getDirectoryUri).distinct().toList()) {
      if (Volumes.resemblesMountPoint(uri)) {
        throw new LinealException(
            ErrorCode.STORE_UNAVAILABLE,
            "No expired file was deleted, because the table's directory %s is empty or missing. Mount it and repeat the command; if its files are lost, create any file there"
                .formatted(uri));
      }
    }
  }

  private static String getShortName(String uri) {
    return Uris.getFileName(JobRecords.getDirectoryUri(uri)) + "/" + Uris.getFileName(uri);
  }
}
