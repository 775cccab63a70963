package io.lineal.planner.analyzer;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.StageOutput;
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
import java.util.List;
import java.util.Map;
import org.apache.calcite.sql.SqlNode;

/** Resolves the names and types of a script, and converts it to one logical plan per output. */
public final class ScriptAnalyzer {
  private ScriptAnalyzer() {}

  public static List<QueryOutput> analyzeScript(
      List<Statement> statements,
      SourceText source,
      Catalog catalog,
      ColumnRegistry registry,
      ExpressionFactory factory,
      Settings settings) {
    Namespace namespace = new Namespace(catalog);
    QueryContext context =
        new QueryContext(source, registry, factory, namespace, Map.of(), Scope.EMPTY);
    WriteAnalyzer writes =
        new WriteAnalyzer(catalog, context, settings.getValue(Settings.PARTITION_OVERWRITE_MODE));
    List<QueryOutput> results = new ArrayList<>();
    int commitGroup = 0;
    for (int i = 0; i < statements.size(); i++) {
      switch (statements.get(i)) {
        case Statement.CreateView view -> namespace.defineView(view, context);
        case Statement.DropView drop -> namespace.dropView(drop);
        case Statement.CheckExists check -> namespace.checkExists(check.name(), registry);
        case Statement.Write write -> writes.addWrite(write, commitGroup);
        case Statement.ChangeRows change -> writes.addChange(change, commitGroup);
        case Statement.SetOverwriteMode set -> writes.setOverwriteMode(set.mode());
        case Statement.Commit _ -> commitGroup += writes.hasWrite(commitGroup) ? 1 : 0;
        case Statement.Query(SqlNode query) -> {
          if (!statements.subList(i + 1, statements.size()).stream()
              .allMatch(
                  item ->
                      item instanceof Statement.Commit
                          || item instanceof Statement.DropView
                          || item instanceof Statement.CheckExists)) {
            throw SqlErrors.createInvalid(
                query, "Only the last statement of a script may return rows");
          }
          results.add(analyzeResult(query, context, commitGroup));
          writes.addQuery(commitGroup);
        }
      }
    }
    if (statements.stream()
        .noneMatch(
            item ->
                item instanceof Statement.Write
                    || item instanceof Statement.ChangeRows
                    || item instanceof Statement.Query)) {
      throw new LinealException(
          ErrorCode.SQL_INVALID, "The script has no query, INSERT or CREATE TABLE");
    }
    return Lists.concat(writes.createOutputs(), results);
  }

  private static QueryOutput analyzeResult(SqlNode query, QueryContext context, int commitGroup) {
    Relation relation = QueryAnalyzer.analyzeQuery(query, context);
    List<Field> fields = WriteAnalyzer.getStorableFields(relation);
    Relation result = QueryAnalyzer.castColumns(relation, Lists.map(fields, Field::type), context);
    return new QueryOutput(
        result.plan(), result.getColumns(), new StageOutput.Result(fields), commitGroup);
  }
}
