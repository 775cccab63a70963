package io.lineal.planner;

import io.lineal.core.column.JavaValues;
import io.lineal.core.expression.Expression;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.ColumnDescription;
import io.lineal.functions.Functions;
import io.lineal.planner.inspection.ResultRows;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.ScriptParser;
import io.lineal.planner.parser.SourceText;
import io.lineal.planner.parser.Statement;
import io.lineal.planner.session.CacheUsage;
import io.lineal.planner.session.SessionState;
import io.lineal.planner.stage.PlanningContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What is known of a session's next script without a plan or a job.
 *
 * @param columns those of the result; empty if the script returns no rows
 * @param inspectionRows the result of SHOW or DESCRIBE as {@link JavaValues}, and otherwise empty
 * @param session the state after the script
 */
public record ScriptAnalysis(
    List<ColumnDescription> columns,
    List<List<@Nullable Object>> inspectionRows,
    SessionState session,
    CacheUsage cacheUsage) {

  /** Parses a script under the planner's limit on its depth. */
  public static List<Statement> parseScript(String sql) {
    return Planner.limitDepth(() -> ScriptParser.parseScript(sql, Map.of()));
  }

  /** Resolves names and types, and changes nothing. */
  public static ScriptAnalysis analyzeScript(
      String sql,
      SessionState session,
      Catalog catalog,
      Functions functions,
      PlanningContext context) {
    SourceText source = new SourceText(sql);
    List<Statement> statements =
        Planner.limitDepth(() -> ScriptParser.parseScript(sql, context.parameters()));
    Planner.DescribedStatements result =
        Planner.describeStatements(statements, source, session, catalog, functions, context);
    if (!context.parameters().isEmpty()) {
      // Only the first analysis has the positions of errors.
      result =
          Planner.describeStatements(
              Lists.map(statements, statement -> parseStoredText(statement, source)),
              source,
              session,
              catalog,
              functions,
              context);
    }
    ResultRows inspection = result.inspection();
    return new ScriptAnalysis(
        result.columns(),
        inspection == null
            ? List.of()
            : Lists.map(inspection.getRows(), ScriptAnalysis::convertRow),
        result.session(),
        result.cacheUsage());
  }

  /**
   * A view's text has the parameters' values, after which later jobs name its unaliased columns.
   */
  private static Statement parseStoredText(Statement statement, SourceText source) {
    return statement instanceof Statement.CreateView view
        ? new Statement.CreateView(
            view.name(),
            view.columns(),
            view.replace(),
            ScriptParser.parseQuery(view.text(), source),
            view.text())
        : statement;
  }

  private static List<@Nullable Object> convertRow(List<Expression> literals) {
    List<@Nullable Object> values = new ArrayList<>();
    literals.forEach(literal -> values.add(JavaValues.getValue((Expression.Literal) literal)));
    return values;
  }
}
