package io.lineal.planner.analyzer.query;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.TableVersion;
import io.lineal.core.table.ViewDefinition;
import io.lineal.core.type.Field;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.GeneratedSeeds;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.parser.PathTables;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.session.CacheUsage;
import io.lineal.planner.session.PythonState;
import io.lineal.planner.session.SessionState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * The tables of a script, and what its names denote. A statement sees what earlier statements
 * wrote. A parameter {@code givenName} is as in the script, and any other table name comes from
 * {@link NameResolver}.
 */
public final class Namespace {
  private final Catalog catalog;
  private final NameResolver names;
  private final CachedRelations caches;
  private final ScriptViews views;
  private final Set<String> writtenKeys = new HashSet<>();
  private final Map<String, SharedRelation> writtenTables = new HashMap<>();
  private final ScriptTables pinnedTables;

  private final ColumnNameTracker columnNames = new ColumnNameTracker();

  /** The structs whose fields a star has expanded in the order of a JSON table's keys. */
  private final Set<Expression> jsonOrderedStructs = new HashSet<>();

  /** The columns of local data whose schema permits NULL, whatever values they have. */
  private final Set<ColumnReference> nullableValues = new HashSet<>();

  public final LiteralNames literalNames = new LiteralNames();
  public final Variables variables = new Variables();
  private final GeneratedSeeds seeds = new GeneratedSeeds();
  private final JsonHashCheck jsonHashCheck = new JsonHashCheck();

  private final PythonState python;

  /** The table option that the paths in a query get, by the query's scope, or under null. */
  private final Map<@Nullable View, String> readerOptions = new HashMap<>();

  /** {@code readListener} gets the key of each table and view that a statement reads. */
  public Namespace(Catalog catalog, SessionState session, Consumer<String> readListener) {
    this.catalog = catalog;
    this.pinnedTables = new ScriptTables(catalog);
    this.names = new NameResolver(catalog.findMetastore(), session.currentNamespace());
    this.python = session.python();
    this.caches = new CachedRelations(session.caches());
    this.views = new ScriptViews(names, session, readListener, this::checkRead);
  }

  public PythonState getPython() {
    return python;
  }

  public CachedRelations getCaches() {
    return caches;
  }

  public ScriptViews getViews() {
    return views;
  }

  public NameResolver getNames() {
    return names;
  }

  List<Catalog.Table> getPinnedTables() {
    return pinnedTables.listTables();
  }

  Set<Expression> getJsonOrderedStructs() {
    return jsonOrderedStructs;
  }

  public GeneratedSeeds getSeeds() {
    return seeds;
  }

  public Set<ColumnReference> getNullableValues() {
    return nullableValues;
  }

  /** Reads the files or the Iceberg table of a {@code definition} in the form PATH[?options]. */
  public Relation readLocation(String definition, SqlNode node, ColumnRegistry registry) {
    SqlIdentifier name =
        new SqlIdentifier(
            SqlErrors.callAt(node, () -> catalog.declareTable(definition)),
            node.getParserPosition());
    Relation table = findTable(name, registry);
    if (table == null) {
      throw NameResolver.createTableNotFoundError(name);
    }
    return table;
  }

  /** Analyzes the query of a DataFrame, whose paths keep their listings by {@code readerOption}. */
  public Relation analyzeReader(String readerOption, SqlNode query, QueryContext context) {
    View scope = views.findOpenView();
    readerOptions.put(scope, readerOption);
    Relation rows = QueryAnalyzer.analyzeQuery(query, context);
    readerOptions.remove(scope);
    return rows;
  }

  public JsonHashCheck getJsonHashCheck() {
    return jsonHashCheck;
  }

  public ColumnNameTracker getColumnNames() {
    return columnNames;
  }

  public static String getKey(SqlIdentifier name) {
    return String.join(".", name.names).toLowerCase(Locale.ROOT);
  }

  /** Makes later statements ask the catalog again, in which DDL has changed the table or view. */
  public void reloadDefinition(SqlIdentifier name) {
    pinnedTables.unpinTable(getKey(name));
    views.forgetDefinition(name);
  }

  /** Forgets the rows that the script has written to a dropped table. */
  public void removeTableContent(SqlIdentifier name) {
    writtenKeys.remove(getKey(name));
    writtenTables.remove(getKey(name));
    reloadDefinition(name);
  }

  /** Returns the key of the temporary view or table that a statement of the script would read. */
  public String checkRelationExists(SqlIdentifier givenName, ColumnRegistry registry) {
    if (views.isView(givenName)) {
      return getKey(givenName);
    }
    SqlIdentifier name = names.resolveName(givenName);
    if (!hasTable(name, registry) && names.findView(name) == null) {
      throw NameResolver.createTableNotFoundError(name);
    }
    return getKey(name);
  }

  public void checkExists(SqlIdentifier name, ColumnRegistry registry) {
    if (!hasTable(name, registry)) {
      throw NameResolver.createTableNotFoundError(name);
    }
  }

  public boolean hasTable(SqlIdentifier name, ColumnRegistry registry) {
    try {
      return findTable(name, registry) != null;
    } catch (LinealException e) {
      // A table that cannot be read, such as one with a uuid column, exists and can be replaced.
      if (!e.provesState(ErrorCode.TABLE_UNSUPPORTED)) {
        throw e;
      }
      return true;
    }
  }

  /** Returns the job's name for a table that a statement changes. */
  public SqlIdentifier resolveTarget(SqlIdentifier givenName) {
    if (views.isView(givenName)) {
      throw SqlErrors.createInvalid(
          givenName, "'" + getKey(givenName) + "' is a view, not a table");
    }
    return names.resolveName(givenName);
  }

  /** If {@code content} is null, the catalog refuses later reads. */
  public void setTableContent(SqlIdentifier name, @Nullable Relation content) {
    pinnedTables.checkSpelling(name);
    writtenKeys.add(getKey(name));
    if (content == null) {
      writtenTables.remove(getKey(name));
    } else {
      writtenTables.put(getKey(name), new SharedRelation(getKey(name), content));
    }
    views.invalidateViews(new Dependency(getKey(name), false));
    pinnedTables.forgetCheckedReads();
  }

  /** A table that was pinned earlier may since have been written under another name. */
  private void checkRead(Dependency read) {
    boolean readsWrite =
        read.version() == null && writtenTables.containsKey(read.getLowerCaseKey());
    if (!read.isView() && !readsWrite) {
      pinnedTables.checkRead(read);
    }
  }

  public Relation readRelation(SqlIdentifier givenName, QueryContext context) {
    String location = PathTables.findDefinition(givenName);
    if (location != null) {
      String option =
          givenName.names.getFirst().equalsIgnoreCase("iceberg")
              ? null
              : readerOptions.get(views.findOpenView());
      return readLocation(
          option == null ? location : location + "&" + option, givenName, context.registry());
    }
    View reader = views.findOpenView();
    View replaced = reader == null ? null : reader.replacedViews.get(getKey(givenName));
    if (replaced != null || views.isView(givenName)) {
      if (reader != null) {
        reader.viewKeys.add(getKey(givenName));
      }
      String key = CacheUsage.VIEW_PREFIX + getKey(givenName);
      View view =
          replaced != null ? replaced : Objects.requireNonNull(views.findTemporaryView(givenName));
      Relation rows = substituteDrawInput(key, views.readView(view, context), givenName, context);
      return replaced != null ? rows : caches.substituteRows(key, rows, givenName, context);
    }
    if (reader != null) {
      reader.tableKeys.add(getKey(givenName));
    }
    SqlIdentifier name = names.applyAuditBranch(names.resolveName(givenName, reader));
    pinnedTables.recordName(name);
    views.addDependencies(Set.of(new Dependency(Dependency.getPinKey(name), false)));
    return caches.substituteRows(
        caches.formatTableKey(getKey(name)),
        readCatalogRelation(name, context),
        givenName,
        context);
  }

  /** Returns the table whose {@code rows} the open view has just read, or null for a view. */
  Catalog.@Nullable Table findSourceTable(SqlIdentifier givenName, Relation rows) {
    if (PathTables.findDefinition(givenName) == null) {
      SqlIdentifier name = names.resolveName(givenName, views.findOpenView());
      // A cache or the script's writes can replace the scan.
      Catalog.Table table = pinnedTables.findPinnedTable(name);
      if (table != null || names.isView(name)) {
        return table;
      }
    }
    return rows.plan() instanceof Scan scan ? scan.table() : null;
  }

  private Relation readCatalogRelation(SqlIdentifier name, QueryContext context) {
    Relation table = findTable(name, context.registry());
    if (table != null) {
      return table;
    }
    ViewDefinition definition = names.findView(name);
    if (definition == null) {
      throw NameResolver.createTableNotFoundError(name);
    }
    names.getMetastore().getViews().recordRead(String.join(".", name.names));
    return substituteDrawInput(
        CacheUsage.TABLE_PREFIX + getKey(name),
        views.readPersistentView(name, definition, context),
        name,
        context);
  }

  private Relation substituteDrawInput(
      String id, Relation rows, SqlNode node, QueryContext context) {
    return caches.substituteDrawInput(id, new FrameRows(rows), node, context).relation();
  }

  /** Returns the table's content at this point of the script, or null if it does not exist. */
  public @Nullable Relation findTable(SqlIdentifier name, ColumnRegistry registry) {
    pinnedTables.checkSpelling(name);
    Relation written = findWrittenRows(name, registry);
    if (written != null) {
      return written;
    }
    Optional<Catalog.Table> stored = pinnedTables.findStoredTable(name);
    checkRead(new Dependency(Dependency.getPinKey(name), false));
    return stored.map(table -> createScan(name, table, registry)).orElse(null);
  }

  public @Nullable Relation findWrittenRows(SqlIdentifier name, ColumnRegistry registry) {
    SharedRelation written = writtenTables.get(getKey(name));
    return written == null ? null : written.createRead(registry);
  }

  /** Returns the table as it was before the script's writes, or throws if it did not exist. */
  public Catalog.Table getStoredTable(SqlIdentifier name) {
    return pinnedTables
        .findStoredTable(name)
        .orElseThrow(() -> NameResolver.createTableNotFoundError(name));
  }

  /** Like {@link #findTable}, for a statement that creates the table if it is missing. */
  public @Nullable Relation findTarget(SqlIdentifier name, ColumnRegistry registry) {
    boolean isMissing = !writtenKeys.contains(getKey(name)) && !isStored(name);
    return isMissing ? null : findTable(name, registry);
  }

  public boolean isStored(SqlIdentifier name) {
    return pinnedTables.isStored(name);
  }

  Relation readSnapshot(SqlIdentifier givenName, TableVersion version, ColumnRegistry registry) {
    SqlIdentifier name = names.resolveName(givenName, views.findOpenView());
    views.addDependencies(Set.of(new Dependency(Dependency.getPinKey(name), false, version)));
    Catalog.Table table = pinnedTables.pinTable(name, version);
    if (table == null) {
      throw NameResolver.createTableNotFoundError(name);
    }
    return createScan(name, table, registry);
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
}
