package io.lineal.table;

import io.lineal.transaction.Marker;
import java.util.List;

/**
 * The versions that a job's tables had when it pinned them, and their transaction markers.
 *
 * @param missingLocations the directories that had no table
 */
public record PinnedVersions(
    List<Marker> markers, LoadedVersions loadedVersions, List<String> missingLocations) {
  public static final PinnedVersions NONE =
      new PinnedVersions(List.of(), LoadedVersions.NONE, List.of());
}
