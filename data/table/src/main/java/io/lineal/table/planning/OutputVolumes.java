package io.lineal.table.planning;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.CatalogChange;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.Volume;
import io.lineal.storage.RestoreMarkers;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.storage.file.VolumeGuard;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.catalog.TableDefinitions;
import io.lineal.table.iceberg.Manifests;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** Pins the local directories below which a job writes. Usually that is only the warehouse. */
public final class OutputVolumes {
  private final Store store;
  private final VolumeGuard volumes;
  private final @Nullable String warehouseUri;
  private final Map<String, Volume> volumesByRootUri = new LinkedHashMap<>();

  private OutputVolumes(Store store, @Nullable String warehouseUri) {
    this.store = store;
    this.volumes = new VolumeGuard(store);
    this.warehouseUri = warehouseUri;
  }

  /**
   * Creates the identity files that are missing.
   *
   * @throws LinealException STORE_UNAVAILABLE if a directory is evidently an empty mount point
   */
  public static List<Volume> pinVolumes(
      Store store, @Nullable String warehouse, List<TableTarget> targets) {
    OutputVolumes outputs =
        new OutputVolumes(
            store, warehouse == null ? null : TableDefinitions.normalizeWarehouse(warehouse));
    for (TableTarget target : targets) {
      outputs.pinDirectory(target, target.location() + "/metadata");
      outputs.pinDirectory(target, target.dataLocation());
    }
    outputs.volumesByRootUri.values().forEach(outputs.volumes::recordVolume);
    return List.copyOf(outputs.volumesByRootUri.values());
  }

  /** Returns the volumes of a local warehouse and of the namespaces that {@code changes} write. */
  public static List<Volume> pinWarehouse(
      Store store, String warehouse, List<CatalogChange> changes) {
    String uri = TableDefinitions.normalizeWarehouse(warehouse);
    if (Uris.isRemote(uri)) {
      return List.of();
    }
    List<String> directoryUris =
        Stream.concat(Stream.of(uri), changes.stream().map(change -> locateChange(uri, change)))
            .filter(directoryUri -> directoryUri.startsWith(uri))
            .distinct()
            .toList();
    VolumeGuard volumes = new VolumeGuard(store);
    directoryUris.forEach(volumes::checkMounted);
    RestoreMarkers.checkAncestors(uri);
    List<Volume> pinned =
        directoryUris.stream()
            .map(directoryUri -> volumes.selectRoot(uri, directoryUri))
            .distinct()
            .filter(VolumeGuard::canPinVolume)
            .map(volumes::tryPinVolume)
            .toList();
    // After an unmount in between, the identity is that of the mount point.
    directoryUris.forEach(volumes::checkMounted);
    pinned.forEach(volumes::recordVolume);
    return pinned;
  }

  private static String locateChange(String warehouseUri, CatalogChange change) {
    List<String> levels =
        switch (change) {
          case CatalogChange.CreateNamespace creation -> creation.levels();
          case CatalogChange.UpdateNamespace update -> update.levels();
          case CatalogChange.DropNamespace drop -> drop.levels();
          case CatalogChange.SetView view -> removeName(view.identifier());
          case CatalogChange.DropView view -> removeName(view.identifier());
          case CatalogChange.RemoveTable _, CatalogChange.RenameTable _ -> List.of();
        };
    return change instanceof CatalogChange.RemoveTable removal
        ? removal.address()
        : levels.stream().reduce(warehouseUri, Uris::resolveUri);
  }

  private static List<String> removeName(List<String> identifier) {
    return identifier.subList(0, identifier.size() - 1);
  }

  private void pinDirectory(TableTarget target, String directoryUri) {
    if (Uris.isRemote(directoryUri)) {
      return;
    }
    volumes.checkMounted(directoryUri);
    RestoreMarkers.checkAncestors(directoryUri);
    checkTableVisible(target, directoryUri);
    volumesByRootUri.computeIfAbsent(
        volumes.selectRoot(selectAncestor(target, directoryUri), directoryUri),
        volumes::tryPinVolume);
    // After an unmount in between, the identity is that of the mount point.
    volumes.checkMounted(directoryUri);
  }

  /** A new table's own directory is avoided, because a job that fails must not leave it behind. */
  private String selectAncestor(TableTarget target, String directoryUri) {
    String location = target.location();
    if (warehouseUri != null
        && directoryUri.startsWith(Uris.resolveUri(warehouseUri, ""))
        && VolumeGuard.canPinVolume(warehouseUri)) {
      return warehouseUri;
    }
    if (!(directoryUri + "/").startsWith(location + "/")) {
      return directoryUri;
    }
    return Files.exists(Uris.convertToPath(location), LinkOption.NOFOLLOW_LINKS)
            || !VolumeGuard.canPinVolume(Uris.getParentUri(location))
        ? location
        : Uris.getParentUri(location);
  }

  /** For a process that has never had a mount, the only evidence of it is the table's files. */
  private void checkTableVisible(TableTarget target, String directoryUri) {
    if (target.baseSnapshotId() == null
        || VolumeGuard.hasEntries(directoryUri)
        || !store.listObjects(directoryUri).isEmpty()) {
      return;
    }
    boolean isExternal = !directoryUri.startsWith(target.location() + "/");
    if (isExternal
        ? hasFilesIn(target, directoryUri)
        : target.catalogUrl() == null && !directoryUri.equals(target.dataLocation())) {
      throw new LinealException(
          ErrorCode.STORE_UNAVAILABLE,
          "%s is empty or missing, although table %s has files there. Mount it; if the files are lost, create any file there and overwrite the table"
              .formatted(directoryUri, target.name()));
    }
  }

  private boolean hasFilesIn(TableTarget target, String directoryUri) {
    TableMetadata table = CatalogRegistry.openTable(store, target).loadMetadata();
    return table != null
        && table.currentSnapshot() != null
        && new Manifests(store, table)
            .collectReachableUris(List.of(table.currentSnapshot())).stream()
                .anyMatch(uri -> uri.startsWith(directoryUri + "/"));
  }
}
