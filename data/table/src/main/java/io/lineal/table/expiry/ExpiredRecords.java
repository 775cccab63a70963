package io.lineal.table.expiry;

import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.iceberg.Relocation;
import io.lineal.table.write.ConsistencyRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The consistency records of the jobs whose files an expiry may delete. They prove that a file
 * outside the table's directory is the table's, and expire with their last file.
 */
final class ExpiredRecords {
  private final Store store;
  private final TableMetadata table;
  private final String tablePrefix;
  private final Map<String, ConsistencyRecord> recordsByUri;
  private final Map<String, List<String>> recordUrisByFileUri = new HashMap<>();
  private final Map<FileGroup, List<String>> recordUrisByGroup = new HashMap<>();
  private final Set<String> listedNames = new HashSet<>();
  private final Set<String> retainedListedNames = new HashSet<>();
  private final Set<String> retainedGroupNames = new HashSet<>();

  /** The records that name an expired file. Any other may belong to a commit in progress. */
  private final Set<String> affectedRecordUris = new LinkedHashSet<>();

  /** {@code fileUris} has a file of each directory that can have an expired one. */
  ExpiredRecords(Store store, TableMetadata table, Collection<String> fileUris) {
    this.store = store;
    this.table = table;
    tablePrefix = Uris.normalizeUri(table.location()) + "/";
    recordsByUri = JobRecords.readRecords(store, table, fileUris);
    recordsByUri.forEach(
        (recordUri, record) -> {
          for (String uri : record.listUris()) {
            recordUrisByFileUri.computeIfAbsent(uri, _ -> new ArrayList<>()).add(recordUri);
            listedNames.add(ExpiredFiles.getShortName(uri));
          }
          FileGroup group = FileGroup.findForRecord(record);
          if (group != null) {
            recordUrisByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(recordUri);
          }
        });
  }

  void addRetainedFile(String uri) {
    String name = ExpiredFiles.getShortName(uri);
    if (listedNames.contains(name)) {
      retainedListedNames.add(name);
    }
    FileGroup group = FileGroup.findForFile(uri);
    if (group != null) {
      retainedGroupNames.add(group.getShortName());
    }
  }

  /** Returns the URI to delete, or null for a file that was imported, even from a Lineal table. */
  @Nullable String addExpiredFile(String uri) {
    List<String> recordUris = new ArrayList<>(recordUrisByFileUri.getOrDefault(uri, List.of()));
    recordUris.addAll(recordUrisByGroup.getOrDefault(FileGroup.findForFile(uri), List.of()));
    affectedRecordUris.addAll(recordUris);
    if (uri.startsWith(tablePrefix)) {
      return uri;
    }
    if (recordUris.isEmpty()) {
      return null;
    }
    // An earlier release named files by a link, which may now lead to a backup.
    String recordUri = recordUris.getFirst();
    String writtenPrefix = getWrittenPrefix(getRecord(recordUri));
    boolean isAtWrittenLocation = recordUri.startsWith(writtenPrefix + "metadata/");
    return new Relocation(writtenPrefix, isAtWrittenLocation ? writtenPrefix : tablePrefix)
        .resolveUri(uri);
  }

  /** Returns the input lists and then the records to delete. All files must have been added. */
  List<List<String>> listExpiredUris() {
    Set<String> recordUris = new LinkedHashSet<>();
    for (String recordUri : affectedRecordUris) {
      ConsistencyRecord record = getRecord(recordUri);
      if (!isRetained(record)) {
        // A copy in a data directory is not found once the job's data files have expired.
        ConsistencyRecord.Publication publication = record.publication();
        if (publication != null
            && publication.tableUuid().equals(table.uuid())
            && !publication.copyUri().startsWith(getWrittenPrefix(record))
            && store.findObject(publication.copyUri()) != null) {
          recordUris.add(publication.copyUri());
        }
        recordUris.add(recordUri);
      }
    }
    return List.of(findExpiredInputLists(recordUris), List.copyOf(recordUris));
  }

  /** A job's later commit to the table shares the file group of its earlier one. */
  private boolean isRetained(ConsistencyRecord record) {
    FileGroup group = FileGroup.findForRecord(record);
    return (group != null
            && (retainedGroupNames.contains(group.getShortName())
                || Objects.requireNonNull(record.publication()).sequenceNumber()
                    > table.lastSequenceNumber()))
        || record.listUris().stream()
            .map(ExpiredFiles::getShortName)
            .anyMatch(retainedListedNames::contains);
  }

  /** A list is beside its record, and a job's commits to one table can share it. */
  private List<String> findExpiredInputLists(Set<String> expiredRecordUris) {
    Set<String> expiredUris = new HashSet<>();
    Set<String> retainedUris = new HashSet<>();
    recordsByUri.forEach(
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

  private ConsistencyRecord getRecord(String recordUri) {
    return Objects.requireNonNull(recordsByUri.get(recordUri));
  }

  private static String getWrittenPrefix(ConsistencyRecord record) {
    String listUri = record.metadataUris().getFirst();
    return listUri.substring(0, listUri.lastIndexOf("/metadata/") + 1);
  }
}
