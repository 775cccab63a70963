package io.lineal.table.scan;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.CatalogClient;
import io.lineal.table.catalog.CatalogNames;
import io.lineal.table.catalog.MetadataCatalog;
import io.lineal.table.catalog.PendingCreations;
import io.lineal.table.catalog.Warehouse;
import io.lineal.table.catalog.directory.DirectoryCatalog;
import io.lineal.table.catalog.directory.DirectoryWarehouse;
import io.lineal.table.catalog.rest.RestCatalogClient;
import io.lineal.table.catalog.rest.RestWarehouse;
import io.lineal.table.location.Globs;
import io.lineal.table.location.TableDefinition;
import io.lineal.table.location.TableLocations;
import io.lineal.transaction.CommitBlockedException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/** Maps table names, in any letter case, to definitions and catalogs. */
public final class TableResolver {
  private final Store store;
  private final Map<String, TableDefinition> definitions =
      new ConcurrentSkipListMap<>(String.CASE_INSENSITIVE_ORDER);
  private final Map<String, TableDefinition> warehouseTables =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final Map<TableDefinition, String> generatedNames = new HashMap<>();
  private final Set<String> checkedSpellings = new HashSet<>();
  private final Map<String, MetadataCatalog> restCatalogs =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  private final @Nullable Warehouse warehouse;

  /** {@code definitions} maps NAME to PATH[?options]. */
  public TableResolver(Store store, Map<String, String> definitions, @Nullable String warehouse) {
    this.store = store;
    this.warehouse = warehouse == null ? null : Warehouse.open(store, warehouse);
    definitions.forEach(
        (name, text) -> {
          if (this.definitions.put(name, TableDefinition.parseDefinition(text)) != null) {
            throw new LinealException(
                ErrorCode.INVALID_ARGUMENT,
                "Table %s is defined twice; table names ignore letter case".formatted(name));
          }
        });
  }

  /** Returns whether the user gave the table a path, as opposed to leaving it to the warehouse. */
  public boolean isDeclared(String name) {
    return definitions.containsKey(name);
  }

  /** Gives equal definitions one name, such as {@code clicks#1}, which no catalog accepts. */
  public String declareTable(TableDefinition definition) {
    String name =
        generatedNames.computeIfAbsent(
            definition,
            _ ->
                definition.path().replaceAll("/+$", "").replaceAll(".*/|\\W.*", "")
                    + "#"
                    + (generatedNames.size() + 1));
    definitions.put(name, definition);
    return name;
  }

  public Set<String> getDeclaredNames() {
    return definitions.keySet();
  }

  /** Returns the warehouse that resolves {@code name}, or null if the name has a definition. */
  public @Nullable String findWarehouse(String name) {
    return isDeclared(name) || warehouse == null ? null : warehouse.getUri();
  }

  public @Nullable Warehouse findWarehouse() {
    return warehouse;
  }

  public Warehouse getWarehouse() {
    if (warehouse == null) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT, "The statement needs a catalog; pass --warehouse");
    }
    return warehouse;
  }

  /**
   * Returns the address of a warehouse table or namespace that has the name of the new table at
   * {@code address} in another letter case, or of a table with the name of one of its namespaces.
   *
   * @param includesPending whether a directory counts whose first commit is being published
   */
  public @Nullable String findClashingTable(String name, String address, boolean includesPending) {
    if (!(warehouse instanceof DirectoryWarehouse directory)) {
      try {
        MetadataCatalog catalog = getCatalog(name);
        return catalog.getAddress().equals(address) || catalog.loadMetadata() == null
            ? null
            : catalog.getAddress();
      } catch (LinealException e) {
        throw CommitBlockedException.translateReadFailure(e);
      }
    }
    List<String> uris = List.of(directory.getUri());
    for (String uri :
        Stream.concat(
                DirectoryWarehouse.listNamespaceUris(directory.getUri(), address).stream(),
                Stream.of(address))
            .toList()) {
      uris =
          uris.stream()
              .flatMap(parent -> directory.findChildren(parent, Uris.getFileName(uri)))
              .toList();
      for (String other : uris) {
        if (!other.equals(address)
            && !TableLocations.isSameDirectory(other, address)
            && containsTable(other, uri.equals(address), includesPending)) {
          return other;
        }
      }
    }
    return null;
  }

  /** Returns the stored name of the warehouse's view that has {@code name} in any letter case. */
  public @Nullable String findView(String name) {
    List<String> parts = CatalogNames.splitName(name);
    if (parts.contains("")) {
      return null;
    }
    CatalogClient client = getWarehouse().getClient();
    TableIdentifier identifier =
        new CatalogNames(client)
            .findView(
                CatalogNames.createNamespace(
                    getWarehouse().resolveNamespace(parts.subList(0, parts.size() - 1))),
                parts.getLast());
    return client.loadView(identifier) == null
        ? null
        : String.join(".", CatalogNames.listParts(identifier));
  }

  private boolean containsTable(String uri, boolean isRecursive, boolean includesPending) {
    return DirectoryWarehouse.isIcebergTable(store, uri)
        || (includesPending && PendingCreations.isPending(store, uri))
        || (isRecursive
            && store.listDirectory(uri).directoryUris().stream()
                .anyMatch(child -> containsTable(child, true, includesPending)));
  }

  /** Returns whether a table has this very name, whose last part is then no {@code TableSuffix}. */
  public boolean hasTable(String name) {
    return isDeclared(name)
        || (warehouse != null && CatalogNames.isValid(name) && warehouse.hasTable(name));
  }

  /** Returns null if the name has neither a definition nor a valid directory in a warehouse. */
  public @Nullable TableDefinition findDefinition(String name) {
    if (isDeclared(name) || warehouse == null || !CatalogNames.isValid(name)) {
      return definitions.get(name);
    }
    TableDefinition first = warehouseTables.get(name);
    if (first == null) {
      first = warehouse.defineTable(name);
      warehouseTables.put(name, first);
    } else if (!checkedSpellings.contains(name)) {
      checkSameTable(name, first, warehouse.defineTable(name));
    }
    checkedSpellings.add(name);
    return first;
  }

  /** A job identifies its tables by names that ignore letter case. */
  private void checkSameTable(String name, TableDefinition first, TableDefinition second) {
    String firstAddress = first.path();
    String secondAddress = second.path();
    if (TableDefinition.isCatalogUrl(firstAddress)) {
      MetadataCatalog firstCatalog =
          restCatalogs.computeIfAbsent(name, _ -> connectToTable(name, first));
      MetadataCatalog secondCatalog = connectToTable(name, second);
      // The catalog may ignore letter case itself.
      if (Objects.equals(findUuid(firstCatalog), findUuid(secondCatalog))) {
        return;
      }
      firstAddress = firstCatalog.getAddress();
      secondAddress = secondCatalog.getAddress();
    }
    if (!firstAddress.equals(secondAddress)) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "The job names both %s and %s, whose names differ only in letter case; give one of them another name with --table"
              .formatted(firstAddress, secondAddress));
    }
  }

  private static @Nullable String findUuid(MetadataCatalog catalog) {
    TableMetadata metadata = catalog.loadMetadata();
    return metadata == null ? null : metadata.uuid();
  }

  public TableDefinition getDefinition(String name) {
    TableDefinition definition = findDefinition(name);
    if (definition != null) {
      return definition;
    }
    throw warehouse != null
        ? CatalogNames.createInvalidNameException(name)
        : new LinealException(
            ErrorCode.INVALID_ARGUMENT,
            "Table %s has no location; pass --warehouse DIRECTORY or --table %s=DIRECTORY"
                .formatted(name, name));
  }

  /** Returns null for a glob or a list, which cannot be an Iceberg table. */
  public @Nullable MetadataCatalog findCatalog(String name, TableDefinition definition) {
    if (TableDefinition.isCatalogUrl(definition.path())) {
      return restCatalogs.computeIfAbsent(name, _ -> connectToTable(name, definition));
    }
    List<String> uris = definition.getUris();
    return uris.size() > 1 || Globs.hasWildcard(uris.getFirst())
        ? null
        : new DirectoryCatalog(store, Globs.unescapeText(uris.getFirst()));
  }

  /** The option {@code table} of a definition is exact, so that it can select any table. */
  private MetadataCatalog connectToTable(String name, TableDefinition definition) {
    Map<String, String> options = definition.options();
    CatalogClient client =
        isDeclared(name)
            ? new RestCatalogClient(definition.path(), options.get("warehouse"))
            : getWarehouse().getClient();
    return RestWarehouse.openTable(
        client,
        options.getOrDefault("table", name),
        isDeclared(name) && options.containsKey("table"));
  }

  /** Returns the catalog of a table that is written or maintained. */
  public MetadataCatalog getCatalog(String name) {
    TableDefinition definition = getDefinition(name);
    MetadataCatalog catalog = findCatalog(name, definition);
    if (catalog == null) {
      throw new LinealException(
          ErrorCode.TABLE_UNSUPPORTED,
          "Table %s is the glob or list '%s', but an Iceberg table is one directory"
              .formatted(name, definition.path()));
    }
    return catalog;
  }
}
