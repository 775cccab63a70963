package io.lineal.table.export;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.ExportFormat;
import io.lineal.core.table.OutputFiles;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.iceberg.OutputManifests;
import io.lineal.table.location.ExportDirectory;
import io.lineal.table.write.CommitRequest;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.apache.iceberg.StructLike;

/** The partition directories and file names of an export. */
public final class ExportPaths {
  private static final String NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__";

  /** The characters that Hive and Spark escape in the name of a partition directory. */
  private static final CharMatcher ESCAPED =
      CharMatcher.inRange('\0', '\u001f').or(CharMatcher.anyOf("\"#%'*/:=?\\\u007f{[]^"));

  private static final int MAX_NAME_BYTES = 255;
  private static final int MAX_LOCAL_PATH_BYTES = 4095;
  private static final int MAX_KEY_BYTES = 1024;

  /** An upper bound of a file's name, and of the prefix that a local attempt adds. */
  private static final int FILE_NAME_BYTES = 40;

  private static final int ATTEMPT_PREFIX_BYTES = 128;

  private ExportPaths() {}

  /** Refuses an export that could not be published after its commit, because of a path's length. */
  public static void checkPaths(Store store, CommitRequest request) {
    ExportFormat format = ExportFormat.findFormat(request.target().layout().newProperties());
    String exportUri = request.target().name();
    // A table can have the property too, but only an export is named after a URI.
    if (format == null || format.partitionNames().isEmpty() || !exportUri.contains("://")) {
      return;
    }
    List<String> directories = listDirectories(store, format, request.files());
    boolean isLocal = Uris.isLocal(exportUri);
    int maxBytes =
        (isLocal ? MAX_LOCAL_PATH_BYTES - ATTEMPT_PREFIX_BYTES : MAX_KEY_BYTES)
            - countBytes(exportUri.replaceFirst("^\\w+://[^/]*", ""))
            - FILE_NAME_BYTES;
    for (String directory : directories) {
      if (countBytes(directory) > maxBytes) {
        throw createRefusal(exportUri, directory, "exceeds %d bytes".formatted(maxBytes));
      }
    }
    directories.stream()
        .max(Comparator.comparingInt(ExportPaths::measureLongestName))
        .filter(directory -> measureLongestName(directory) > MAX_NAME_BYTES)
        .filter(directory -> isLocal || !acceptsKey(store, exportUri + "/" + directory + "part"))
        .ifPresent(
            directory -> {
              throw createRefusal(
                  exportUri, directory, "has a name of over %d bytes".formatted(MAX_NAME_BYTES));
            });
  }

  /** Refuses an export that keeps a local file with the name of one of its directories. */
  public static void checkDirectoryNames(
      ExportDirectory destination, ExportFormat format, OutputFiles files) {
    if (format.mode() == ExportFormat.Mode.REPLACE
        || format.partitionNames().isEmpty()
        || Uris.isRemote(destination.uri())) {
      return;
    }
    for (String directory : listDirectories(destination.store(), format, files)) {
      for (int end = directory.indexOf('/'); end >= 0; end = directory.indexOf('/', end + 1)) {
        String uri = destination.uri() + "/" + directory.substring(0, end);
        if (destination.store().findObject(uri) != null) {
          throw new LinealException(
              ErrorCode.INVALID_ARGUMENT,
              "Cannot export to %s: the file %s has the name of a partition directory. Move that file"
                  .formatted(destination.uri(), uri));
        }
      }
    }
  }

  public static List<String> listDirectories(Store store, ExportFormat format, OutputFiles files) {
    return OutputManifests.mapFiles(
            store, files.manifests(), file -> formatDirectory(format, file.partition()))
        .distinct()
        .toList();
  }

  /** Amazon S3 limits only the whole key, but MinIO also each name. An upload is invisible. */
  private static boolean acceptsKey(Store store, String uri) {
    try {
      store.revokeWrite(store.prepareWrite(uri, new byte[0]));
      return true;
    } catch (LinealException e) {
      if (e.getCode() != ErrorCode.INVALID_ARGUMENT) {
        throw e;
      }
      return false;
    }
  }

  private static int measureLongestName(String directory) {
    return Splitter.on('/')
        .splitToStream(directory)
        .mapToInt(ExportPaths::countBytes)
        .max()
        .orElse(0);
  }

  private static int countBytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8).length;
  }

  private static LinealException createRefusal(String exportUri, String directory, String cause) {
    return new LinealException(
        ErrorCode.INVALID_ARGUMENT,
        "Cannot export to %s: the partition directory '%.80s...' %s, which the store does not allow. Shorten or hash the partition values"
            .formatted(exportUri, directory, cause));
  }

  /** Returns the ID in the names part-NNNNN-ID.EXT of an export's files. */
  static String formatExportId(long snapshotId) {
    return HexFormat.of().toHexDigits(snapshotId);
  }

  /** Returns the relative path with a trailing slash, or "" without partitions. */
  static String formatDirectory(ExportFormat format, StructLike partition) {
    StringBuilder path = new StringBuilder();
    for (int index = 0; index < format.partitionNames().size(); index++) {
      String value = Objects.toString(partition.get(index, CharSequence.class), "");
      path.append(escapeText(format.partitionNames().get(index)))
          .append('=')
          .append(value.isEmpty() ? NULL_PARTITION : escapeText(value))
          .append('/');
    }
    return path.toString();
  }

  private static String escapeText(String text) {
    StringBuilder escaped = new StringBuilder();
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (ESCAPED.matches(character)) {
        escaped.append("%%%02X".formatted((int) character));
      } else {
        escaped.append(character);
      }
    }
    return escaped.toString();
  }
}
