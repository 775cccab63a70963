package io.lineal.planner.analyzer.statement;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.ColumnDescription;
import io.lineal.core.table.Metastore;
import io.lineal.core.table.TableDescription;
import io.lineal.core.table.ViewDefinition;
import io.lineal.planner.analyzer.query.FunctionAnalyzer;
import io.lineal.planner.analyzer.query.NameResolver;
import io.lineal.planner.analyzer.query.Namespace;
import io.lineal.planner.analyzer.query.QueryAnalyzer;
import io.lineal.planner.analyzer.query.QueryContext;
import io.lineal.planner.analyzer.query.Relation;
import io.lineal.planner.inspection.RelationFormatter;
import io.lineal.planner.inspection.ResultRows;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.Inspection;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.SqlText;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/** Answers SHOW and DESCRIBE from the catalog as the script's earlier statements have left it. */
record InspectionHandler(QueryContext context, NameResolver names) {
  ResultRows handleInspection(Inspection inspection) {
    return switch (inspection) {
      case Inspection.Catalogs show ->
          ResultRows.createColumn(
              "catalog", filterNames(List.of(getCatalogName()), show.pattern()));
      case Inspection.CurrentNamespace _ ->
          new ResultRows("catalog", "namespace")
              .addRow(getCatalogName(), SqlText.formatName(names.getCurrentNamespace()));
      case Inspection.Namespaces show -> showNamespaces(show);
      case Inspection.NamespaceDetails describe -> describeNamespace(describe);
      case Inspection.Tables show -> showTables(show);
      case Inspection.Views show -> showViews(show);
      case Inspection.Functions show ->
          ResultRows.createColumn(
              "function",
              filterNames(
                  listSignatures(show.includesBuiltIn(), show.includesUser()).keySet(),
                  show.pattern()));
      case Inspection.FunctionDetails describe -> describeFunction(describe.name());
      case Inspection.Columns show ->
          ResultRows.createColumn(
              "col_name", Lists.map(findRelation(show.name()).columns(), ColumnDescription::name));
      case Inspection.Properties show -> findRelation(show.name()).showProperties(show.key());
      case Inspection.CreateStatement show ->
          new ResultRows("createtab_stmt")
              .addRow(findRelation(show.name()).formatCreateStatement());
      case Inspection.RelationDetails describe ->
          findRelation(describe.name()).describeRelation(describe.isExtended());
      case Inspection.ColumnDetails describe ->
          findRelation(describe.name()).describeColumn(describe.columnName());
      case Inspection.QueryColumns describe ->
          describeColumns(List.of(), QueryAnalyzer.analyzeQuery(describe.query(), context))
              .describeRelation(false);
    };
  }

  private Map<String, List<String>> listSignatures(boolean includesBuiltIn, boolean includesUser) {
    Map<String, List<String>> signatures = new TreeMap<>();
    if (includesBuiltIn) {
      FunctionAnalyzer.listOwnFunctions()
          .forEach(name -> signatures.put(name, List.of(name + "(...)")));
      signatures.putAll(context.factory().getFunctions().listSignatures(false));
    }
    if (includesUser) {
      signatures.putAll(context.factory().getFunctions().listSignatures(true));
      context
          .namespace()
          .getPython()
          .functions()
          .forEach(
              (name, function) ->
                  signatures.put(name, List.of(name + "(...) -> " + function.resultType())));
    }
    return signatures;
  }

  private ResultRows describeFunction(SqlIdentifier name) {
    String key = Namespace.getKey(name);
    List<String> signatures = listSignatures(true, true).get(key);
    if (signatures == null) {
      throw SqlErrors.createInvalid(name, "Unknown function " + key);
    }
    return ResultRows.createColumn(
        "function_desc", List.of("Function: " + key, "Usage: " + String.join("; ", signatures)));
  }

  private ResultRows showNamespaces(Inspection.Namespaces show) {
    List<String> parent =
        show.parent() == null ? List.of() : names.resolveExistingNamespace(show.parent());
    List<String> children =
        Lists.map(
            names.getMetastore().getNamespaces().listNamespaces(parent),
            child -> SqlText.formatName(Lists.append(parent, child)));
    return ResultRows.createColumn("namespace", filterNames(children, show.pattern()));
  }

  private ResultRows describeNamespace(Inspection.NamespaceDetails describe) {
    List<String> levels = names.resolveExistingNamespace(describe.name());
    Map<String, String> properties =
        new TreeMap<>(
            Objects.requireNonNull(names.getMetastore().getNamespaces().findProperties(levels)));
    ResultRows result =
        new ResultRows("info_name", "info_value")
            .addRow("Catalog Name", getCatalogName())
            .addRow("Namespace Name", SqlText.formatName(levels));
    for (String title : List.of("Comment", "Location", "Owner")) {
      String value = properties.remove(title.toLowerCase(Locale.ROOT));
      if (value != null) {
        result.addRow(title, value);
      }
    }
    StringJoiner others = new StringJoiner(", ", "(", ")").setEmptyValue("");
    properties.forEach((key, value) -> others.add("(" + key + "," + value + ")"));
    return describe.isExtended() ? result.addRow("Properties", others.toString()) : result;
  }

  /** As in Spark's own catalog, the extended form includes views, which dbt relies on. */
  private ResultRows showTables(Inspection.Tables show) {
    List<String> levels = resolveNamespace(show.namespace());
    Metastore metastore = names.getMetastore();
    Set<String> tableNames = listRelations(levels, metastore.getTables()::listTables);
    if (!show.isExtended()) {
      ResultRows result = new ResultRows("namespace", "tableName", "isTemporary");
      filterNames(tableNames, show.pattern())
          .forEach(name -> result.addRow(SqlText.formatName(levels), name, false));
      return result;
    }
    tableNames.addAll(listRelations(levels, metastore.getViews()::listViews));
    ResultRows result = new ResultRows("namespace", "tableName", "isTemporary", "information");
    for (String name : filterNames(tableNames, show.pattern())) {
      SqlIdentifier identifier =
          new SqlIdentifier(addCatalogName(Lists.append(levels, name)), new SqlParserPos(1, 1));
      // dbt refuses a name that is not in lower case, as Spark's own catalog has them all.
      boolean isAmbiguous =
          !name.equals(name.toLowerCase(Locale.ROOT))
              && tableNames.stream().filter(name::equalsIgnoreCase).count() > 1;
      result.addRow(
          SqlText.formatName(levels).toLowerCase(Locale.ROOT),
          isAmbiguous ? name : name.toLowerCase(Locale.ROOT),
          false,
          formatInformation(identifier));
    }
    return result;
  }

  /** dbt would replace a table that a name leads to, but that its namespace does not list. */
  private Set<String> listRelations(
      List<String> levels, Function<List<String>, List<String>> lister) {
    Set<String> relationNames = new TreeSet<>();
    for (List<String> alias : names.getMetastore().getNames().listAliases(levels)) {
      relationNames.addAll(lister.apply(alias));
    }
    return relationNames;
  }

  /** One table with an unsupported column type must not hide the others. */
  private String formatInformation(SqlIdentifier name) {
    try {
      return findRelation(name).formatInformation();
    } catch (LinealException e) {
      if (!e.provesState(ErrorCode.TABLE_UNSUPPORTED)
          && !e.provesState(ErrorCode.TABLE_NOT_FOUND)) {
        throw e;
      }
      return "Error: " + SqlErrors.getProblem(e) + "\n";
    }
  }

  private ResultRows showViews(Inspection.Views show) {
    List<String> levels = resolveNamespace(show.namespace());
    ResultRows result = new ResultRows("namespace", "viewName", "isTemporary");
    filterNames(listRelations(levels, names.getMetastore().getViews()::listViews), show.pattern())
        .forEach(name -> result.addRow(SqlText.formatName(levels), name, false));
    filterNames(context.namespace().getViews().describeViews().keySet(), show.pattern())
        .forEach(name -> result.addRow("", name, true));
    return result;
  }

  private RelationFormatter findRelation(SqlIdentifier givenName) {
    if (context.namespace().getViews().isView(givenName)) {
      return describeColumns(givenName.names, context.namespace().readRelation(givenName, context));
    }
    SqlIdentifier name = names.resolveName(givenName);
    Metastore metastore = names.getMetastore();
    List<String> fullName = addCatalogName(metastore.getNames().qualifyName(name.getSimple()));
    TableDescription table = metastore.getTables().describeTable(name.getSimple());
    if (table != null) {
      return new RelationFormatter(fullName, table.columns(), table, null);
    }
    ViewDefinition view = names.findView(name);
    return view != null
        ? new RelationFormatter(fullName, view.columns(), null, view)
        : describeColumns(fullName, context.namespace().readRelation(givenName, context));
  }

  private static RelationFormatter describeColumns(List<String> name, Relation relation) {
    List<ColumnDescription> columns =
        Lists.map(
            WriteAnalyzer.getStorableFields(relation),
            field -> new ColumnDescription(field.name(), field.type(), false, null));
    return new RelationFormatter(name, columns, null, null);
  }

  private List<String> resolveNamespace(@Nullable SqlIdentifier name) {
    return name == null ? names.getCurrentNamespace() : names.resolveExistingNamespace(name);
  }

  private List<String> addCatalogName(List<String> parts) {
    return Lists.concat(List.of(getCatalogName()), parts);
  }

  private String getCatalogName() {
    return names.getMetastore().getNames().getCatalogName();
  }

  private static List<String> filterNames(Collection<String> candidates, String pattern) {
    List<String> alternatives = List.of(pattern.strip().toLowerCase(Locale.ROOT).split("\\|", -1));
    return Lists.filter(
        candidates,
        name ->
            alternatives.stream()
                .anyMatch(
                    alternative -> matchesPattern(name.toLowerCase(Locale.ROOT), alternative)));
  }

  /** Matches each text between two stars at its first occurrence, which needs no backtracking. */
  private static boolean matchesPattern(String name, String pattern) {
    List<String> texts = Lists.map(List.of(pattern.split("\\*", -1)), Pattern::quote);
    StringBuilder regex = new StringBuilder(texts.getFirst());
    for (int i = 1; i < texts.size(); i++) {
      regex.append(i < texts.size() - 1 ? "(?>.*?" + texts.get(i) + ")" : ".*" + texts.get(i));
    }
    return name.matches(regex.toString());
  }
}
