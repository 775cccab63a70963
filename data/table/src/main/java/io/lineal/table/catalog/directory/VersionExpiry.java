package io.lineal.table.catalog.directory;

import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;

/**
 * Empties a table directory's old metadata files. Each lists all snapshots of its time, so together
 * they grow quadratically. An empty object still refuses a paused writer's put-if-absent (F33).
 */
public final class VersionExpiry {
  private static final int DEFAULT_PREVIOUS_VERSION_COUNT = 5;
  private static final int CONCURRENT_WRITE_COUNT = 16;
  private static final Pattern VERSION_NAME =
      Pattern.compile("v([1-9]\\d{0,17})\\.metadata\\.json");

  private VersionExpiry() {}

  /**
   * Keeps the version of {@code table}, later ones and a few before it. Returns the number of
   * emptied files.
   */
  public static int emptyOldVersions(Store store, DirectoryTable catalog, TableMetadata table) {
    // A commit compares the version that it has created with the one before.
    long firstKeptVersion =
        parseVersion(table.metadataFileLocation())
            - Math.max(
                1,
                table.propertyAsInt(
                    TableProperties.METADATA_PREVIOUS_VERSIONS_MAX,
                    DEFAULT_PREVIOUS_VERSION_COUNT));
    List<Store.ObjectInfo> objects =
        store.listDirectory(catalog.getMetadataDirectory()).objects().stream()
            .filter(object -> object.size() > 0)
            .filter(
                object ->
                    parseVersion(object.uri()) > 0 && parseVersion(object.uri()) < firstKeptVersion)
            .toList();
    // The table may have been created again or restored before the listing. The writes are
    // conditional for the time after it.
    TableMetadata current = objects.isEmpty() ? null : catalog.loadMetadata();
    if (current == null
        || !Objects.equals(current.uuid(), table.uuid())
        || parseVersion(current.metadataFileLocation())
            < parseVersion(table.metadataFileLocation())) {
      return 0;
    }
    // Some engines read the hinted version without looking for a later one.
    catalog.updateVersionHint();
    return (int)
        objects.stream()
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENT_WRITE_COUNT,
                    object -> store.putIfVersion(object.uri(), object.version(), new byte[0])))
            .filter(isEmptied -> isEmptied)
            .count();
  }

  static boolean isEmptied(Store store, String uri) {
    Store.ObjectInfo object = store.findObject(uri);
    return object != null && object.size() == 0;
  }

  /** Returns 0 for any other file than an uncompressed version. */
  private static long parseVersion(String uri) {
    Matcher name = VERSION_NAME.matcher(Uris.getFileName(uri));
    return name.matches() ? Long.parseLong(name.group(1)) : 0;
  }
}
