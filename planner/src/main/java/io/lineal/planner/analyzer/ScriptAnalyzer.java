package io.lineal.planner.analyzer;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.settings.SqlSettings;
import io.lineal.core.table.Catalog;
import io.lineal.core.type.Field;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.parser.SourceText;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Resolves the names and types of a script, and converts it to one logical plan per output. */
public final class ScriptAnalyzer {
  private final QueryContext context;
  private final WriteAnalyzer writes;
  private final CacheAnalyzer caches;
  private final List<QueryOutput> results = new ArrayList<>();
  private @Nullable SqlNode resultNode;
  private int commitGroup;

  private ScriptAnalyzer(
      SourceText source,
      Catalog catalog,
      ColumnRegistry registry,
      ExpressionFactory factory,
      Settings settings) {
    Namespace namespace = new Namespace(catalog, this::handleRead);
    context = new QueryContext(source, registry, factory, namespace, Map.of(), Scope.EMPTY);
    writes =
        new WriteAnalyzer(
            catalog, context, settings.getValue(SqlSettings.PARTITION_OVERWRITE_MODE));
    caches = new CacheAnalyzer(context);
  }

  public static List<QueryOutput> analyzeScript(
      List<Statement> statements,
      SourceText source,
      Catalog catalog,
      ColumnRegistry registry,
      ExpressionFactory factory,
      Settings settings) {
    ScriptAnalyzer analyzer = new ScriptAnalyzer(source, catalog, registry, factory, settings);
    statements.forEach(analyzer::analyzeStatement);
    if (statements.stream()
        .noneMatch(
            item ->
                item instanceof Statement.Write
                    || item instanceof Statement.ChangeRows
                    || item instanceof Statement.Cache
                    || item instanceof Statement.Query)) {
      throw new LinealException(
          ErrorCode.SQL_INVALID, "The script has no query, INSERT or CREATE TABLE");
    }
    return analyzer.createOutputs();
  }

  private void analyzeStatement(Statement statement) {
    if (resultNode != null
        && !(statement instanceof Statement.Commit
            || statement instanceof Statement.DropView
            || statement instanceof Statement.Cache
            || statement instanceof Statement.Uncache)) {
      throw SqlErrors.createInvalid(
          resultNode, "Only the last statement of a script may return rows");
    }
    Namespace namespace = context.namespace();
    switch (statement) {
      case Statement.CreateView view -> namespace.defineView(view, context);
      case Statement.DropView drop -> namespace.dropView(drop);
      case Statement.CheckExists check -> namespace.checkExists(check.name(), context.registry());
      case Statement.Cache cache -> {
        caches.addCache(cache, commitGroup);
        writes.addQuery(commitGroup);
      }
      case Statement.Uncache uncache -> caches.removeCache(uncache);
      case Statement.Write write -> writes.addWrite(write, commitGroup);
      case Statement.ChangeRows change -> writes.addChange(change, commitGroup);
      case Statement.SetOverwriteMode set -> writes.setOverwriteMode(set.mode());
      case Statement.Commit _ -> commitGroup += writes.hasWrite(commitGroup) ? 1 : 0;
      case Statement.Query(SqlNode query) ->
          addResult(query, QueryAnalyzer.analyzeQuery(query, context));
    }
  }

  private void handleRead(String key) {
    caches.handleRead(key, commitGroup);
  }

  private void addResult(SqlNode node, Relation relation) {
    List<Field> fields = WriteAnalyzer.getStorableFields(relation);
    Relation result = QueryAnalyzer.castColumns(relation, Lists.map(fields, Field::type), context);
    results.add(
        new QueryOutput(
            result.plan(), result.getColumns(), new StageOutput.Result(fields), commitGroup));
    resultNode = node;
    writes.addQuery(commitGroup);
  }

  /** A stage belongs to the commit group of its first reader, so the groups must be in order. */
  private List<QueryOutput> createOutputs() {
    return Stream.of(caches.getOutputs(), writes.createOutputs(), results)
        .flatMap(List::stream)
        .sorted(Comparator.comparingInt(QueryOutput::commitGroup))
        .toList();
  }
}
