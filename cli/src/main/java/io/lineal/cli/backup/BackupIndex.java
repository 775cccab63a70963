package io.lineal.cli.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.lineal.storage.Uris;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The last object of a backup, without which it is incomplete.
 *
 * @param roots the URI of each copied directory, by a name such as "warehouse"
 */
record BackupIndex(Map<String, String> roots, List<Part> parts) {
  static final int FORMAT_VERSION = 1;
  static final String FILE_NAME = "backup.json";

  /**
   * A bounded part of the list of entries.
   *
   * @param isVisible whether its files make others visible, so that a restore writes them last
   */
  record Part(String root, String sha256, boolean isVisible) {
    String getUri(String backupUri) {
      return Uris.resolveUri(backupUri, "manifests/" + sha256 + ".json");
    }
  }

  record Manifest(List<Entry> entries) {}

  /**
   * A file, or a directory of a file system.
   *
   * @param path relative to its root, and empty for the root
   * @param sha256 null for a directory
   * @param mode the POSIX permissions; null in an object store
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Entry(
      String path,
      @Nullable String sha256,
      long size,
      long modifiedTimeMillis,
      @Nullable Integer mode) {}

  static String getCopyUri(String backupUri, String root, String path) {
    return Uris.resolveUri(backupUri, root + "/" + path);
  }
}
