package io.lineal.table.iceberg;

import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * DROP TABLE first commits a property, which orders it with the table's other commits: none can
 * follow it. The table then counts as missing, and any process may remove it from its catalog.
 */
public final class DroppedTables {
  public static final String PROPERTY = "lineal.dropped";

  private static final String MARKER_PREFIX = "_dropped-v";
  private static final Pattern MARKER_NAME = Pattern.compile(MARKER_PREFIX + "(\\d{1,18})");

  /** Other tables can refer to a transaction's record. */
  private static final Pattern RETAINED_PATH =
      Pattern.compile(".*/(_transaction-|" + MARKER_PREFIX + ").*");

  private DroppedTables() {}

  /**
   * Deletes a table directory's files if the table is marked as dropped. A marker with its last
   * version number remains, so that the next table there reuses no name that a delayed deletion
   * has.
   */
  public static void deleteDirectory(Store store, String location) {
    String realLocation = TableLocations.resolveLinks(location);
    List<String> uris =
        Stream.of("/data", "/metadata")
            .flatMap(directory -> store.listObjects(location + directory).stream())
            .map(Store.ObjectInfo::uri)
            .filter(uri -> !RETAINED_PATH.matcher(uri.substring(location.length())).matches())
            .filter(uri -> TableLocations.resolveLinks(uri).startsWith(realLocation + "/"))
            .toList();
    // Loaded after the listing, which therefore has no file of a later table.
    TableMetadata table = new DirectoryCatalog(store, location).loadMetadata();
    if (table == null || !isDropped(table)) {
      return;
    }
    String currentUri = table.metadataFileLocation();
    store.deleteObjects(uris.stream().filter(uri -> !uri.equals(currentUri)).toList());
    String version = Uris.getFileName(currentUri).replaceAll("\\D", "");
    store.putObject(location + "/metadata/" + MARKER_PREFIX + version, List.of());
    store.deleteEmptyDirectories(location);
    store.deleteObjects(List.of(currentUri));
  }

  /** Returns the last version number of the tables that were dropped in a directory, or 0. */
  public static long findLastVersion(Store.DirectoryListing metadataDirectory) {
    return metadataDirectory.objects().stream()
        .map(object -> MARKER_NAME.matcher(Uris.getFileName(object.uri())))
        .filter(Matcher::matches)
        .mapToLong(matcher -> Long.parseLong(matcher.group(1)))
        .max()
        .orElse(0);
  }

  public static boolean isDropped(@Nullable TableMetadata table) {
    return table != null && table.properties().containsKey(PROPERTY);
  }
}
