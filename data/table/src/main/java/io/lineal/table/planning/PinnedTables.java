package io.lineal.table.planning;

import io.lineal.core.table.TableBase;
import io.lineal.core.table.TableUris;
import io.lineal.storage.RestoreMarkers;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.storage.file.VolumeGuard;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.iceberg.MarkerProperties;
import io.lineal.table.iceberg.TableChanges;
import io.lineal.table.location.SharedLoads;
import io.lineal.table.location.TableLocations;
import io.lineal.transaction.Marker;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** The Iceberg tables of one job, each with one state whichever path or URL leads to it. */
final class PinnedTables {
  /** A table that may not exist yet, and how the job uses it. */
  static final class PinnedTable {
    /** As at first use; null if the table did not exist. */
    final @Nullable TableMetadata metadata;

    /** In lower case, with those that have a {@code TableSuffix}. */
    final Set<String> readNames = new HashSet<>();

    final Set<String> readRefNames = new HashSet<>();
    boolean readsAllRefs;
    boolean readsHistory;

    final PlannedDefinition planned;

    /** The name by which the job writes, alters or drops the table; null until it does. */
    @Nullable String writtenName;

    /** The directory that the catalog has given for writes; null until the first. */
    @Nullable String givenLocation;

    private final CatalogTable catalog;

    private PinnedTable(CatalogTable catalog, @Nullable TableMetadata metadata) {
      this.catalog = catalog;
      this.metadata = metadata;
      this.planned = new PlannedDefinition(metadata);
    }

    @Nullable TableBase describeBase() {
      if (metadata == null) {
        return null;
      }
      Map<String, Long> readRefs = new TreeMap<>();
      Stream.concat(
              readRefNames.stream(),
              readsAllRefs ? metadata.refs().keySet().stream() : Stream.empty())
          .forEach(name -> readRefs.put(name, TableChanges.getSnapshotId(metadata, name)));
      return new TableBase(
          metadata.uuid(),
          metadata.lastSequenceNumber(),
          metadata.currentSchemaId(),
          readRefs,
          readsAllRefs,
          readsHistory,
          metadata.location());
    }
  }

  private record FirstUse(CatalogTable catalog, TableMetadata metadata, PinnedTable table) {}

  private final Map<String, PinnedTable> tablesByAddress = new HashMap<>();
  private final List<FirstUse> firstUses = new ArrayList<>();

  private final SharedLoads<@Nullable TableMetadata> metadataLoads = new SharedLoads<>();

  private final @Nullable Consumer<String> directoryCheck;
  private BiFunction<String, Supplier<@Nullable TableMetadata>, @Nullable TableMetadata>
      versionLoader = (_, load) -> load.get();

  /** {@code directoryCheck} can refuse a table's directory before it is read. */
  PinnedTables(@Nullable Consumer<String> directoryCheck) {
    this.directoryCheck = directoryCheck;
  }

  /** Returns the version that {@link #pinTable} will pin. Any thread may call this. */
  @Nullable TableMetadata loadMetadata(String address, Supplier<@Nullable TableMetadata> load) {
    return metadataLoads.loadOnce(address, () -> versionLoader.apply(address, load));
  }

  /** Must precede all loads but the presets. */
  void restoreVersions(InputVersions versions, Store store) {
    versionLoader = (address, load) -> versions.loadTable(store, address, load);
  }

  /** Must precede all loads. */
  void presetVersions(LoadedVersions preset) {
    for (LoadedVersions.Version version : preset.getVersions()) {
      var _ = metadataLoads.loadOnce(version.catalog().getAddress(), version::metadata);
    }
  }

  Collection<PinnedTable> getTables() {
    return tablesByAddress.values();
  }

  PinnedTable pinTable(CatalogTable catalog) {
    if (directoryCheck != null && catalog.findCatalogUrl() == null) {
      directoryCheck.accept(catalog.getAddress());
      directoryCheck.accept(catalog.getAddress() + "/metadata");
    }
    return pinUncheckedTable(catalog);
  }

  /** For the staging table of an export, which is beside the directory that was checked. */
  PinnedTable pinUncheckedTable(CatalogTable catalog) {
    return tablesByAddress.computeIfAbsent(
        TableLocations.resolveLinks(catalog.getAddress()), _ -> loadTable(catalog));
  }

  List<String> listCatalogLocations() {
    return firstUses.stream()
        .filter(use -> use.catalog().findCatalogUrl() != null)
        .map(use -> use.metadata().location())
        .filter(TableLocations::isSupported)
        .map(Uris::normalizeUri)
        .toList();
  }

  private PinnedTable loadTable(CatalogTable catalog) {
    TableMetadata metadata = loadMetadata(catalog.getAddress(), catalog::loadMetadata);
    if (metadata == null) {
      VolumeGuard.checkProcessMounts(Uris.resolveUri(catalog.getAddress(), "metadata"));
      RestoreMarkers.checkAncestors(catalog.getAddress());
    }
    // A copy of a table, or one of its metadata files, has its UUID but does not follow its writes.
    if (metadata == null
        || metadata.uuid() == null
        || !(catalog.findCatalogUrl() != null
            || TableLocations.isSameDirectory(catalog.getAddress(), metadata.location()))) {
      return new PinnedTable(catalog, metadata);
    }
    for (FirstUse use : firstUses) {
      if (metadata.uuid().equals(use.metadata().uuid())
          && isAlias(use, catalog.getAddress(), metadata)) {
        return use.table();
      }
    }
    firstUses.add(new FirstUse(catalog, metadata, new PinnedTable(catalog, metadata)));
    return firstUses.getLast().table();
  }

  /** A table that was registered from another's metadata file has its UUID, but its own commits. */
  private static boolean isAlias(FirstUse first, String address, TableMetadata metadata) {
    List<String> identifiers =
        Stream.of(first.catalog().getAddress(), address)
            .filter(CatalogRegistry::isCatalogUrl)
            .map(TableUris::getIdentifier)
            .toList();
    if (identifiers.isEmpty()) {
      return true;
    }
    if (!identifiers.getFirst().equalsIgnoreCase(identifiers.getLast())) {
      return false;
    }
    if (hasVersion(first.metadata(), metadata)) {
      return hasVersion(metadata, first.metadata());
    }
    // The table may have had a commit between the two loads.
    TableMetadata current = first.catalog().loadMetadata();
    return current != null && hasVersion(current, metadata);
  }

  /** Returns whether {@code version} is the current version of {@code table} or an earlier one. */
  private static boolean hasVersion(TableMetadata table, TableMetadata version) {
    String name = Uris.getFileName(String.valueOf(version.metadataFileLocation()));
    return (name.equals(Uris.getFileName(String.valueOf(table.metadataFileLocation())))
            && table.lastUpdatedMillis() == version.lastUpdatedMillis())
        || table.previousFiles().stream()
            .anyMatch(
                entry ->
                    name.equals(Uris.getFileName(entry.file()))
                        && entry.timestampMillis() == version.lastUpdatedMillis());
  }

  /** Omits copies of tables, whose markers lead to the transactions of the originals. */
  PinnedVersions describeVersions(PinnedViews views) {
    List<Marker> markers =
        firstUses.stream()
            .flatMap(use -> MarkerProperties.listMarkers(use.metadata()).stream())
            .toList();
    // Any other name without a table is that of a view or of plain files, or fails the planning.
    List<LoadedVersions.Version> versions =
        tablesByAddress.values().stream()
            .distinct()
            .filter(table -> table.metadata != null || table.writtenName != null)
            .map(table -> new LoadedVersions.Version(table.catalog, table.metadata))
            .toList();
    List<CatalogTable> missingTables =
        tablesByAddress.values().stream()
            .filter(table -> table.metadata == null)
            .map(table -> table.catalog)
            .toList();
    return new PinnedVersions(markers, new LoadedVersions(versions), missingTables, views);
  }
}
