package io.lineal.table.planning;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.TableUris;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.iceberg.IcebergErrors;
import io.lineal.table.iceberg.Relocation;
import io.lineal.table.location.TableDefinition;
import io.lineal.table.location.TableLocations;
import io.lineal.table.planning.PinnedTables.PinnedTable;
import io.lineal.table.scan.TableResolver;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;

/** Finds the directories that one job writes, and refuses those that it must not. */
final class TargetLocator {
  private final Store store;
  private final TableResolver resolver;
  private final Set<String> createdUris = new HashSet<>();

  TargetLocator(Store store, TableResolver resolver) {
    this.store = store;
    this.resolver = resolver;
  }

  /** Unless {@code canLocate}, the plan is only explained or replaced, and has a placeholder. */
  TableUris locateTarget(
      String name, PinnedTable table, Map<String, String> newProperties, boolean canLocate) {
    CatalogTable catalog = resolver.getCatalog(name);
    TableMetadata pinned = table.metadata;
    // A catalog service can choose another location at each request for a new table.
    if (table.givenLocation == null) {
      table.givenLocation =
          canLocate
              ? catalog.resolveWriteLocation(pinned)
              : Uris.formatPlaceholderUri("unknown/" + name);
    }
    String givenLocation = table.givenLocation;
    // A copy of the table finds only files that are named below its location, not by a link to it.
    String location =
        pinned != null && TableLocations.isSameDirectory(givenLocation, pinned.location())
            ? Uris.normalizeUri(pinned.location())
            : givenLocation;
    if (pinned != null && Relocation.create(pinned).isCopy()) {
      throw IcebergErrors.createUnsupportedException(
          name,
          "is a copy of %s, whose files its metadata names, so it is read-only; move it to that location, or write its rows to a new table"
              .formatted(pinned.location()));
    }

    if (catalog.findCatalogUrl() == null && table.writtenName == null) {
      checkNotNested(name, location, pinned == null);
    }
    TableDefinition.checkAbsoluteLocation(
        newProperties.getOrDefault(TableProperties.WRITE_DATA_LOCATION, ""));
    TableMetadata base = table.planned.findWriteBase();
    Map<String, String> properties = new HashMap<>(base == null ? Map.of() : base.properties());
    properties.putAll(newProperties);
    String dataLocation =
        resolver
            .getDefinition(name)
            .options()
            .getOrDefault(
                "data_directory",
                properties.getOrDefault(TableProperties.WRITE_DATA_LOCATION, location + "/data"));
    return new TableUris(
        location,
        new Relocation(givenLocation + "/", location + "/").resolveUri(dataLocation),
        catalog.findCatalogUrl(),
        pinned == null ? resolver.findWarehouse(name) : null);
  }

  /** A table inside another could not be found by its name, or would be among the other's files. */
  private void checkNotNested(String name, String location, boolean isNew) {
    String uri = TableLocations.resolveLinks(location);
    // A new table refuses any other entry in its directory.
    String otherUri =
        (isNew && CatalogRegistry.openTable(store, uri + "/metadata").exists())
            ? uri + "/metadata"
            : null;
    for (String candidate : createdUris) {
      if (uri.startsWith(candidate + "/") || (isNew && candidate.startsWith(uri + "/"))) {
        otherUri = candidate;
      }
    }
    if (otherUri != null) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Table %s at %s and the table at %s would be nested; a name cannot be both a table and a namespace"
              .formatted(name, uri, otherUri));
    }
    if (isNew) {
      createdUris.add(uri);
    }
  }
}
