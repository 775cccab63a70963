package io.lineal.table.planning;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.CatalogChange;
import io.lineal.core.table.CatalogUpdate;
import io.lineal.core.table.Metastore;
import io.lineal.core.table.TableTarget;
import io.lineal.table.catalog.CatalogNames;
import io.lineal.table.catalog.ChangeContext;
import io.lineal.table.location.TableSuffix;
import io.lineal.table.scan.TableResolver;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The names and definitions of one job's warehouse. Not thread-safe. */
public final class WarehouseMetastore implements Metastore {
  private final TableResolver resolver;
  private final PlannedNames names;
  private final PlannedNamespaces namespaces;
  private final PlannedViews views;
  private final PlannedTables tables;
  final WarehouseSnapshots snapshots;
  private final PlannedExports exports;

  WarehouseMetastore(
      WarehouseCatalog catalog,
      TableResolver resolver,
      PlannedExports exports,
      String catalogName) {
    this.exports = exports;
    this.resolver = resolver;
    names =
        new PlannedNames(
            resolver, catalogName, name -> catalog.findSuffix(name) != null, this::hasRelation);
    namespaces = new PlannedNamespaces(resolver, catalog::checkWritable);
    views = new PlannedViews(resolver, names, namespaces, catalog::checkWritable);
    tables = new PlannedTables(catalog, resolver, names, views);
    snapshots = new WarehouseSnapshots(catalog, tables);
  }

  @Override
  public Exports getExports() {
    return exports;
  }

  @Override
  public Snapshots getSnapshots() {
    return snapshots;
  }

  @Override
  public Names getNames() {
    return names;
  }

  @Override
  public Namespaces getNamespaces() {
    return namespaces;
  }

  @Override
  public Views getViews() {
    return views;
  }

  @Override
  public Tables getTables() {
    return tables;
  }

  /** Each namespace and view has one change, so that repeating the list undoes nothing. */
  @Override
  public @Nullable CatalogUpdate createUpdate() {
    List<CatalogChange> changes =
        Stream.of(
                namespaces.listUpdates(),
                views.surroundChanges(tables.listChanges()),
                namespaces.listDrops())
            .flatMap(List::stream)
            .toList();
    return snapshots.createUpdate(
        changes.isEmpty() ? null : resolver.getWarehouse().getUri(), changes, exports.listUris());
  }

  /**
   * A catalog service chooses the location of a new table only if its namespace exists. If the
   * script creates both, this creates its namespaces now. The caller must then discard the plan,
   * and pass the result to {@link #addEarlyCreations} of the next planning. A resent submit has the
   * same {@code submit}, but may lack fewer namespaces, so their names give the indexes.
   */
  public List<CatalogChange.CreateNamespace> createNamespacesEarly(ChangeContext submit) {
    List<CatalogChange.CreateNamespace> creations = namespaces.listEarlyCreations();
    creations.forEach(creation -> createNamespaceEarly(creation, submit));
    return creations;
  }

  private void createNamespaceEarly(CatalogChange.CreateNamespace creation, ChangeContext submit) {
    try {
      resolver
          .getWarehouse()
          .createNamespace(
              CatalogNames.createNamespace(creation.levels()),
              creation.properties(),
              submit.withChangeIndex(creation.levels().hashCode() & Integer.MAX_VALUE));
    } catch (LinealException e) {
      throw e.getCode() != ErrorCode.OUTCOME_UNKNOWN
          ? e
          : new LinealException(
              e.getCode(),
              "%s failed: %s. No job was started, and this submission key will not send the request again; create the namespace in a separate job, or use another key"
                  .formatted(creation.describeChange(), e.getMessage()),
              e);
    }
  }

  public void addEarlyCreations(List<CatalogChange.CreateNamespace> creations) {
    creations.forEach(namespaces::addEarlyCreation);
  }

  /** Checks the name of a table that a write creates. Returns whether the catalog can locate it. */
  boolean addTable(String name, TableTarget.WriteMode mode) {
    tables.addCreation(name);
    if (!names.isInWarehouse(name)) {
      return true;
    }
    List<String> levels = names.getNamespace(name);
    List<String> identifier = PlannedNames.appendPart(levels, names.qualifyName(name).getLast());
    // INSERT INTO lake.t may mean the table t of the catalog lake.
    if (mode != TableTarget.WriteMode.CREATE
        && levels.size() == 1
        && namespaces.findProperties(levels) == null
        && tables.isIcebergTable(identifier.getLast())) {
      throw PlannedNamespaces.createUnknownPrefixException(identifier);
    }
    TableSuffix suffix = TableSuffix.parseName(name);
    if (!mode.definesTable()
        && suffix != null
        && suffix.findBranch(name) != null
        && namespaces.findProperties(levels) == null) {
      throw new LinealException(
          ErrorCode.TABLE_NOT_FOUND,
          "Table %s does not exist, so %s is no branch; create the table first"
              .formatted(suffix.tableName(), name));
    }
    namespaces.addMember(identifier);
    views.checkNewTable(name);
    return namespaces.canLocateTable(levels);
  }

  private boolean hasRelation(String name) {
    return tables.isIcebergTable(name) || resolver.hasTable(name) || views.isView(name);
  }

  boolean canLocateTable(String name) {
    return !names.isInWarehouse(name) || namespaces.canLocateTable(names.getNamespace(name));
  }

  void restoreVersions(InputVersions versions) {
    views.restoreVersions(versions);
  }

  PinnedViews describePinnedViews() {
    return views.describePinnedViews();
  }
}
