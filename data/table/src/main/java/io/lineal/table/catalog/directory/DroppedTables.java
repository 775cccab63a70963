package io.lineal.table.catalog.directory;

import io.lineal.core.table.DefinitionChange;
import io.lineal.storage.ConditionalWrites;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.iceberg.DefinitionChanges;
import io.lineal.table.iceberg.MetadataChecksum;
import io.lineal.table.location.TableLocations;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;

/**
 * DROP TABLE first commits a property, which orders it with the table's other commits: none can
 * follow it. The table then counts as missing, and any process may remove it from its catalog.
 */
public final class DroppedTables {

  private static final String MARKER_PREFIX = "_dropped-v";
  private static final Pattern MARKER_NAME = Pattern.compile(MARKER_PREFIX + "(\\d{1,18})");

  private static final String MARKER_TEXT =
      "The table was dropped. Delete this file after you copy back one that has no snapshot.\n";

  /** Other tables can refer to a transaction's record, and readers look for its announcement. */
  private static final Pattern RETAINED_PATH =
      Pattern.compile(".*/(_transaction-|_lineal-committ(ing|ed)/|" + MARKER_PREFIX + ").*");

  private DroppedTables() {}

  /**
   * Deletes a table directory's files if the table is marked as dropped. A marker with its last
   * version number remains, so that the next table there reuses no name that a delayed deletion
   * has.
   */
  public static void deleteDirectory(Store store, String location) {
    String realLocation = TableLocations.resolveLinks(location);
    Predicate<String> isDeletable =
        uri ->
            !RETAINED_PATH.matcher(uri.substring(location.length())).matches()
                && TableLocations.resolveLinks(uri).startsWith(realLocation + "/");
    List<String> uris =
        Stream.of("/data", "/metadata")
            .flatMap(directory -> store.listObjects(location + directory).stream())
            .map(Store.ObjectInfo::uri)
            .filter(isDeletable)
            .toList();
    // Loaded after the listing, which therefore has no file that a later table has committed.
    DirectoryTable catalog = new DirectoryTable(store, location);
    TableMetadata table = catalog.loadMetadata();
    if (table == null) {
      // An interrupted call has written the marker.
      VersionListing listing = VersionListing.listVersions(store, catalog.getMetadataDirectory());
      store.deleteObjects(listing.staleUris());
      DeletionList.deleteFinishedLists(store, listing);
    } else if (DefinitionChanges.isDropped(table)) {
      String currentUri = table.metadataFileLocation();
      DeletionList list = new DeletionList(store, location, parseVersion(currentUri));
      List<String> claimedUris = list.claimUris(uris);
      // Another call may have finished, and deleted its list, before this claim.
      TableMetadata reloaded = catalog.loadMetadata();
      if (reloaded != null && currentUri.equals(reloaded.metadataFileLocation())) {
        store.deleteObjects(
            claimedUris.stream()
                .filter(isDeletable)
                .filter(uri -> !uri.equals(currentUri))
                .toList());
        replaceByMarker(store, location, currentUri);
      }
      list.deleteList();
    }
  }

  /**
   * Keeps the requests in flight from creating the table that {@code catalog} has loaded as
   * missing, by committing a dropped table in its place. Does nothing if one of them has applied.
   */
  static void preventCreation(Store store, DirectoryTable catalog) {
    TableMetadata table =
        TableMetadata.newTableMetadata(
            new Schema(),
            PartitionSpec.unpartitioned(),
            catalog.getAddress(),
            Map.of(DefinitionChange.DROPPED_PROPERTY, "true"));
    String uri = catalog.findCommitUri(null);
    if (ConditionalWrites.claimKey(
        store, uri, MetadataChecksum.appendChecksum(TableMetadataParser.toJson(table)))) {
      replaceByMarker(store, catalog.getAddress(), uri);
    }
  }

  private static void replaceByMarker(Store store, String location, String versionUri) {
    store.putObject(
        formatMarkerUri(location, parseVersion(versionUri)),
        List.of(StandardCharsets.UTF_8.encode(MARKER_TEXT)));
    store.deleteEmptyDirectories(location);
    store.deleteObjects(List.of(versionUri));
  }

  private static long parseVersion(String versionUri) {
    return Long.parseLong(Uris.getFileName(versionUri).replaceAll("\\D", ""));
  }

  static String formatMarkerUri(String location, long version) {
    return Uris.resolveUri(location, "metadata/" + MARKER_PREFIX + version);
  }

  /** Returns the last version number of the tables that were dropped in a directory, or 0. */
  static long findLastVersion(Store.DirectoryListing metadataDirectory) {
    return metadataDirectory.objects().stream()
        .map(object -> MARKER_NAME.matcher(Uris.getFileName(object.uri())))
        .filter(Matcher::matches)
        .mapToLong(matcher -> Long.parseLong(matcher.group(1)))
        .max()
        .orElse(0);
  }

  /**
   * Returns whether the marker of {@code version} also hides a table without snapshots. The empty
   * marker of releases up to 0.4.1 does not, so a table that was restored beside one still opens.
   */
  static boolean hasFinalMarker(Store.DirectoryListing metadataDirectory, long version) {
    return metadataDirectory.objects().stream()
        .anyMatch(
            object -> object.size() > 0 && object.uri().endsWith("/" + MARKER_PREFIX + version));
  }

  /** Returns whether a job has dropped a table in the directory {@code location}. */
  static boolean hasRecordedDrop(Store store, String location) {
    DirectoryTable catalog = new DirectoryTable(store, location);
    return DefinitionChanges.isDropped(catalog.loadMetadata())
        || findLastVersion(store.listDirectory(catalog.getMetadataDirectory())) > 0;
  }
}
