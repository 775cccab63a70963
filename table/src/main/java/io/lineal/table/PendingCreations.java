package io.lineal.table;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.commit.RecordCopies;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Marks the jobs that are creating a table in a REST catalog, which has no requirement that
 * excludes the name in another letter case. Unlike the copy of a record, which outlasts a dropped
 * table, a marker is deleted by its job's cleanup, or expires if that job's log is lost.
 */
final class PendingCreations {
  /** Each request renews its marker, and times out long before this. */
  private static final Duration MARKER_LIFETIME = Duration.ofMinutes(10);

  private PendingCreations() {}

  static String getMarkerUri(String jobDirectory) {
    return jobDirectory + "/_pending-creation";
  }

  static void writeMarker(Store store, String jobDirectory, String tableUrl) {
    store.putObject(
        getMarkerUri(jobDirectory),
        List.of(ByteBuffer.wrap(tableUrl.getBytes(StandardCharsets.UTF_8))));
  }

  /** Returns the URL of a sent creation that differs from {@code tableUrl} in letter case. */
  static @Nullable String findOtherSpelling(Store store, String jobDirectory, String tableUrl) {
    String location = jobDirectory.substring(0, jobDirectory.lastIndexOf("/metadata/"));
    String parentUri = location.substring(0, location.lastIndexOf('/'));
    String decodedUrl = TableDefinition.decodePercentEscapes(tableUrl);
    // A catalog names the directory after the table, and may append a UUID.
    Pattern directoryName =
        Pattern.compile(
            "(?iu)" + Pattern.quote(Uris.getFileName(decodedUrl)) + "([-_][-\\p{XDigit}]{32,36})?");
    if (parentUri.endsWith("/") || !directoryName.matcher(Uris.getFileName(location)).matches()) {
      return null;
    }
    long minTimeMillis = System.currentTimeMillis() - MARKER_LIFETIME.toMillis();
    try {
      return store.listDirectory(parentUri).directoryUris().stream()
          .filter(uri -> directoryName.matcher(Uris.getFileName(uri)).matches())
          .flatMap(uri -> store.listObjects(uri + "/metadata").stream())
          .filter(object -> object.modifiedTimeMillis() > minTimeMillis)
          .map(object -> readSentMarker(store, object.uri()))
          .filter(Objects::nonNull)
          .filter(url -> !url.equals(tableUrl))
          .filter(url -> TableDefinition.decodePercentEscapes(url).equalsIgnoreCase(decodedUrl))
          .findFirst()
          .orElse(null);
    } catch (LinealException e) {
      // A policy may grant only the table's own prefix.
      if (e.getCode() != ErrorCode.ACCESS_DENIED) {
        throw e;
      }
      return null;
    }
  }

  /** Returns null if {@code uri} is no marker, or its commit was withdrawn. */
  private static @Nullable String readSentMarker(Store store, String uri) {
    String jobDirectory = uri.substring(0, uri.lastIndexOf('/'));
    byte[] content = uri.equals(getMarkerUri(jobDirectory)) ? store.readObject(uri) : null;
    return content == null || RecordCopies.listSentUris(store, jobDirectory).isEmpty()
        ? null
        : new String(content, StandardCharsets.UTF_8);
  }
}
