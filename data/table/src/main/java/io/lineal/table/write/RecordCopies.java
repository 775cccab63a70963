package io.lineal.table.write;

import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.Uris;
import java.util.stream.Stream;

/**
 * The location of a consistency record's copy. It stays with the data files when their table is
 * moved, and Iceberg's orphan file removal skips its directory, whose name starts with an
 * underscore.
 */
public final class RecordCopies {
  private static final String DIRECTORY_NAME = "_published";

  private RecordCopies() {}

  /** Returns the directory of the copies in a job's data or metadata directory. */
  public static String getCopyDirectory(String jobDirectory) {
    return jobDirectory + "/" + DIRECTORY_NAME;
  }

  /** Returns the URIs that the copy of a record can have. */
  public static Stream<String> streamCopyUris(TableTarget target, String jobId, String recordUri) {
    return streamJobDirectories(target, jobId).map(directory -> resolveCopy(directory, recordUri));
  }

  static String formatCopyUri(
      TableTarget target, String jobId, String recordUri, boolean hasFiles) {
    String jobDirectory =
        hasFiles && JobLayout.hasExternalData(target)
            ? JobLayout.getDataDirectory(target, jobId)
            : JobLayout.getMetadataDirectory(target, jobId);
    return resolveCopy(jobDirectory, recordUri);
  }

  private static String resolveCopy(String jobDirectory, String recordUri) {
    return Uris.resolveUri(getCopyDirectory(jobDirectory), Uris.getFileName(recordUri));
  }

  public static boolean isCopyUri(String uri) {
    return uri.endsWith("/" + DIRECTORY_NAME + "/" + Uris.getFileName(uri));
  }

  private static Stream<String> streamJobDirectories(TableTarget target, String jobId) {
    String metadataDirectory = JobLayout.getMetadataDirectory(target, jobId);
    return JobLayout.hasExternalData(target)
        ? Stream.of(metadataDirectory, JobLayout.getDataDirectory(target, jobId))
        : Stream.of(metadataDirectory);
  }
}
