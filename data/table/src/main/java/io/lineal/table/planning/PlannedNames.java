package io.lineal.table.planning;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.settings.SqlSettings;
import io.lineal.core.table.Metastore;
import io.lineal.table.catalog.CatalogClient;
import io.lineal.table.catalog.CatalogNames;
import io.lineal.table.location.TableSuffix;
import io.lineal.table.scan.TableResolver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives each table and view one name in a job, however its statements qualify or rename it. */
final class PlannedNames implements Metastore.Names {
  private static final String SESSION_CATALOG = "spark_catalog";
  private static final String DEFAULT_NAMESPACE = "default";

  /** Ends a name that RENAME TO has freed, so that no table can have it. */
  private static final String RENAMED_SUFFIX = " (renamed)";

  private final TableResolver resolver;
  private final String catalogName;

  /** Tests whether a name is that of an Iceberg table and a {@link TableSuffix}. */
  private final Predicate<String> hasSuffix;

  /** Tests whether a table or view has a resolved name. */
  private final Predicate<String> hasRelation;

  private final Map<List<String>, List<String>> partsWithoutCatalog = new HashMap<>();

  /** Whether the first use of a name in the default namespace had that namespace, by its key. */
  private final Map<String, Boolean> qualifiedUses = new HashMap<>();

  /** The identifier that RENAME TO has given a table, by the name that the job keeps for it. */
  private final Map<String, List<String>> newIdentifiers =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  /**
   * In the order of the renames. A dropped table keeps its identifier, which a later one can get.
   */
  private final List<String> renamedNames = new ArrayList<>();

  PlannedNames(
      TableResolver resolver,
      String catalogName,
      Predicate<String> hasSuffix,
      Predicate<String> hasRelation) {
    this.hasRelation = hasRelation;
    this.hasSuffix = hasSuffix;
    this.resolver = resolver;
    this.catalogName = catalogName;
  }

  @Override
  public String getCatalogName() {
    return catalogName;
  }

  @Override
  public List<String> getDefaultNamespace() {
    CatalogClient warehouse = resolver.findWarehouse();
    return warehouse == null ? List.of() : warehouse.getDefaultNamespace();
  }

  @Override
  public String resolveStoredName(List<String> parts, @Nullable List<String> namespace) {
    String givenName = String.join(".", parts);
    TableSuffix suffix = TableSuffix.parseName(givenName);
    String tableName = suffix == null ? givenName : suffix.tableName();
    if (namespace != null
        && !tableName.contains(".")
        && resolver.isDeclared(tableName)
        && hasRelation.test(resolveName(appendPart(namespace, tableName), null))) {
      return resolveName(appendPart(namespace, givenName), null);
    }
    if (namespace != null
        && namespace.isEmpty()
        && !getDefaultNamespace().isEmpty()
        && !tableName.contains(".")
        && !resolver.isDeclared(tableName)) {
      throw new LinealException(
          ErrorCode.TABLE_NOT_FOUND,
          "The view has no default namespace for the table '%s'; define the view again"
              .formatted(tableName));
    }
    return resolveName(parts, namespace);
  }

  /** Spark records a default catalog only if that is not the one which stores the view. */
  @Override
  public void checkViewCatalog(List<String> parts, @Nullable String defaultCatalog) {
    if (defaultCatalog != null
        && !isCatalogName(defaultCatalog)
        && !(parts.size() > 1 && isCatalogName(parts.getFirst()))) {
      throw new LinealException(
          ErrorCode.TABLE_NOT_FOUND,
          "Table '%s' is in the view's default catalog %s, but the job's only catalog is %s. If both are one catalog, pass --set %s=%2$s"
              .formatted(
                  String.join(".", parts),
                  defaultCatalog,
                  catalogName,
                  SqlSettings.CATALOG_NAME.name()));
    }
  }

  @Override
  public String resolveName(List<String> givenParts, @Nullable List<String> namespace) {
    String givenName = String.join(".", givenParts);
    TableSuffix suffix = TableSuffix.parseName(givenName);
    if (suffix != null && !resolver.hasTable(givenName) && !isCatalogName(suffix.tableName())) {
      String name =
          resolveName(List.of(suffix.tableName()), namespace)
              + givenName.substring(suffix.tableName().length());
      if (hasSuffix.test(name)) {
        return name;
      }
      // The job keeps a renamed table's first name, of which the script can no longer use a suffix.
      String tableName = resolveTableName(givenName, namespace);
      return hasSuffix.test(tableName) ? name : tableName;
    }
    return resolveTableName(givenName, namespace);
  }

  private String resolveTableName(String givenName, @Nullable List<String> namespace) {
    List<String> parts =
        partsWithoutCatalog.computeIfAbsent(CatalogNames.splitName(givenName), this::removeCatalog);
    if (!resolver.isDeclared(givenName) && !givenName.contains(".") && namespace != null) {
      parts = appendPart(namespace, givenName);
    }
    if (resolver.isDeclared(String.join(".", parts))) {
      return String.join(".", parts);
    }
    if (isInWarehouse(parts.getLast())) {
      parts = resolver.getWarehouse().resolveAlias(parts);
    }
    String name = String.join(".", parts);
    List<String> qualified = addDefaultNamespace(parts);
    String key = CatalogNames.createKey(qualified);
    for (String renamed : renamedNames.reversed()) {
      if (CatalogNames.createKey(qualifyName(renamed)).equals(key)) {
        return renamed;
      }
    }
    if (key.equals(CatalogNames.createKey(appendPart(getDefaultNamespace(), parts.getLast())))
        && !resolver.isDeclared(parts.getLast())) {
      boolean isQualified = parts.size() > 1;
      name =
          qualifiedUses.computeIfAbsent(key, _ -> isQualified)
              ? String.join(".", qualified)
              : parts.getLast();
    }
    return newIdentifiers.containsKey(name) ? name + RENAMED_SUFFIX : name;
  }

  @Override
  public List<String> resolveNamespace(List<String> givenParts) {
    List<String> parts = CatalogNames.splitName(String.join(".", givenParts));
    List<String> levels = isCatalogName(parts.getFirst()) ? parts.subList(1, parts.size()) : parts;
    levels.forEach(CatalogNames::checkName);
    return levels.isEmpty() || (levels.size() == 1 && isRootAlias(levels.getFirst()))
        ? List.of()
        : resolver.getWarehouse().resolveNamespace(levels);
  }

  @Override
  public List<List<String>> listAliases(List<String> levels) {
    CatalogClient warehouse = resolver.findWarehouse();
    List<String> alias = warehouse == null ? null : warehouse.findNamespaceAlias(levels);
    return alias == null ? List.of(levels) : List.of(levels, alias);
  }

  @Override
  public List<String> qualifyName(String name) {
    return newIdentifiers.getOrDefault(name, getFirstIdentifier(name));
  }

  /** Returns the namespace of {@code name} in the catalog's letter case. */
  List<String> getNamespace(String name) {
    List<String> parts = qualifyName(name);
    return resolver.getWarehouse().resolveNamespace(parts.subList(0, parts.size() - 1));
  }

  /** Returns whether {@code name} can denote an object of the warehouse. */
  boolean isInWarehouse(String name) {
    return resolver.findWarehouse(name) != null
        && CatalogNames.splitName(name).stream().allMatch(CatalogNames::isValid);
  }

  boolean isInNamespace(String name, List<String> levels) {
    return isChild(qualifyName(name), levels);
  }

  /** Returns whether RENAME TO has taken the identifier from the table that the catalog lists. */
  boolean isRenamed(List<String> identifier) {
    return newIdentifiers.keySet().stream()
        .anyMatch(
            name ->
                CatalogNames.createKey(getFirstIdentifier(name))
                    .equals(CatalogNames.createKey(identifier)));
  }

  void addRename(String name, List<String> identifier) {
    newIdentifiers.put(name, identifier);
    renamedNames.removeIf(name::equalsIgnoreCase);
    renamedNames.add(name);
  }

  /** Forgets a table that no commit creates. */
  void removeRenames(String name) {
    newIdentifiers.remove(name);
    renamedNames.removeIf(name::equalsIgnoreCase);
  }

  /** Returns the identifier that the table has before the job's renames. */
  List<String> getFirstIdentifier(String name) {
    return addDefaultNamespace(CatalogNames.splitName(name));
  }

  /** A job renames its tables after its commits, so the name would still be taken. */
  static void checkNotRenamed(String name) {
    if (name.endsWith(RENAMED_SUFFIX)) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "The script cannot create %s; create it with another name and rename that, or use two jobs"
              .formatted(name));
    }
  }

  static boolean isChild(List<String> parts, List<String> parent) {
    return !parts.isEmpty()
        && CatalogNames.createKey(parts.subList(0, parts.size() - 1))
            .equals(CatalogNames.createKey(parent));
  }

  static List<String> appendPart(List<String> parts, String last) {
    return Stream.concat(parts.stream(), Stream.of(last)).toList();
  }

  private List<String> addDefaultNamespace(List<String> parts) {
    return parts.size() > 1 ? parts : appendPart(getDefaultNamespace(), parts.getFirst());
  }

  /** Release 0.3.0 took the name of a catalog for a namespace, and its tables keep their names. */
  private List<String> removeCatalog(List<String> parts) {
    String name = String.join(".", parts);
    if (parts.size() == 1 || resolver.isDeclared(name)) {
      return parts;
    }
    List<String> rest = parts.subList(1, parts.size());
    if (!isCatalogName(parts.getFirst())) {
      // A new table default.t gets a directory of that name, in which the hadoop catalog expects
      // it.
      return isRootAlias(parts.getFirst()) && resolver.hasTable(rest.getFirst()) ? rest : parts;
    }
    if (!resolver.hasTable(name)) {
      return isCatalogName(rest.getFirst()) ? rest : removeCatalog(rest);
    }
    if (resolver.hasTable(String.join(".", rest))) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Table name %s is ambiguous, because %s is both the catalog and a namespace with that table; choose one with --table"
              .formatted(name, parts.getFirst()));
    }
    return parts;
  }

  /**
   * Spark's own catalog keeps the namespace {@code default} directly in the warehouse directory.
   */
  private boolean isRootAlias(String level) {
    CatalogClient warehouse = resolver.findWarehouse();
    return level.equalsIgnoreCase(DEFAULT_NAMESPACE)
        && getDefaultNamespace().isEmpty()
        && (warehouse == null
            || warehouse.loadNamespace(
                    CatalogNames.createNamespace(warehouse.resolveNamespace(List.of(level))))
                == null);
  }

  private boolean isCatalogName(String part) {
    return part.equalsIgnoreCase(catalogName) || part.equalsIgnoreCase(SESSION_CATALOG);
  }
}
