package io.lineal.table.catalog.directory;

import io.lineal.core.table.Volume;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.storage.file.VolumeGuard;
import io.lineal.table.catalog.CounterMarks;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Stores each mark as an empty object in a hidden directory of the warehouse. */
record DirectoryCounterMarks(Store store, String warehouseUri) implements CounterMarks {
  @Override
  public @Nullable Set<String> listNames() {
    Set<String> names =
        store.listObjects(getDirectoryUri()).stream()
            .map(object -> Uris.getFileName(object.uri()))
            .filter(name -> name.startsWith(Volume.CLUSTER_MARKER_PREFIX))
            .map(name -> name.substring(Volume.CLUSTER_MARKER_PREFIX.length()))
            .collect(Collectors.toSet());
    // An empty local directory may be a mount point without its file system.
    return names.isEmpty() && Uris.isLocal(warehouseUri) && !VolumeGuard.hasEntries(warehouseUri)
        ? null
        : names;
  }

  @Override
  public void updateNames(Collection<String> addedNames, Collection<String> removedNames) {
    addedNames.forEach(name -> store.putObject(formatUri(name), List.of()));
    if (!removedNames.isEmpty()) {
      store.deleteObjects(removedNames.stream().map(this::formatUri).toList());
    }
  }

  @Override
  public int getRetainedCount() {
    return 128;
  }

  private String getDirectoryUri() {
    return Uris.resolveUri(warehouseUri, Volume.COUNTER_DIRECTORY_NAME);
  }

  private String formatUri(String name) {
    return Uris.resolveUri(getDirectoryUri(), Volume.CLUSTER_MARKER_PREFIX + name);
  }
}
