package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** The variables of a script. One that is no constant is a row that is computed once. */
public final class Variables {
  /** {@code value} is a literal, or else the only column of {@code row}. */
  private record Variable(Expression value, @Nullable SharedRelation row) {}

  private final Map<String, Variable> variablesByKey = new HashMap<>();

  /** Returns the key by which views depend on a variable. No view has it. */
  static String getKey(String name) {
    return "variable " + name.toLowerCase(Locale.ROOT);
  }

  /** Returns the row that computes the value, or null for a constant. */
  public @Nullable Relation declareVariable(
      Statement.DeclareVariable statement, QueryContext context) {
    if (!statement.replace() && variablesByKey.containsKey(getKey(statement.name().getSimple()))) {
      throw SqlErrors.createInvalid(
          statement.name(),
          "Variable '%s' exists; use DECLARE OR REPLACE".formatted(statement.name()));
    }
    return assignValue(statement.name(), statement.type(), statement.value(), context);
  }

  /** Returns the row that computes the value, or null for a constant. */
  public @Nullable Relation setVariable(Statement.SetVariable statement, QueryContext context) {
    Variable variable = variablesByKey.get(getKey(statement.name().getSimple()));
    if (variable == null) {
      throw SqlErrors.createInvalid(
          statement.name(),
          "Variable '%s' is not declared in this job".formatted(statement.name()));
    }
    return assignValue(statement.name(), variable.value().type(), statement.value(), context);
  }

  /**
   * Resolves {@code [[system.]session.]name[.field ...]}. Returns null if no variable has the name.
   */
  @Nullable Expression readVariable(List<String> names, SqlNode node, ExpressionAnalyzer analyzer) {
    String path = String.join(".", names).toLowerCase(Locale.ROOT);
    int index = path.startsWith("system.session.") ? 2 : path.startsWith("session.") ? 1 : 0;
    Variable variable = index < names.size() ? variablesByKey.get(getKey(names.get(index))) : null;
    if (variable == null) {
      return null;
    }
    QueryContext context = analyzer.context();
    context
        .namespace()
        .getViews()
        .addDependencies(Set.of(new Dependency(getKey(names.get(index)), true)));
    Expression value =
        variable.row() == null
            ? variable.value()
            : new SubqueryAnalyzer(analyzer)
                .readScalar(variable.row().createRead(context.registry()), node);
    return analyzer.getFields(value, names.subList(index + 1, names.size()), node);
  }

  private @Nullable Relation assignValue(
      SqlIdentifier name, @Nullable DataType type, @Nullable SqlNode node, QueryContext context) {
    PlanBuilder builder = new PlanBuilder(FromAnalyzer.createSingleRow().plan(), context);
    Expression given =
        node == null
            ? Expressions.createNull(DataType.NULL)
            : new ExpressionAnalyzer(
                    context, Scope.EMPTY, builder, Clause.createPlain("a variable"))
                .analyzeExpression(node);
    Expression value =
        SqlErrors.callAt(
            name,
            () ->
                context
                    .factory()
                    .simplifyExpression(
                        type == null ? given : context.factory().createCast(given, type)));
    SharedRelation row = null;
    if (!(value instanceof Expression.Literal)) {
      List<ColumnReference> columns = builder.computeColumns(List.of(value), name);
      row =
          new SharedRelation(
              name.getSimple(),
              Relation.create(builder.getPlan(), List.of(name.getSimple()), columns));
    }
    String key = getKey(name.getSimple());
    variablesByKey.put(key, new Variable(value, row));
    context.namespace().getViews().invalidateViews(new Dependency(key, true));
    return row == null ? null : row.createRead(context.registry());
  }
}
