package io.lineal.backup;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.CatalogImage;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The last object of a backup, without which it is incomplete.
 *
 * @param roots the URI of each copied directory, by a name such as "warehouse"
 * @param catalog null unless the warehouse is a catalog service
 */
@JsonIgnoreProperties("marker_uris") // Of format version 2.
record BackupIndex(
    Map<String, String> roots,
    List<Part> parts,
    List<UnfinishedVersion> unfinishedVersions,
    @Nullable CatalogImage catalog) {
  static final int FORMAT_VERSION = 3;

  /**
   * The catalog of version 2, from release 0.4.1, has no counters. Version 1, from 0.4.0, has no
   * unfinished versions and no catalog.
   */
  static final List<Integer> READABLE_VERSIONS = List.of(FORMAT_VERSION, 2, 1);

  static final String FILE_NAME = "backup.json";

  BackupIndex {
    unfinishedVersions = Objects.requireNonNullElse(unfinishedVersions, List.of());
  }

  /** A bounded part of the list of entries. */
  @JsonIgnoreProperties("is_visible") // Of format version 1.
  record Part(String root, String sha256) {
    String getUri(String backupUri) {
      return Uris.resolveUri(backupUri, "manifests/" + sha256 + ".json");
    }
  }

  /**
   * The current version of a table that has the update of a transaction which other tables may
   * lack.
   *
   * @param isLastCommit whether the version before it lacks that update
   */
  record UnfinishedVersion(String uri, String transactionId, boolean isLastCommit) {}

  record Manifest(List<Entry> entries) {}

  /**
   * A file or a directory.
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
      @Nullable Integer mode) {
    /** Format version 1 has the directory markers of an object store as files. */
    boolean describesDirectory() {
      return sha256 == null || path.isEmpty() || path.endsWith("/");
    }
  }

  static String getCopyUri(String backupUri, String root, String path) {
    return Uris.resolveUri(backupUri, root + "/" + path);
  }
}
