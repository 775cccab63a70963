package io.lineal.table.planning;

import io.lineal.table.catalog.CatalogTable;
import io.lineal.transaction.Marker;
import java.util.List;

/**
 * The versions that a job's tables and views had when it pinned them, and their transaction
 * markers.
 *
 * @param missingTables the directories and catalog URLs that had no table
 */
public record PinnedVersions(
    List<Marker> markers,
    LoadedVersions loadedVersions,
    List<CatalogTable> missingTables,
    PinnedViews views) {
  public static final PinnedVersions NONE =
      new PinnedVersions(List.of(), LoadedVersions.NONE, List.of(), PinnedViews.NONE);
}
