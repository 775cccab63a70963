package io.lineal.planner.optimizer;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.Plans;
import java.util.HashMap;
import java.util.Map;

/** Merges adjacent projections where that repeats no work. Volatile calls stay where they are. */
record ProjectMerging(ExpressionFactory factory) {
  private static final int MAX_MERGED_SIZE = 100;

  LogicalNode rewritePlan(LogicalNode node) {
    if (!(node instanceof Project outer)) {
      return node;
    }
    Project merged =
        outer.input() instanceof Project inner && canMerge(outer, inner)
            ? mergeProjects(outer, inner)
            : outer;
    return Plans.renameColumns(
        merged.input(),
        Lists.map(merged.getExpressions(), factory::simplifyExpression),
        merged.getColumns());
  }

  private static Project mergeProjects(Project outer, Project inner) {
    Map<ColumnReference, Expression> definitions = inner.getDefinitions();
    return Plans.renameColumns(
        inner.input(),
        Lists.map(
            outer.getExpressions(),
            expression -> Expressions.substituteColumns(expression, definitions)),
        outer.getColumns());
  }

  private static boolean canMerge(Project outer, Project inner) {
    if (Plans.hasVolatileCall(inner)) {
      return false;
    }
    Map<Expression, Integer> useCounts = new HashMap<>();
    for (Expression expression : outer.getExpressions()) {
      Expressions.visitParts(
          expression,
          part ->
              useCounts.merge(
                  part instanceof ColumnReference ? part : Expressions.TRUE, 1, Integer::sum));
    }
    return inner.assignments().stream()
        .allMatch(
            item ->
                !(item.expression() instanceof Call)
                    || (useCounts.getOrDefault(item.column(), 0) <= 1
                        && Expressions.countNodes(item.expression()) <= MAX_MERGED_SIZE));
  }
}
