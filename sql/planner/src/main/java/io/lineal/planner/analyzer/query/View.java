package io.lineal.planner.analyzer.query;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.PythonFunction;
import io.lineal.core.table.ColumnDescription;
import io.lineal.core.table.ViewDefinition;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.Frame;
import io.lineal.planner.parser.ScriptParser;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Statement;
import io.lineal.planner.parser.Syntax;
import io.lineal.planner.session.PythonState;
import io.lineal.planner.session.SessionState;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/** A view's definition, and what its first analysis fixes for the later ones. */
final class View {
  final SqlIdentifier name;

  /** Whether the view is in the catalog, and so cannot read temporary views. */
  final boolean isPersistent;

  /** The names that denote tables in this view, even if a later view has one of them. */
  final Set<String> tableKeys = new HashSet<>();

  /** The names that denote temporary views in this view. */
  final Set<String> viewKeys = new HashSet<>();

  /** As in Spark, the view of a DataFrame keeps the views that it was defined on. */
  final Map<String, View> replacedViews = new HashMap<>();

  /**
   * The names of the query's expressions without an alias. An input's column is not one of them,
   * even if it is named {@code sum(a)}: a replacement of that input can change its meaning.
   */
  final Set<String> expressionNames = new HashSet<>();

  final ViewInputs inputs;

  private final Map<String, PythonFunction> functions = new HashMap<>();

  /** Of the unqualified names in the query; null for the warehouse's default. */
  final @Nullable List<String> namespace;

  private final @Nullable String catalogName;
  private final @Nullable Long definitionTimeMillis;
  private final String text;
  private final List<String> columnNames;
  private final boolean isInScript;
  private @Nullable String timeZone;
  private @Nullable SqlNode query;
  private @Nullable List<String> queryNames;
  private @Nullable List<DataType> queryTypes;

  View(Statement.CreateView statement, @Nullable List<String> namespace, boolean isPersistent) {
    this.name = statement.name();
    this.isPersistent = isPersistent;
    this.namespace = namespace;
    this.catalogName = null;
    this.text = statement.text();
    this.columnNames = statement.columns();
    this.isInScript = true;
    this.inputs = new ViewInputs();
    this.definitionTimeMillis = null;
    this.query = statement.query();
  }

  /** Creates a view of the catalog, or one that an earlier job of the session has defined. */
  View(SqlIdentifier name, ViewDefinition definition, boolean isPersistent) {
    this.name = name;
    this.isPersistent = isPersistent;
    this.namespace = definition.defaultNamespace();
    this.catalogName = definition.defaultCatalog();
    this.text = definition.sql();
    this.columnNames = Lists.map(definition.columns(), ColumnDescription::name);
    this.isInScript = false;
    this.inputs = new ViewInputs(definition.inputColumns());
    this.definitionTimeMillis = definition.definitionTimeMillis();
    this.queryNames = definition.queryColumnNames();
    this.queryTypes = Lists.map(definition.columns(), ColumnDescription::type);
  }

  static View restoreView(String key, SessionState.TemporaryView stored) {
    View view =
        new View(new SqlIdentifier(key, new SqlParserPos(1, 1)), stored.definition(), false);
    view.tableKeys.addAll(stored.tableKeys());
    view.viewKeys.addAll(stored.viewKeys());
    view.functions.putAll(stored.functions());
    view.timeZone = stored.timeZone();
    stored
        .replacedViews()
        .forEach((name, old) -> view.replacedViews.put(name, restoreView(name, old)));
    return view;
  }

  SessionState.TemporaryView describeTemporaryView(List<String> defaultNamespace) {
    Map<String, SessionState.TemporaryView> replaced = new HashMap<>();
    replacedViews.forEach(
        (key, old) -> replaced.put(key, old.describeTemporaryView(defaultNamespace)));
    return new SessionState.TemporaryView(
        createDefinition(defaultNamespace), tableKeys, viewKeys, replaced, functions, timeZone);
  }

  /**
   * Lets a DataFrame's view go on reading {@code old}, which has just lost the name {@code key}.
   */
  void keepReplacedView(String key, View old, Map<String, View> currentViews) {
    if (text.startsWith("TABLE DATAFRAME")) {
      keepInputs(key, old, currentViews);
    }
  }

  /** A SQL view would read the new {@code key}, so this one goes on with a copy that does not. */
  private void keepInputs(String key, View old, Map<String, View> currentViews) {
    replacedViews.values().forEach(kept -> kept.keepInputs(key, old, currentViews));
    for (String inputKey : equals(old) ? Set.<String>of() : viewKeys) {
      View input = currentViews.get(inputKey);
      if (inputKey.equals(key)) {
        replacedViews.putIfAbsent(key, old);
      } else if (!replacedViews.containsKey(inputKey)
          && input != null
          && input.readsByName(key, currentViews)) {
        View copy = restoreView(inputKey, input.describeTemporaryView(List.of()));
        copy.keepInputs(key, old, currentViews);
        replacedViews.put(inputKey, copy);
      }
    }
  }

  private boolean readsByName(String key, Map<String, View> currentViews) {
    return !text.startsWith("TABLE DATAFRAME")
        && viewKeys.stream()
            .anyMatch(
                inputKey ->
                    inputKey.equals(key)
                        || (currentViews.containsKey(inputKey)
                            && currentViews.get(inputKey).readsByName(key, currentViews)));
  }

  void offerReplacedView(String key, View old) {
    if (text.startsWith("TABLE DATAFRAME")) {
      replacedViews.putIfAbsent(key, old);
    }
  }

  /** As in Spark, the view of a DataFrame keeps a function whose name is registered again. */
  @Nullable PythonFunction findFunction(String functionName, PythonState python) {
    return text.startsWith("TABLE DATAFRAME")
        ? functions.computeIfAbsent(functionName, python.functions()::get)
        : python.functions().get(functionName);
  }

  /** Returns the cache key of the DataFrame that defines the view, or null for another view. */
  @Nullable String findStepKey() {
    return text.startsWith("TABLE DATAFRAME")
            && ScriptParser.parseScript(text, Map.of()).getFirst()
                instanceof Statement.Query(SqlNode node)
            && Syntax.unwrap(node) instanceof Syntax.DataFrame(Frame frame)
        ? frame.result().findKey()
        : null;
  }

  String getText() {
    return text;
  }

  /** Returns false while CREATE VIEW analyzes the query, which must then find a temporary view. */
  boolean isStored() {
    return isPersistent && !isInScript;
  }

  /** Returns the catalog of the names that have none, or null if it is the view's own. */
  @Nullable String findCatalogName() {
    return catalogName;
  }

  Relation analyzeQuery(QueryContext context) {
    try {
      if (query == null) {
        query = ScriptParser.parseQuery(text, context.source());
      }
      if (isInScript && timeZone == null) {
        timeZone = context.factory().getTimeZone().getId();
      }
      QueryContext viewContext =
          timeZone == null
              ? context.getTopLevel()
              : context.getTopLevel().withTimeZone(ZoneId.of(timeZone));
      SqlNode node = query;
      Relation rows =
          selectColumns(
              inputs.analyzeQuery(
                  name, definitionTimeMillis, () -> QueryAnalyzer.analyzeQuery(node, viewContext)));
      return castColumns(rows, context).withNames(columnNames, name);
    } catch (LinealException e) {
      if (isInScript
          || e.getCode().getCategory() != ErrorCode.Category.USAGE
          || !e.provesState(e.getCode())) {
        throw e;
      }
      // The position of the error is beyond the script's last line.
      throw SqlErrors.create(
          e.getCode(),
          SqlErrors.getPosition(name),
          "In view %s: %s".formatted(name, SqlErrors.getProblem(e)));
    }
  }

  /** Describes a view that has been analyzed. */
  ViewDefinition createDefinition(List<String> defaultNamespace) {
    List<String> originalNames = Objects.requireNonNull(queryNames);
    List<String> names = columnNames.isEmpty() ? originalNames : columnNames;
    List<DataType> types = Objects.requireNonNull(queryTypes);
    List<ColumnDescription> columns =
        IntStream.range(0, names.size())
            .mapToObj(i -> new ColumnDescription(names.get(i), types.get(i), false, null))
            .toList();
    return new ViewDefinition(
        text,
        columns,
        originalNames,
        catalogName,
        Objects.requireNonNullElse(namespace, defaultNamespace),
        Map.of(),
        Map.of(),
        inputs.getOriginalNames(),
        null);
  }

  /** Widens the columns to their original types, and refuses a change that could lose a value. */
  private Relation castColumns(Relation query, QueryContext context) {
    List<DataType> types = Lists.map(query.getColumns(), ColumnReference::type);
    if (queryTypes == null || queryTypes.equals(types)) {
      queryTypes = types;
      return query;
    }
    for (int i = 0; i < types.size(); i++) {
      if (!ViewColumns.canWiden(types.get(i), queryTypes.get(i))) {
        throw SqlErrors.createInvalid(
            name,
            "View '%s' was defined with the types %s, but its query now has %s; define it again"
                .formatted(Namespace.getKey(name), queryTypes, types));
      }
    }
    return QueryAnalyzer.castColumns(query, queryTypes, context);
  }

  /** Selects the original columns by name, because a star may expand differently by now. */
  private Relation selectColumns(Relation query) {
    List<String> names = query.getNames();
    if (queryNames == null || queryNames.equals(names)) {
      queryNames = names;
      return query;
    }
    List<Integer> indexes = ViewColumns.findByName(queryNames, names);
    int columnCount = Objects.requireNonNull(queryTypes).size();
    if (indexes != null && indexes.size() == columnCount) {
      return Relation.create(query.plan(), queryNames, Lists.select(query.getColumns(), indexes));
    }
    if (isPersistent
        && names.size() == columnCount
        && ViewColumns.matchByPosition(queryNames, names, expressionNames)) {
      return query;
    }
    throw SqlErrors.createInvalid(
        name,
        "View '%s' was defined with the columns %s, but its query now has %s; define it again"
            .formatted(Namespace.getKey(name), queryNames, names));
  }
}
