package io.lineal.table.scan;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import io.lineal.table.catalog.CatalogClient;
import io.lineal.table.catalog.CatalogNames;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.location.Globs;
import io.lineal.table.location.TableDefinition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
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
  private final Map<String, CatalogTable> serviceTables =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  private final @Nullable CatalogClient warehouse;

  /** {@code definitions} maps NAME to PATH[?options]. */
  public TableResolver(Store store, Map<String, String> definitions, @Nullable String warehouse) {
    this.store = store;
    this.warehouse = warehouse == null ? null : CatalogRegistry.openCatalog(store, warehouse);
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

  public @Nullable CatalogClient findWarehouse() {
    return warehouse;
  }

  public CatalogClient getWarehouse() {
    if (warehouse == null) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT, "The statement needs a catalog; pass --warehouse");
    }
    return warehouse;
  }

  /** Returns the stored name of the warehouse's view that has {@code name} in any letter case. */
  public @Nullable String findView(String name) {
    List<String> parts = CatalogNames.splitName(name);
    if (parts.contains("")) {
      return null;
    }
    CatalogClient client = getWarehouse();
    parts = client.resolveAlias(parts);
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
    if (CatalogRegistry.isCatalogUrl(firstAddress)) {
      CatalogTable firstCatalog =
          serviceTables.computeIfAbsent(name, _ -> connectToTable(name, first));
      CatalogTable secondCatalog = connectToTable(name, second);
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

  private static @Nullable String findUuid(CatalogTable catalog) {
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
  public @Nullable CatalogTable findCatalog(String name, TableDefinition definition) {
    if (CatalogRegistry.isCatalogUrl(definition.path())) {
      return serviceTables.computeIfAbsent(name, _ -> connectToTable(name, definition));
    }
    List<String> uris = definition.getUris();
    return uris.size() > 1 || Globs.hasWildcard(uris.getFirst())
        ? null
        : CatalogRegistry.openTable(store, Globs.unescapeText(uris.getFirst()));
  }

  /** The option {@code table} of a definition is exact, so that it can select any table. */
  private CatalogTable connectToTable(String name, TableDefinition definition) {
    Map<String, String> options = definition.options();
    CatalogClient client =
        isDeclared(name)
            ? CatalogRegistry.openCatalog(store, definition.formatCatalogUri())
            : getWarehouse();
    return new CatalogNames(client)
        .openTable(
            options.getOrDefault("table", name), isDeclared(name) && options.containsKey("table"));
  }

  /** Returns the catalog of a table that is written or maintained. */
  public CatalogTable getCatalog(String name) {
    TableDefinition definition = getDefinition(name);
    CatalogTable catalog = findCatalog(name, definition);
    if (catalog == null) {
      throw new LinealException(
          ErrorCode.TABLE_UNSUPPORTED,
          "Table %s is the glob or list '%s', but an Iceberg table is one directory"
              .formatted(name, definition.path()));
    }
    return catalog;
  }
}
