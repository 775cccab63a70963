package io.lineal.planner.analyzer;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.core.table.Catalog;
import io.lineal.core.type.Field;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Statement;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlIdentifier;
import org.jspecify.annotations.Nullable;

/** The views and tables of a script. A statement sees what earlier statements wrote. */
final class Namespace {
  /** An analyzed view, valid until one of the names that it reads is redefined or written. */
  private record ResolvedView(SharedRelation relation, Set<String> dependencies) {}

  private final Catalog catalog;
  private final Map<String, Statement.CreateView> views = new HashMap<>();
  private final Map<String, ResolvedView> resolvedViews = new HashMap<>();
  private final Map<String, Set<String>> dependenciesOfOpenViews = new HashMap<>();
  private final Map<String, SharedRelation> writtenTables = new HashMap<>();
  private final Map<String, Optional<Catalog.Table>> pinnedTables = new HashMap<>();

  Namespace(Catalog catalog) {
    this.catalog = catalog;
  }

  static String getKey(SqlIdentifier name) {
    return String.join(".", name.names).toLowerCase(Locale.ROOT);
  }

  void defineView(Statement.CreateView view, QueryContext context) {
    String key = getKey(view.name());
    if (views.put(key, view) != null && !view.replace()) {
      throw SqlErrors.createInvalid(
          view.name(), "View '" + key + "' exists; use CREATE OR REPLACE");
    }
    invalidateViews(key);
    resolveView(key, view, context);
  }

  void dropView(Statement.DropView drop) {
    String key = getKey(drop.name());
    if (views.remove(key) == null && !drop.ifExists()) {
      throw SqlErrors.createInvalid(
          drop.name(), "View '" + key + "' does not exist; use DROP VIEW IF EXISTS");
    }
    invalidateViews(key);
  }

  boolean isView(SqlIdentifier name) {
    return views.containsKey(getKey(name));
  }

  void setTableContent(SqlIdentifier name, Relation content) {
    writtenTables.put(getKey(name), new SharedRelation(getKey(name), content));
    invalidateViews(getKey(name));
  }

  private void invalidateViews(String key) {
    resolvedViews.remove(key);
    resolvedViews.values().removeIf(view -> view.dependencies().contains(key));
  }

  Relation readRelation(SqlIdentifier name, QueryContext context) {
    String key = getKey(name);
    dependenciesOfOpenViews.values().forEach(dependencies -> dependencies.add(key));
    Statement.CreateView view = views.get(key);
    if (view != null) {
      ResolvedView resolved = resolveView(key, view, context);
      dependenciesOfOpenViews
          .values()
          .forEach(dependencies -> dependencies.addAll(resolved.dependencies()));
      return resolved.relation().createRead(context.registry());
    }
    Relation table = findTable(name, context.registry());
    if (table == null) {
      throw createTableNotFoundError(name);
    }
    return table;
  }

  /** Returns the table's content at this point of the script, or null if it does not exist. */
  @Nullable Relation findTable(SqlIdentifier name, ColumnRegistry registry) {
    SharedRelation written = writtenTables.get(getKey(name));
    if (written != null) {
      return written.createRead(registry);
    }
    return pinnedTables
        .computeIfAbsent(getKey(name), _ -> Optional.ofNullable(pinTable(name, null)))
        .map(table -> createScan(name, table, registry))
        .orElse(null);
  }

  Relation readSnapshot(SqlIdentifier name, long snapshotId, ColumnRegistry registry) {
    Catalog.Table table = pinTable(name, snapshotId);
    if (table == null) {
      throw createTableNotFoundError(name);
    }
    return createScan(name, table, registry);
  }

  /**
   * Returns whether one of {@code nodes} reads the current snapshot at {@code location}, by any
   * name.
   */
  boolean readsLocation(List<LogicalNode> nodes, String location) {
    return nodes.stream()
        .flatMap(node -> node instanceof Scan scan ? Stream.of(scan.table()) : Stream.empty())
        .distinct()
        .filter(table -> pinnedTables.containsValue(Optional.of(table)))
        .anyMatch(
            table -> table.planScan(List.of(), Expressions.FALSE).location().equals(location));
  }

  private Catalog.@Nullable Table pinTable(SqlIdentifier name, @Nullable Long snapshotId) {
    return SqlErrors.callAt(
            name,
            () ->
                Optional.<Catalog.Table>ofNullable(
                    catalog.findTable(String.join(".", name.names), snapshotId)))
        .orElse(null);
  }

  private ResolvedView resolveView(String key, Statement.CreateView view, QueryContext context) {
    ResolvedView resolved = resolvedViews.get(key);
    if (resolved == null) {
      Set<String> dependencies = new HashSet<>();
      if (dependenciesOfOpenViews.put(key, dependencies) != null) {
        throw SqlErrors.createInvalid(view.name(), "View '" + key + "' refers to itself");
      }
      Relation relation = QueryAnalyzer.analyzeQuery(view.query(), context.getTopLevel());
      resolved =
          new ResolvedView(
              new SharedRelation(key, relation.withNames(view.columns(), view.name())),
              dependencies);
      dependenciesOfOpenViews.remove(key);
      resolvedViews.put(key, resolved);
    }
    return resolved;
  }

  private static Relation createScan(
      SqlIdentifier name, Catalog.Table table, ColumnRegistry registry) {
    List<Field> schema = table.getSchema();
    List<ColumnReference> columns =
        Lists.map(schema, field -> registry.createColumn(field.name(), field.type(), List.of()));
    Scan scan = new Scan(getKey(name), table, Lists.findIndexes(schema, _ -> true), columns);
    return Relation.create(scan, Lists.map(schema, Field::name), columns);
  }

  private static LinealException createTableNotFoundError(SqlIdentifier name) {
    return SqlErrors.create(
        ErrorCode.TABLE_NOT_FOUND,
        SqlErrors.getPosition(name),
        "Table '%1$s' does not exist; define it with --table %1$s=PATH, or name its --warehouse"
            .formatted(String.join(".", name.names)));
  }
}
