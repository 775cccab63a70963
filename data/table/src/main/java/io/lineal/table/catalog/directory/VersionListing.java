package io.lineal.table.catalog.directory;

import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.iceberg.MetadataChecksum;
import io.lineal.table.iceberg.MetadataFiles;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;

/**
 * The metadata files in a table's directory. {@code version-hint.text} cannot replace the listing:
 * it may be stale, and another engine may have deleted the versions that follow it.
 *
 * @param urisByVersion the files {@code vN.metadata.json}, compressed or not; creating one commits
 * @param foreignUris the files that another catalog wrote, in the order of their names. Only that
 *     catalog knows which of them it has committed, and whether their table was dropped
 * @param temporaryUris the files that a {@code hadoop} catalog is about to rename to a version
 * @param staleUris the versions of a dropped table, which {@code urisByVersion} omits
 * @param lastDroppedVersion see {@link DroppedTables#findLastVersion}
 */
public record VersionListing(
    NavigableMap<Long, String> urisByVersion,
    List<String> foreignUris,
    List<String> temporaryUris,
    List<String> staleUris,
    long lastDroppedVersion,
    List<Store.ObjectInfo> objects) {

  private static final Pattern VERSION_NAME =
      Pattern.compile("v([1-9]\\d{0,17})(\\.gz)?\\.metadata\\.json(\\.gz)?");
  private static final Pattern METADATA_NAME = Pattern.compile("[^.].*\\.metadata\\.json(\\.gz)?");
  private static final Pattern TEMPORARY_NAME =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}\\..*");

  static VersionListing listVersions(Store store, String metadataDirectory) {
    Store.DirectoryListing listing = store.listDirectory(metadataDirectory);
    NavigableMap<Long, String> urisByVersion = new TreeMap<>();
    List<String> foreignUris = new ArrayList<>();
    List<String> temporaryUris = new ArrayList<>();
    boolean hasHint = false;
    for (Store.ObjectInfo object : listing.objects()) {
      String name = Uris.getFileName(object.uri());
      Matcher version = VERSION_NAME.matcher(name);
      hasHint |= name.equals(MetadataFiles.HINT_NAME);
      if (version.matches()) {
        String otherUri = urisByVersion.put(Long.valueOf(version.group(1)), object.uri());
        if (otherUri != null) {
          // Writers that disagree on compression do not exclude each other.
          foreignUris.addAll(List.of(otherUri, object.uri()));
        }
      } else if (METADATA_NAME.matcher(name).matches()) {
        (TEMPORARY_NAME.matcher(name).matches() ? temporaryUris : foreignUris).add(object.uri());
      }
    }

    // A delayed request can create a version again after DROP TABLE has deleted it. Such low
    // numbers are valid only in a restored table, which has a hint and its snapshots' files, or in
    // another engine's, to which Lineal may have added the last version.
    long lastDroppedVersion = DroppedTables.findLastVersion(listing);
    boolean isStale =
        !urisByVersion.isEmpty()
            && urisByVersion.lastKey() <= lastDroppedVersion
            && (!hasHint
                || lacksSnapshotFiles(
                    store,
                    metadataDirectory,
                    urisByVersion.lastEntry(),
                    DroppedTables.hasFinalMarker(listing, lastDroppedVersion)))
            && !isForeignFile(store, urisByVersion.lastEntry().getValue())
            && !isForeignFile(store, urisByVersion.firstEntry().getValue());
    return new VersionListing(
        isStale ? new TreeMap<>() : urisByVersion,
        foreignUris.stream().sorted().toList(),
        temporaryUris,
        isStale ? List.copyOf(urisByVersion.values()) : List.of(),
        lastDroppedVersion,
        listing.objects());
  }

  /** Returns whether some catalog has an Iceberg table here, or is creating one. */
  public boolean hasTable() {
    return !urisByVersion.isEmpty() || !foreignUris.isEmpty() || !temporaryUris.isEmpty();
  }

  boolean hasObject(String uri, long size) {
    return objects.stream().anyMatch(object -> object.uri().equals(uri) && object.size() == size);
  }

  /**
   * Returns whether {@code version} is the last one, and has none of its snapshots' files. Without
   * a snapshot, a restore writes the same objects as two delayed requests, so the marker decides.
   */
  private static boolean lacksSnapshotFiles(
      Store store,
      String metadataDirectory,
      Map.Entry<Long, String> version,
      boolean isMarkerFinal) {
    byte[] content = store.readObject(version.getValue());
    if (content == null || !MetadataChecksum.hasChecksum(content)) {
      return false;
    }
    MetadataChecksum.verifyChecksum(version.getValue(), content);
    TableMetadata table = TableMetadataParser.fromJson(new String(content, StandardCharsets.UTF_8));
    // A copy of the table can be in another directory than the one that its metadata names.
    String originalDirectory = Uris.resolveUri(table.location(), "metadata");
    Predicate<String> isMissing =
        uri ->
            uri != null
                && uri.startsWith(originalDirectory)
                && store.findObject(metadataDirectory + uri.substring(originalDirectory.length()))
                    == null;
    return (isMarkerFinal || !table.snapshots().isEmpty())
        && table.snapshots().reversed().stream()
            .map(Snapshot::manifestListLocation)
            .allMatch(isMissing)
        // An expiry since the listing has committed a version before it has deleted the files.
        && store.findObject(
                "%s/v%d.metadata.json".formatted(metadataDirectory, version.getKey() + 1))
            == null;
  }

  private static boolean isForeignFile(Store store, String uri) {
    byte[] content = store.readObject(uri);
    return content != null && !MetadataChecksum.hasChecksum(content);
  }
}
