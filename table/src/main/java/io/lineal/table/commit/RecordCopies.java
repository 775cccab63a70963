package io.lineal.table.commit;

import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The copy of a consistency record that is written before its commit is sent. It shows a restored
 * or copied job log that a commit may exist. It stays with the data files when their table is
 * moved, and Iceberg's orphan file removal skips its directory, whose name starts with an
 * underscore. A withdrawal marks the copy of a commit that has not applied. Deleting the copy
 * instead would let a replaced leader delete the evidence of its successor's commit.
 */
public final class RecordCopies {
  private static final String DIRECTORY_NAME = "_published";
  private static final String WITHDRAWAL_SUFFIX = ".withdrawn";

  private RecordCopies() {}

  /** Returns the directory of the copies in a job's data or metadata directory. */
  public static String getCopyDirectory(String jobDirectory) {
    return jobDirectory + "/" + DIRECTORY_NAME;
  }

  /** Returns the URIs that the copy of a snapshot's record can have. */
  public static Stream<String> streamCopyUris(TableTarget target, String jobId, long snapshotId) {
    return streamJobDirectories(target, jobId)
        .map(directory -> ConsistencyRecord.formatUri(getCopyDirectory(directory), snapshotId));
  }

  static String formatCopyUri(TableTarget target, String jobId, long snapshotId, boolean hasFiles) {
    String jobDirectory =
        hasFiles && hasExternalData(target)
            ? JobLayout.getDataDirectory(target, jobId)
            : JobLayout.getMetadataDirectory(target, jobId);
    return ConsistencyRecord.formatUri(getCopyDirectory(jobDirectory), snapshotId);
  }

  /** Returns false if the copy existed, so that the commit may have been sent before. */
  public static boolean writeCopy(Store store, String copyUri, byte[] content) {
    boolean isNew = store.putIfAbsent(copyUri, content);
    if (!isNew) {
      store.deleteObjects(List.of(copyUri + WITHDRAWAL_SUFFIX));
    }
    return isNew;
  }

  public static void withdrawCopy(Store store, String copyUri) {
    if (store.findObject(copyUri) != null) {
      store.putIfAbsent(copyUri + WITHDRAWAL_SUFFIX, new byte[0]);
    }
  }

  public static boolean isCopyUri(String uri) {
    return uri.endsWith("/" + DIRECTORY_NAME + "/" + Uris.getFileName(uri));
  }

  public static boolean isWithdrawalUri(String uri) {
    return uri.endsWith(WITHDRAWAL_SUFFIX);
  }

  /** Returns the records of the job's commits to {@code target} that may have applied. */
  public static List<ConsistencyRecord> readSentRecords(
      Store store, String jobId, TableTarget target) {
    String metadataPrefix = JobLayout.getMetadataDirectory(target, jobId) + "/";
    List<ConsistencyRecord> records = new ArrayList<>();
    for (String jobDirectory : streamJobDirectories(target, jobId).toList()) {
      for (String uri : listSentUris(store, jobDirectory)) {
        byte[] content = store.readObject(uri);
        if (content != null) {
          records.add(ConsistencyRecord.decodeRecord(uri, content));
        }
      }
    }
    // Tables can share a data directory.
    records.removeIf(record -> !record.metadataUris().getFirst().startsWith(metadataPrefix));
    return records;
  }

  /**
   * Returns whether the table of a sent commit may have another name now. A table directory takes
   * the record along, so one that still has it shows what became of the commit.
   */
  public static boolean mayHaveMoved(Store store, TableTarget target, ConsistencyRecord record) {
    String metadataDirectory = JobLayout.getMetadataDirectory(target, record.jobId());
    return target.catalogUrl() != null
        || store.findObject(ConsistencyRecord.formatUri(metadataDirectory, record.snapshotId()))
            == null;
  }

  /** Returns whether any job may have sent a commit to the table directory at {@code location}. */
  public static boolean hasSentCommit(Store store, String location) {
    return store.listDirectory(location + "/metadata").directoryUris().stream()
        .anyMatch(jobDirectory -> !listSentUris(store, jobDirectory).isEmpty());
  }

  /** Returns the copies in a job's directory that are not withdrawn. */
  public static List<String> listSentUris(Store store, String jobDirectory) {
    Set<String> uris =
        store.listObjects(getCopyDirectory(jobDirectory)).stream()
            .map(Store.ObjectInfo::uri)
            .collect(Collectors.toSet());
    return uris.stream()
        .filter(
            uri -> ConsistencyRecord.isRecordUri(uri) && !uris.contains(uri + WITHDRAWAL_SUFFIX))
        .toList();
  }

  private static Stream<String> streamJobDirectories(TableTarget target, String jobId) {
    String metadataDirectory = JobLayout.getMetadataDirectory(target, jobId);
    return hasExternalData(target)
        ? Stream.of(metadataDirectory, JobLayout.getDataDirectory(target, jobId))
        : Stream.of(metadataDirectory);
  }

  /** Returns whether the data files are outside the table's directory. */
  public static boolean hasExternalData(TableTarget target) {
    return !Uris.resolveUri(target.dataLocation(), "").startsWith(target.location() + "/");
  }
}
