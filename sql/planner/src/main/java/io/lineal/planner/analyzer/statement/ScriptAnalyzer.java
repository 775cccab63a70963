package io.lineal.planner.analyzer.statement;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.SourcePosition;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.settings.SqlSettings;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.ColumnDescription;
import io.lineal.core.table.Metastore;
import io.lineal.core.type.Field;
import io.lineal.planner.analyzer.dataframe.EnclosingFrame;
import io.lineal.planner.analyzer.query.NameResolver;
import io.lineal.planner.analyzer.query.Namespace;
import io.lineal.planner.analyzer.query.Nullability;
import io.lineal.planner.analyzer.query.QueryAnalyzer;
import io.lineal.planner.analyzer.query.QueryContext;
import io.lineal.planner.analyzer.query.Relation;
import io.lineal.planner.analyzer.query.Scope;
import io.lineal.planner.inspection.ResultRows;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.GeneratedSeeds;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.parser.NamespaceStatement;
import io.lineal.planner.parser.ScriptSettings;
import io.lineal.planner.parser.SourceText;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Statement;
import io.lineal.planner.parser.TableStatement;
import io.lineal.planner.parser.ViewStatement;
import io.lineal.planner.session.CacheUsage;
import io.lineal.planner.session.SessionState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the names and types of a job's statements, each after the effects of the earlier ones,
 * and converts them to one logical plan per output.
 */
public final class ScriptAnalyzer {
  private final Catalog catalog;
  private final QueryContext context;
  private final NameResolver names;
  private final WriteAnalyzer writes;
  private final CacheAnalyzer caches;
  private final TableHandler tables;
  private final CompactionAnalyzer compactions;
  private final ExportAnalyzer exports;
  private final Map<String, String> settings;
  private final List<QueryOutput> results = new ArrayList<>();
  private @Nullable SqlNode resultNode;
  private @Nullable Relation resultRows;
  private @Nullable ResultRows inspectionResult;

  /** Of the last CALL, while no statement but those that may follow a result has followed it. */
  private ProcedureHandler.@Nullable Result callResult;

  private int commitGroup;
  private boolean isInPreamble = true;

  /** The latest SET TIME ZONE, if it differs from the job's zone. Only views may use it. */
  private Statement.@Nullable SetTimeZone viewZone;

  /** The time zone of {@code session} must be that of {@code factory}. */
  public ScriptAnalyzer(
      SourceText source,
      SessionState session,
      Catalog catalog,
      ColumnRegistry registry,
      ExpressionFactory factory) {
    this.catalog = catalog;
    Namespace namespace = new Namespace(catalog, session, this::handleRead);
    context =
        new QueryContext(
            source, registry, factory, namespace, Map.of(), Scope.EMPTY, EnclosingFrame.NONE);
    names = namespace.getNames();
    writes =
        new WriteAnalyzer(
            catalog, context, session.settings().getValue(SqlSettings.PARTITION_OVERWRITE_MODE));
    caches = new CacheAnalyzer(context);
    tables = new TableHandler(context, writes, caches);
    compactions = new CompactionAnalyzer(context);
    exports = new ExportAnalyzer(context);
    settings = new TreeMap<>(session.settings().values());
    applyAuditSettings();
  }

  /** Returns the columns of the statement's result, which are empty if it returns no rows. */
  public List<Field> analyzeStatement(Statement statement) {
    if (resultNode != null && !mayFollowResult(statement)) {
      throw SqlErrors.createInvalid(
          resultNode, "Only the last statement of a script may return rows");
    }
    isInPreamble &= ScriptSettings.isPreamble(statement);
    checkTimeZone(statement);
    callResult = mayFollowResult(statement) ? callResult : null;
    Namespace namespace = context.namespace();
    switch (statement) {
      case Statement.Query(SqlNode query) -> {
        return addResult(query, QueryAnalyzer.analyzeQuery(query, context));
      }
      case Statement.Inspect inspect -> {
        return addResult(inspect.keyword(), inspectCatalog(inspect));
      }
      case Statement.Call call -> {
        callResult =
            SqlErrors.callAt(
                call.procedure(),
                () ->
                    new ProcedureHandler(context, tables, compactions)
                        .handleCall(call, commitGroup));
        return resultNode == null ? callResult.fields() : List.of();
      }
      case Statement.Write write -> writes.addWrite(write, commitGroup);
      case Statement.ReplaceRows replacement -> writes.addReplacement(replacement, commitGroup);
      case Statement.Export export -> {
        SqlErrors.runAt(
            export.keyword(),
            () ->
                exports.addExport(
                    export, writes.getOverwriteMode(), new Settings(settings), commitGroup));
        writes.addQuery(commitGroup);
      }
      case Statement.ChangeRows change -> writes.addChange(change, commitGroup);
      case Statement.Definition definition ->
          SqlErrors.runAt(definition.name(), () -> analyzeDefinition(definition));
      case Statement.CreateView view ->
          namespace
              .getViews()
              .defineView(view, viewZone == null ? context : context.withTimeZone(viewZone.zone()));
      case Statement.Cache cache -> {
        namespace.getCaches().addName(cache.name(), namespace);
        caches.addCache(cache, commitGroup);
        writes.addQuery(commitGroup);
      }
      case Statement.Uncache uncache -> {
        namespace.getCaches().addName(uncache.name(), namespace);
        caches.removeCache(uncache);
      }
      case Statement.DeclareVariable declaration ->
          evaluateVariable(namespace.variables.declareVariable(declaration, context));
      case Statement.SetVariable set ->
          evaluateVariable(namespace.variables.setVariable(set, context));
      case Statement.Use use -> names.useNamespace(use.namespace());
      case Statement.SetOverwriteMode set -> {
        writes.setOverwriteMode(set.mode());
        settings.put(SqlSettings.PARTITION_OVERWRITE_MODE.name(), set.mode().name());
      }
      case Statement.SetAudit set -> {
        settings.put(set.key(), set.value());
        applyAuditSettings();
      }
      case Statement.SetTimeZone set ->
          viewZone =
              isInPreamble
                      || set.zone().getRules().equals(context.factory().getTimeZone().getRules())
                  ? null
                  : set;
      case Statement.Commit _ -> finishGroup(false);
    }
    return List.of();
  }

  /** Returns where {@code script} quotes a name that the analysis has made from a literal. */
  public List<Integer> findLiteralNameOffsets(String script) {
    return context.namespace().literalNames.findOffsets(script, context.registry());
  }

  /** Returns the columns of the result, with their types before they are made storable. */
  public List<ColumnDescription> describeResult() {
    if (resultRows == null && callResult != null) {
      return Lists.map(
          callResult.fields(),
          field -> new ColumnDescription(field.name(), field.type(), false, null));
    }
    return resultRows == null
        ? List.of()
        : Nullability.describeColumns(resultRows, context.namespace());
  }

  public GeneratedSeeds getGeneratedSeeds() {
    return context.namespace().getSeeds();
  }

  /** Returns the state after the statements so far. */
  public SessionState getSession() {
    return new SessionState(
        new Settings(new TreeMap<>(settings)),
        names.findUsedNamespace(),
        context.namespace().getViews().describeViews());
  }

  public CacheUsage describeCacheUsage() {
    return context
        .namespace()
        .getCaches()
        .describeUsage(resultRows, () -> Lists.map(createOutputs(), QueryOutput::plan), context);
  }

  /** Returns the rows of the script's SHOW or DESCRIBE. */
  public @Nullable ResultRows findInspectionResult() {
    return inspectionResult;
  }

  /** Ends the script. A stage belongs to the group of its first reader, so groups are in order. */
  public List<QueryOutput> createOutputs() {
    QueryOutput cacheWrite = context.namespace().getCaches().createTargetWrite(catalog, context);
    if (cacheWrite != null) {
      return List.of(cacheWrite);
    }
    if (resultNode == null && callResult != null) {
      addResult(callResult.node(), callResult.createRows(context));
      Optional.ofNullable(callResult.origin())
          .ifPresent(names.getMetastore().getSnapshots()::setResult);
    }
    List<QueryOutput> exportOutputs = exports.createOutputs();
    finishGroup(true);
    List<QueryOutput> writeOutputs =
        Lists.concat(writes.createOutputs(), compactions.createOutputs(writes::addRefReads));
    List<QueryOutput> outputs =
        Stream.of(
                caches.getOutputs(),
                context
                    .namespace()
                    .getCaches()
                    .createSourceReads(Lists.concat(writeOutputs, exportOutputs)),
                tables.addAlterations(writeOutputs),
                exportOutputs,
                results)
            .flatMap(List::stream)
            .sorted(Comparator.comparingInt(QueryOutput::commitGroup))
            .toList();
    exportOutputs.forEach(
        export ->
            checkLastGroup(
                "INSERT OVERWRITE DIRECTORY", export.position(), export.commitGroup(), outputs));
    tables
        .getRenames()
        .forEach(
            rename ->
                checkLastGroup(
                    "RENAME TO",
                    SqlErrors.getPosition(rename.name()),
                    rename.commitGroup(),
                    outputs));
    return outputs;
  }

  /**
   * The leader applies such a statement after the job's last commit. If a later group failed, the
   * rest of its own would stay published without it, such as the DELETE of the exported rows.
   */
  private static void checkLastGroup(
      String statement, SourcePosition position, int group, List<QueryOutput> outputs) {
    if (outputs.stream().anyMatch(output -> output.commitGroup() > group)) {
      throw SqlErrors.create(
          ErrorCode.SQL_UNSUPPORTED,
          position,
          "%s takes effect at the end of the job, so the next COMMIT would publish the other statements without it. Remove that COMMIT, or run the statements after it as another job"
              .formatted(statement));
    }
  }

  /**
   * Scripts end by publishing what a query has audited, and by removing their views and
   * intermediate tables.
   */
  private static boolean mayFollowResult(Statement statement) {
    return statement instanceof Statement.Commit
        || statement instanceof Statement.Call
        || statement instanceof Statement.SetAudit
        || statement instanceof TableStatement.ChangeRef
        || statement instanceof ViewStatement.Drop
        || statement instanceof TableStatement.Drop
        || statement instanceof Statement.Cache
        || statement instanceof Statement.Uncache;
  }

  /** As in Spark, an error in the value fails the job even if no statement reads it. */
  private void evaluateVariable(@Nullable Relation row) {
    if (row != null) {
      caches.addEvaluation(row, commitGroup);
    }
    writes.addQuery(commitGroup);
  }

  private void applyAuditSettings() {
    Metastore metastore = catalog.findMetastore();
    if (metastore != null) {
      Settings values = new Settings(settings);
      metastore
          .getSnapshots()
          .setAudit(values.getValue(SqlSettings.WAP_BRANCH), values.getValue(SqlSettings.WAP_ID))
          .forEach(
              name ->
                  context.namespace().reloadDefinition(new SqlIdentifier(name, SqlParserPos.ZERO)));
    }
  }

  private void analyzeDefinition(Statement.Definition definition) {
    switch (definition) {
      case TableStatement table -> tables.handleStatement(table, commitGroup);
      case ViewStatement view -> new ViewHandler(context, names).handleStatement(view);
      case NamespaceStatement namespace ->
          new NamespaceHandler(names, this::analyzeStatement).handleStatement(namespace);
    }
  }

  private Relation inspectCatalog(Statement.Inspect statement) {
    ResultRows rows =
        SqlErrors.callAt(
            statement.keyword(),
            () -> new InspectionHandler(context, names).handleInspection(statement.inspection()));
    inspectionResult = rows;
    List<ColumnReference> columns =
        Lists.map(
            rows.getFields(),
            field -> context.registry().createColumn(field.name(), field.type(), List.of()));
    return Relation.create(
        new LogicalNode.Values(rows.getRows(), columns),
        Lists.map(rows.getFields(), Field::name),
        columns);
  }

  private void checkTimeZone(Statement statement) {
    if (viewZone != null
        && !ScriptSettings.isPreamble(statement)
        && !(statement instanceof Statement.CreateView)
        && !(statement instanceof ViewStatement.Drop)) {
      throw SqlErrors.create(
          ErrorCode.SQL_UNSUPPORTED,
          SqlErrors.getPosition(viewZone.keyword()),
          "A job has one time zone, here %s; set it before all statements other than SET and USE"
              .formatted(context.factory().getTimeZone()));
    }
  }

  private void finishGroup(boolean endsScript) {
    if (endsScript || writes.hasWrite(commitGroup)) {
      tables.validateRenamedTables();
    }
    if (endsScript) {
      tables.addRenameTargets();
    }
    Metastore metastore = catalog.findMetastore();
    boolean altersTables =
        metastore != null && tables.finishGroup(metastore.getTables(), commitGroup);
    commitGroup +=
        altersTables || writes.hasWrite(commitGroup) || compactions.hasCompaction(commitGroup)
            ? 1
            : 0;
  }

  private void handleRead(String key) {
    caches.handleRead(key, commitGroup);
  }

  private List<Field> addResult(SqlNode node, Relation relation) {
    List<Field> fields = WriteAnalyzer.getStorableFields(relation);
    Relation result = QueryAnalyzer.castColumns(relation, Lists.map(fields, Field::type), context);
    results.add(
        new QueryOutput(
            result.plan(),
            result.getColumns(),
            new StageOutput.Result(fields, context.namespace().literalNames.selectNames(fields)),
            commitGroup));
    resultNode = node;
    resultRows = relation;
    writes.addQuery(commitGroup);
    return fields;
  }
}
