package io.lineal.planner.logical;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.Union;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the constants at {@link ClockChanges} that a script compares with a cast, directly or
 * through views and subqueries. The column of a written table is a stored value, whatever has
 * computed it.
 */
final class CastComparisons {
  private final ZoneId zone;

  /** The cast or the literal that a column equals. */
  private final Map<Expression, Expression> definitions = new HashMap<>();

  private final Set<Literal> constants = new HashSet<>();

  private CastComparisons(ZoneId zone) {
    this.zone = zone;
  }

  static Set<Literal> findAmbiguousConstants(List<LogicalNode> roots, ZoneId zone) {
    CastComparisons finder = new CastComparisons(zone);
    for (LogicalNode plan :
        Lists.concat(
            Lists.map(Plans.listSharedPlans(roots).reversed(), SharedPlan::getPlan), roots)) {
      Plans.listNodes(plan).reversed().forEach(finder::visitNode);
    }
    return finder.constants;
  }

  private void visitNode(LogicalNode node) {
    node.getExpressions()
        .forEach(expression -> Expressions.visitParts(expression, this::recordConstant));
    switch (node) {
      case Project project -> project.getDefinitions().forEach(this::recordDefinition);
      case Union union ->
          union
              .inputColumns()
              .forEach(
                  columns ->
                      Lists.zipToMap(union.columns(), columns).forEach(this::recordDefinition));
      case SharedRead read when read.source().getWrite() == null ->
          Lists.zipToMap(read.columns(), read.sourceColumns()).forEach(this::recordDefinition);
      default -> {}
    }
  }

  private void recordDefinition(ColumnReference column, Expression expression) {
    Expression definition = resolveColumn(expression);
    if (ClockChanges.isZoneCast(definition)) {
      definitions.put(column, definition);
    } else if (definition instanceof Literal) {
      definitions.putIfAbsent(column, definition);
    }
  }

  private void recordConstant(Expression expression) {
    if (Expressions.mapArguments(expression, this::resolveColumn) instanceof Call call) {
      Literal constant = ClockChanges.findAmbiguousConstant(call, zone);
      if (constant != null) {
        constants.add(constant);
      }
    }
  }

  private Expression resolveColumn(Expression expression) {
    return expression instanceof ColumnReference
        ? definitions.getOrDefault(expression, expression)
        : expression;
  }
}
