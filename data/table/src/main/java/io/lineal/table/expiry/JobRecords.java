package io.lineal.table.expiry;

import io.lineal.core.table.JobLayout;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.iceberg.Relocation;
import io.lineal.table.write.ConsistencyRecord;
import io.lineal.table.write.RecordCopies;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import org.apache.iceberg.TableMetadata;

/** Finds consistency records by the files that they name, which outlive their snapshots. */
public final class JobRecords {
  private static final int CONCURRENT_JOB_COUNT = 16;

  private JobRecords() {}

  /** Returns whether a file is in the directory of a Lineal job. */
  public static boolean isJobFile(String uri) {
    return getDirectoryName(uri).startsWith(JobLayout.JOB_DIRECTORY_PREFIX);
  }

  /** Returns the records, by URI, of the jobs that wrote {@code fileUris}. */
  public static Map<String, ConsistencyRecord> readRecords(
      Store store, TableMetadata table, Collection<String> fileUris) {
    String tablePrefix = Relocation.create(table).resolveDirectory(table) + "/";
    Map<String, ConsistencyRecord> records = new TreeMap<>();
    fileUris.stream()
        .filter(JobRecords::isJobFile)
        .map(JobRecords::getDirectoryUri)
        .distinct()
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_JOB_COUNT, uri -> readJobRecords(store, tablePrefix, uri)))
        .forEach(records::putAll);
    // An external directory may be another table's, from which a file was imported.
    records
        .entrySet()
        .removeIf(
            entry -> {
              ConsistencyRecord.Publication publication = entry.getValue().publication();
              return !entry.getKey().startsWith(tablePrefix)
                  && (publication == null || !publication.tableUuid().equals(table.uuid()));
            });
    return records;
  }

  private static Map<String, ConsistencyRecord> readJobRecords(
      Store store, String tablePrefix, String jobDirectory) {
    String metadataPath = "metadata/" + Uris.getFileName(jobDirectory);
    Map<String, ConsistencyRecord> records = readDirectory(store, tablePrefix + metadataPath);
    if (jobDirectory.startsWith(tablePrefix)) {
      return records;
    }
    // A REST catalog can give each job that would create the table another location.
    String parentUri = getDirectoryUri(jobDirectory);
    if (records.isEmpty() && Set.of("data", "metadata").contains(Uris.getFileName(parentUri))) {
      records.putAll(readDirectory(store, getDirectoryUri(parentUri) + "/" + metadataPath));
    }
    records.putAll(readDirectory(store, RecordCopies.getCopyDirectory(jobDirectory)));
    return records;
  }

  private static Map<String, ConsistencyRecord> readDirectory(Store store, String directoryUri) {
    Map<String, ConsistencyRecord> records = new TreeMap<>();
    for (Store.ObjectInfo object : store.listObjects(directoryUri)) {
      byte[] content =
          ConsistencyRecord.isRecordUri(object.uri()) ? store.readObject(object.uri()) : null;
      if (content != null) {
        records.put(object.uri(), ConsistencyRecord.decodeRecord(object.uri(), content));
      }
    }
    return records;
  }

  static String getDirectoryUri(String uri) {
    return uri.substring(0, uri.lastIndexOf('/'));
  }

  private static String getDirectoryName(String uri) {
    return Uris.getFileName(getDirectoryUri(uri));
  }
}
