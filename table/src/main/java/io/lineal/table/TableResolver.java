package io.lineal.table;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.commit.RecordCopies;
import io.lineal.table.files.Globs;
import io.lineal.table.iceberg.CommitBlockedException;
import io.lineal.table.iceberg.DirectoryCatalog;
import io.lineal.table.iceberg.MetadataCatalog;
import io.lineal.table.iceberg.RestCatalog;
import io.lineal.table.iceberg.RestNames;
import io.lineal.table.iceberg.TableLocations;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** Maps table names, in any letter case, to definitions and catalogs. */
public final class TableResolver {
  private static final Pattern SAFE_NAME =
      Pattern.compile("[\\p{L}\\p{N}_][\\p{L}\\p{N}_.$-]{0,127}");

  private final Store store;
  private final Map<String, TableDefinition> definitions =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final Map<String, TableDefinition> warehouseTables =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final Set<String> checkedSpellings = new HashSet<>();
  private final Map<String, RestCatalog> restCatalogs =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  /** The directories of the names resolved so far and of their namespaces, existing or not. */
  private final Set<String> resolvedUris = new TreeSet<>();

  private final @Nullable String warehouseUri;

  /** {@code definitions} maps NAME to PATH[?options]. */
  public TableResolver(Store store, Map<String, String> definitions, @Nullable String warehouse) {
    this.store = store;
    this.warehouseUri = warehouse == null ? null : TableDefinition.normalizeWarehouse(warehouse);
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
  boolean isDeclared(String name) {
    return definitions.containsKey(name);
  }

  /** Returns the warehouse that resolves {@code name}, or null if the name has a definition. */
  @Nullable String findWarehouse(String name) {
    return isDeclared(name) ? null : warehouseUri;
  }

  /**
   * Returns the address of a warehouse table or namespace that has the name of the new table at
   * {@code address} in another letter case, or of a table with the name of one of its namespaces.
   *
   * @param includesPending whether a directory counts whose first commit is being published
   */
  public @Nullable String findClashingTable(String name, String address, boolean includesPending) {
    String warehouse = Objects.requireNonNull(warehouseUri);
    if (TableDefinition.isCatalogUrl(warehouse)) {
      try {
        MetadataCatalog catalog = getCatalog(name);
        return catalog.getAddress().equals(address) || catalog.loadMetadata() == null
            ? null
            : catalog.getAddress();
      } catch (LinealException e) {
        throw CommitBlockedException.translateReadFailure(e);
      }
    }
    List<String> uris = List.of(warehouse);
    for (String uri :
        Stream.concat(listNamespaceUris(warehouse, address).stream(), Stream.of(address))
            .toList()) {
      uris = uris.stream().flatMap(parent -> findChildren(parent, Uris.getFileName(uri))).toList();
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

  private boolean containsTable(String uri, boolean isRecursive, boolean includesPending) {
    return isIcebergTable(uri)
        || (includesPending && RecordCopies.hasSentCommit(store, uri))
        || (isRecursive
            && store.listDirectory(uri).directoryUris().stream()
                .anyMatch(child -> containsTable(child, true, includesPending)));
  }

  /** Returns whether a table has this very name, whose last part is then no {@link TableSuffix}. */
  boolean hasTable(String name) {
    if (isDeclared(name) || warehouseUri == null || !SAFE_NAME.matcher(name).matches()) {
      return isDeclared(name);
    }
    if (TableDefinition.isCatalogUrl(warehouseUri)) {
      return getCatalog(name).loadMetadata() != null;
    }
    return hasContent(findEntry(warehouseUri, List.of(name)))
        || hasContent(findEntry(warehouseUri, List.of(name.split("\\.", -1))));
  }

  /** Returns null if the name has neither a definition nor a valid directory in a warehouse. */
  @Nullable TableDefinition findDefinition(String name) {
    if (isDeclared(name) || warehouseUri == null || !SAFE_NAME.matcher(name).matches()) {
      return definitions.get(name);
    }
    TableDefinition first = warehouseTables.get(name);
    if (first == null) {
      first = defineWarehouseTable(warehouseUri, name);
      warehouseTables.put(name, first);
    } else if (!checkedSpellings.contains(name)) {
      checkSameTable(name, first, defineWarehouseTable(warehouseUri, name));
    }
    checkedSpellings.add(name);
    return first;
  }

  /** A job identifies its tables by names that ignore letter case. */
  private void checkSameTable(String name, TableDefinition first, TableDefinition second) {
    String firstAddress = first.path();
    String secondAddress = second.path();
    if (TableDefinition.isCatalogUrl(firstAddress)) {
      RestCatalog firstCatalog =
          restCatalogs.computeIfAbsent(name, _ -> connectToTable(name, first));
      RestCatalog secondCatalog = connectToTable(name, second);
      // The catalog may ignore letter case itself, and a new table keeps its first spelling.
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
    throw new LinealException(
        ErrorCode.INVALID_ARGUMENT,
        warehouseUri == null
            ? "Table %s has no location; pass --warehouse DIRECTORY or --table %s=DIRECTORY"
                .formatted(name, name)
            : "Table name '%s' is invalid: use at most 128 letters, digits and _ . $ -, and start with a letter, digit or _"
                .formatted(name));
  }

  /** Returns null for a glob or a list, which cannot be an Iceberg table. */
  @Nullable MetadataCatalog findCatalog(String name, TableDefinition definition) {
    if (TableDefinition.isCatalogUrl(definition.path())) {
      return restCatalogs.computeIfAbsent(name, _ -> connectToTable(name, definition));
    }
    List<String> uris = definition.getUris();
    return uris.size() > 1 || Globs.hasWildcard(uris.getFirst())
        ? null
        : new DirectoryCatalog(store, Globs.unescapeText(uris.getFirst()));
  }

  /** The option {@code table} of a definition is exact, so that it can select any table. */
  private RestCatalog connectToTable(String name, TableDefinition definition) {
    Function<String, RestCatalog> connect =
        identifier ->
            RestCatalog.connectToTable(
                store, definition.path(), identifier, definition.options().get("warehouse"));
    String identifier = definition.options().getOrDefault("table", name);
    return isDeclared(name) && definition.options().containsKey("table")
        ? connect.apply(identifier)
        : new RestNames(connect).findTable(identifier);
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

  private TableDefinition defineWarehouseTable(String warehouse, String name) {
    if (!TableDefinition.isCatalogUrl(warehouse)) {
      String uri = findTableDirectory(warehouse, name);
      resolvedUris.addAll(listNamespaceUris(warehouse, uri));
      resolvedUris.add(uri);
      return new TableDefinition(Globs.escapeText(uri), Map.of());
    }
    TableDefinition catalog = TableDefinition.parseDefinition(warehouse);
    Map<String, String> options = new TreeMap<>(catalog.options());
    String namespace = Objects.requireNonNullElse(options.remove("namespace"), "default");
    options.put("table", name.contains(".") ? name : namespace + "." + name);
    return new TableDefinition(catalog.path(), options);
  }

  /**
   * Each namespace is a directory, as in Iceberg's hadoop catalog. An existing entry with the whole
   * name, such as a file {@code clicks.csv} or a table that release 0.2.0 wrote, is used as it is.
   */
  private String findTableDirectory(String warehouse, String name) {
    List<String> parts = List.of(name.split("\\.", -1));
    String wholeNameUri = findEntry(warehouse, List.of(name));
    if (parts.size() == 1 || parts.contains("")) {
      return wholeNameUri;
    }
    String uri = findEntry(warehouse, parts);
    // Otherwise t.data would be the data directory of table t.
    String enclosingTableUri =
        listNamespaceUris(warehouse, uri).stream()
            .filter(this::isIcebergTable)
            .findFirst()
            .orElse(null);
    if (hasContent(wholeNameUri)) {
      if (enclosingTableUri == null && hasContent(uri)) {
        throw new LinealException(
            ErrorCode.INVALID_ARGUMENT,
            "Table name %s matches %s; choose one with --table"
                .formatted(name, List.of(wholeNameUri, uri)));
      }
      return wholeNameUri;
    }
    if (enclosingTableUri != null) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Table name %s is invalid: %s is a table, not a namespace"
              .formatted(name, enclosingTableUri));
    }
    return uri;
  }

  /** Returns the directories between {@code warehouse} and {@code uri}. */
  private static List<String> listNamespaceUris(String warehouse, String uri) {
    return IntStream.range(Uris.resolveUri(warehouse, "").length(), uri.length())
        .filter(index -> uri.charAt(index) == '/')
        .mapToObj(index -> uri.substring(0, index))
        .toList();
  }

  boolean isIcebergTable(String uri) {
    return store.listDirectory(Uris.resolveUri(uri, "metadata")).objects().stream()
        .anyMatch(object -> object.uri().endsWith(".metadata.json"));
  }

  private boolean hasContent(String uri) {
    if (store.findObject(uri) != null) {
      return true;
    }
    Store.DirectoryListing listing = store.listDirectory(uri);
    return !listing.objects().isEmpty() || !listing.directoryUris().isEmpty();
  }

  /**
   * Returns the URI of a path below {@code rootUri}. Its longest prefix that exists, or that this
   * job has resolved, in any letter case decides the spelling.
   */
  private String findEntry(String rootUri, List<String> parts) {
    List<String> uris = List.of(rootUri);
    int partCount = 0;
    for (String part : parts) {
      List<String> children = uris.stream().flatMap(uri -> findChildren(uri, part)).toList();
      if (children.isEmpty()) {
        break;
      }
      uris = children;
      partCount++;
    }
    String exactUri = appendParts(rootUri, parts.subList(0, partCount));
    if (uris.size() > 1 && !uris.contains(exactUri)) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Table name %s matches %s; choose one with --table"
              .formatted(String.join(".", parts), uris));
    }
    return appendParts(
        uris.size() > 1 ? exactUri : uris.getFirst(), parts.subList(partCount, parts.size()));
  }

  private Stream<String> findChildren(String directoryUri, String name) {
    return Stream.concat(
            store.listDirectory(directoryUri).directoryUris().stream(), resolvedUris.stream())
        .filter(uri -> Uris.getFileName(uri).equalsIgnoreCase(name))
        .filter(uri -> uri.equals(Uris.resolveUri(directoryUri, Uris.getFileName(uri))))
        .distinct();
  }

  private static String appendParts(String uri, List<String> parts) {
    return parts.stream().reduce(uri, Uris::resolveUri);
  }
}
