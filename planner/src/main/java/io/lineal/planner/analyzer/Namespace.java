package io.lineal.planner.analyzer;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.TableVersion;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.calcite.sql.SqlIdentifier;
import org.jspecify.annotations.Nullable;

/** The views and tables of a script. A statement sees what earlier statements wrote. */
final class Namespace {
  /** An analyzed view, valid until one of the names that it reads is redefined or written. */
  private record ResolvedView(SharedRelation relation, Set<Dependency> dependencies) {}

  private record Dependency(String key, boolean isView, @Nullable TableVersion version) {
    Dependency(String key, boolean isView) {
      this(key, isView, null);
    }

    /** Returns the key without the letter case that {@link #getPinKey} keeps. */
    String getLowerCaseKey() {
      return key.toLowerCase(Locale.ROOT);
    }
  }

  /** A view's definition, and what its first analysis fixes for the later ones. */
  private static final class View {
    final Statement.CreateView statement;

    /** The names that denote tables in this view, even if a later view has one of them. */
    final Set<String> tableKeys = new HashSet<>();

    private @Nullable List<String> queryNames;
    private @Nullable List<DataType> queryTypes;

    View(Statement.CreateView statement) {
      this.statement = statement;
    }

    /** Widens the columns to their original types, and refuses a change that could lose a value. */
    Relation castColumns(Relation query, QueryContext context) {
      List<DataType> types = Lists.map(query.getColumns(), ColumnReference::type);
      if (queryTypes == null || queryTypes.equals(types)) {
        queryTypes = types;
        return query;
      }
      for (int i = 0; i < types.size(); i++) {
        if (!queryTypes
            .get(i)
            .equals(
                context.factory().getFunctions().findCommonType(queryTypes.get(i), types.get(i)))) {
          throw SqlErrors.createInvalid(
              statement.name(),
              "View '%s' was defined with the types %s, but its query now has %s; define it again"
                  .formatted(getKey(statement.name()), queryTypes, types));
        }
      }
      return QueryAnalyzer.castColumns(query, queryTypes, context);
    }

    /** Selects the original columns by name, because a star may expand differently by now. */
    Relation selectColumns(Relation query) {
      List<String> names = query.getNames();
      if (queryNames == null || queryNames.equals(names)) {
        queryNames = names;
        return query;
      }
      List<Integer> indexes = new ArrayList<>();
      for (String name : queryNames) {
        List<Integer> matches = Lists.findIndexes(names, name::equalsIgnoreCase);
        if (matches.size() != 1 || indexes.contains(matches.getFirst())) {
          throw SqlErrors.createInvalid(
              statement.name(),
              "View '%s' was defined with the columns %s, but its query now has %s; define it again"
                  .formatted(getKey(statement.name()), queryNames, names));
        }
        indexes.add(matches.getFirst());
      }
      return Relation.create(query.plan(), queryNames, Lists.select(query.getColumns(), indexes));
    }
  }

  private final Catalog catalog;
  private final Map<String, View> views = new HashMap<>();
  private final Map<String, ResolvedView> resolvedViews = new HashMap<>();
  private final SequencedMap<View, Set<Dependency>> dependenciesOfOpenViews = new LinkedHashMap<>();
  private final Set<String> writtenKeys = new HashSet<>();
  private final Map<String, SharedRelation> writtenTables = new HashMap<>();
  private final Map<String, Optional<Catalog.Table>> pinnedTables = new HashMap<>();

  /** The reads that the catalog has permitted since the last write. */
  private final Set<Dependency> checkedReads = new HashSet<>();

  /** The first spelling of each table's name. */
  private final Map<String, SqlIdentifier> namesByKey = new HashMap<>();

  private final Set<String> checkedSpellings = new HashSet<>();

  private final Set<String> readKeys = new HashSet<>();

  private final ColumnNameTracker columnNames = new ColumnNameTracker();

  /** The structs whose fields a star has expanded in the order of a JSON table's keys. */
  private final Set<Expression> jsonOrderedStructs = new HashSet<>();

  private final JsonHashCheck jsonHashCheck = new JsonHashCheck();

  private final Consumer<String> readListener;

  /** {@code readListener} gets the key of each table and view that a statement reads. */
  Namespace(Catalog catalog, Consumer<String> readListener) {
    this.catalog = catalog;
    this.readListener = readListener;
  }

  List<Catalog.Table> getPinnedTables() {
    return pinnedTables.values().stream().flatMap(Optional::stream).toList();
  }

  Set<Expression> getJsonOrderedStructs() {
    return jsonOrderedStructs;
  }

  JsonHashCheck getJsonHashCheck() {
    return jsonHashCheck;
  }

  ColumnNameTracker getColumnNames() {
    return columnNames;
  }

  static String getKey(SqlIdentifier name) {
    return String.join(".", name.names).toLowerCase(Locale.ROOT);
  }

  /** Unlike that of a table, the name of a branch or tag in a suffix is case-sensitive. */
  private static String getPinKey(SqlIdentifier name) {
    String text = String.join(".", name.names);
    return text.matches("(?s).+\\.(branch|tag)_[^.]+") ? text : getKey(name);
  }

  void defineView(Statement.CreateView statement, QueryContext context) {
    String key = getKey(statement.name());
    View view = new View(statement);
    if (views.put(key, view) == null) {
      view.tableKeys.add(key);
    } else if (!statement.replace()) {
      throw SqlErrors.createInvalid(
          statement.name(), "View '" + key + "' exists; use CREATE OR REPLACE");
    }
    invalidateViews(new Dependency(key, true));
    resolveView(view, context);
    // Only a statement that uses the view reads its tables.
    readKeys.clear();
  }

  /** Returns the tables that queries have named since the previous call, also through views. */
  Set<String> takeReadKeys() {
    Set<String> keys = Set.copyOf(readKeys);
    readKeys.clear();
    return keys;
  }

  void dropView(Statement.DropView drop) {
    String key = getKey(drop.name());
    if (views.remove(key) == null && !drop.ifExists()) {
      throw SqlErrors.createInvalid(
          drop.name(), "View '" + key + "' does not exist; use DROP VIEW IF EXISTS");
    }
    invalidateViews(new Dependency(key, true));
  }

  void checkExists(SqlIdentifier name, ColumnRegistry registry) {
    try {
      if (!isView(name) && findTable(name, registry) == null) {
        throw createTableNotFoundError(name);
      }
    } catch (LinealException e) {
      // A table that cannot be read, such as one with a uuid column, exists and can be replaced.
      if (e.getCode() != ErrorCode.TABLE_UNSUPPORTED) {
        throw e;
      }
    }
  }

  boolean isView(SqlIdentifier name) {
    return views.containsKey(getKey(name));
  }

  /** If {@code content} is null, the catalog refuses later reads. */
  void setTableContent(SqlIdentifier name, @Nullable Relation content) {
    checkSpelling(name);
    writtenKeys.add(getKey(name));
    if (content == null) {
      writtenTables.remove(getKey(name));
    } else {
      writtenTables.put(getKey(name), new SharedRelation(getKey(name), content));
    }
    invalidateViews(new Dependency(getKey(name), false));
    checkedReads.clear();
  }

  private void invalidateViews(Dependency changed) {
    resolvedViews
        .values()
        .removeIf(
            view ->
                changed.isView()
                    ? view.dependencies().contains(changed)
                    : view.dependencies().stream()
                        .filter(item -> !item.isView())
                        .anyMatch(
                            item ->
                                changed.equals(
                                    new Dependency(
                                        item.getLowerCaseKey(), false, item.version()))));
  }

  private void addDependencies(Set<Dependency> added) {
    dependenciesOfOpenViews.values().forEach(dependencies -> dependencies.addAll(added));
    added.stream()
        .filter(item -> !item.isView())
        .forEach(item -> readKeys.add(item.getLowerCaseKey()));
    if (dependenciesOfOpenViews.isEmpty()) {
      added.stream()
          .filter(item -> item.version() == null)
          .map(Dependency::getLowerCaseKey)
          .sorted()
          .forEach(readListener);
    }
  }

  /** A table that was pinned earlier may since have been written under another name. */
  private void checkRead(Dependency read) {
    boolean readsWrite =
        read.version() == null && writtenTables.containsKey(read.getLowerCaseKey());
    if (!read.isView() && !readsWrite && !checkedReads.contains(read)) {
      pinTable(Objects.requireNonNull(namesByKey.get(read.key())), read.version());
    }
  }

  Relation readRelation(SqlIdentifier name, QueryContext context) {
    String key = getKey(name);
    View reader =
        dependenciesOfOpenViews.isEmpty()
            ? null
            : dependenciesOfOpenViews.sequencedKeySet().getLast();
    View view = views.get(key);
    if (view != null && (reader == null || !reader.tableKeys.contains(key))) {
      ResolvedView resolved = resolveView(view, context);
      resolved.dependencies().forEach(this::checkRead);
      addDependencies(resolved.dependencies());
      return resolved.relation().createRead(context.registry());
    }
    if (reader != null) {
      reader.tableKeys.add(key);
    }
    namesByKey.putIfAbsent(getPinKey(name), name);
    addDependencies(Set.of(new Dependency(getPinKey(name), false)));
    Relation table = findTable(name, context.registry());
    if (table == null) {
      throw createTableNotFoundError(name);
    }
    return table;
  }

  /** Returns the table's content at this point of the script, or null if it does not exist. */
  @Nullable Relation findTable(SqlIdentifier name, ColumnRegistry registry) {
    checkSpelling(name);
    SharedRelation written = writtenTables.get(getKey(name));
    if (written != null) {
      return written.createRead(registry);
    }
    Optional<Catalog.Table> stored = findStoredTable(name);
    checkRead(new Dependency(getPinKey(name), false));
    return stored.map(table -> createScan(name, table, registry)).orElse(null);
  }

  /** Returns the table as it was before the script's writes, or throws if it did not exist. */
  Catalog.Table getStoredTable(SqlIdentifier name) {
    return findStoredTable(name).orElseThrow(() -> createTableNotFoundError(name));
  }

  /** Like {@link #findTable}, for a statement that creates the table if it is missing. */
  @Nullable Relation findTarget(SqlIdentifier name, ColumnRegistry registry) {
    boolean isMissing = !writtenKeys.contains(getKey(name)) && !isStored(name);
    return isMissing ? null : findTable(name, registry);
  }

  boolean isStored(SqlIdentifier name) {
    try {
      return findStoredTable(name).isPresent();
    } catch (LinealException e) {
      // The catalog throws for a table whose defined path has nothing.
      if (e.getCode() != ErrorCode.TABLE_NOT_FOUND) {
        throw e;
      }
      namesByKey.putIfAbsent(getPinKey(name), name);
      pinnedTables.put(getPinKey(name), Optional.empty());
      return false;
    }
  }

  private Optional<Catalog.Table> findStoredTable(SqlIdentifier name) {
    checkSpelling(name);
    return pinnedTables.computeIfAbsent(
        getPinKey(name), _ -> Optional.ofNullable(pinTable(name, null)));
  }

  /** Keys ignore letter case, whereas a catalog can have a table for each spelling. */
  private void checkSpelling(SqlIdentifier name) {
    String text = String.join(".", name.names);
    if (checkedSpellings.add(text)) {
      SqlErrors.callAt(
          name,
          () -> {
            catalog.checkSpelling(text);
            return text;
          });
    }
  }

  Relation readSnapshot(SqlIdentifier name, TableVersion version, ColumnRegistry registry) {
    addDependencies(Set.of(new Dependency(getPinKey(name), false, version)));
    Catalog.Table table = pinTable(name, version);
    if (table == null) {
      throw createTableNotFoundError(name);
    }
    return createScan(name, table, registry);
  }

  private Catalog.@Nullable Table pinTable(SqlIdentifier name, @Nullable TableVersion version) {
    Optional<Catalog.Table> table =
        SqlErrors.callAt(
            name,
            () ->
                Optional.<Catalog.Table>ofNullable(
                    catalog.findTable(String.join(".", name.names), version)));
    namesByKey.putIfAbsent(getPinKey(name), name);
    checkedReads.add(new Dependency(getPinKey(name), false, version));
    return table.orElse(null);
  }

  private ResolvedView resolveView(View view, QueryContext context) {
    SqlIdentifier name = view.statement.name();
    String key = getKey(name);
    ResolvedView resolved = resolvedViews.get(key);
    if (resolved == null) {
      Set<Dependency> dependencies = new HashSet<>(Set.of(new Dependency(key, true)));
      if (dependenciesOfOpenViews.put(view, dependencies) != null) {
        throw SqlErrors.createInvalid(name, "View '" + key + "' refers to itself");
      }
      Relation relation =
          view.castColumns(
              view.selectColumns(
                  QueryAnalyzer.analyzeQuery(view.statement.query(), context.getTopLevel())),
              context);
      resolved =
          new ResolvedView(
              new SharedRelation(key, relation.withNames(view.statement.columns(), name)),
              dependencies);
      dependenciesOfOpenViews.remove(view);
      resolvedViews.put(key, resolved);
    }
    return resolved;
  }

  private Relation createScan(SqlIdentifier name, Catalog.Table table, ColumnRegistry registry) {
    List<Field> schema = table.getSchema();
    List<ColumnReference> columns =
        Lists.map(schema, field -> registry.createColumn(field.name(), field.type(), List.of()));
    columnNames.addScan(table, columns);
    jsonHashCheck.addScan(table, columns);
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
