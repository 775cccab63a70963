package io.lineal.table;

import io.lineal.core.table.TableTarget;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.iceberg.IcebergErrors;
import io.lineal.table.iceberg.StoreFileIO;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadataParser;

/**
 * Finds a second table that a job has created in a REST catalog. If another engine renames a new
 * table before the job knows of it, the job's next attempt creates the name again. Only the
 * metadata files that the catalog has written at the location lead to the first table.
 */
final class RepeatedCreations {
  private RepeatedCreations() {}

  /** Returns whether one of {@code unusedUris} is a manifest list that the catalog has accepted. */
  static boolean hasAppliedAttempt(Store store, TableTarget target, Set<String> unusedUris) {
    if (target.catalogUrl() == null || target.existedAtSubmit()) {
      return false;
    }
    Set<String> listNames =
        unusedUris.stream()
            .map(Uris::getFileName)
            .filter(name -> name.startsWith("snap-"))
            .collect(Collectors.toSet());
    return !listNames.isEmpty()
        && store.listDirectory(Uris.resolveUri(target.location(), "metadata")).objects().stream()
            .map(Store.ObjectInfo::uri)
            .filter(uri -> uri.endsWith(".metadata.json"))
            .flatMap(uri -> readSnapshots(store, uri).stream())
            .map(Snapshot::manifestListLocation)
            .anyMatch(uri -> uri != null && listNames.contains(Uris.getFileName(uri)));
  }

  private static List<Snapshot> readSnapshots(Store store, String uri) {
    try {
      return IcebergErrors.translateErrors(
          uri, () -> TableMetadataParser.read(new StoreFileIO(store), uri).snapshots());
    } catch (ObjectChangedException _) {
      // The catalog has deleted an old version since the listing.
      return List.of();
    }
  }
}
