package io.lineal.planner.optimizer;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.SourcePosition;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Aggregation;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.SharedPlan;
import java.util.List;
import java.util.function.Predicate;

/**
 * Rewrites NOT IN, and IN outside a filter, for a subquery that is too large to broadcast. One NULL
 * among its values changes the result in every partition, so a partitioned join finds the matches
 * and a broadcast row says whether the subquery has any rows and any NULL.
 */
record LargeMembershipTests(
    ColumnRegistry registry, ExpressionFactory factory, Predicate<LogicalNode> isSmall) {
  /** No error or origin refers to the counts, so they need no position in the script. */
  private static final SourcePosition NO_POSITION = new SourcePosition(1, 1, 1, 1);

  LogicalNode rewritePlan(LogicalNode node) {
    if (!(node instanceof Join join)
        || join.membership() == null
        || join.mark() == null
        || !join.conditions().isEmpty()
        || isSmall.test(join.right())) {
      return node;
    }
    Expression value = join.membership().arguments().getFirst();
    Expression candidate = join.membership().arguments().getLast();
    ColumnReference stored = registry.createColumn("", candidate);
    SharedPlan shared =
        new SharedPlan("", new Project(join.right(), List.of(new Assignment(stored, candidate))));
    ColumnReference key = registry.createAlias(stored);
    ColumnReference matched = registry.createColumn("", DataType.BOOLEAN, List.of(value, key));
    Join lookup =
        new Join(
            JoinKind.MARK,
            join.left(),
            new SharedRead(shared, List.of(stored), List.of(key)),
            List.of(Expressions.createPredicate("=", value, key)),
            matched,
            null);

    ColumnReference counted = registry.createAlias(stored);
    Aggregation rowCount =
        factory.createAggregation(registry, "count", List.of(), null, NO_POSITION);
    Aggregation valueCount =
        factory.createAggregation(registry, "count", List.of(counted), null, NO_POSITION);
    Aggregate counts =
        new Aggregate(
            new SharedRead(shared, List.of(stored), List.of(counted)),
            List.of(),
            List.of(rowCount, valueCount));
    Expression mark = createMark(value, matched, rowCount.column(), valueCount.column());
    return Plans.addColumns(
        new Join(JoinKind.LEFT, lookup, counts, List.of()),
        List.of(new Assignment(join.mark(), mark)));
  }

  private static Expression createMark(
      Expression value, Expression matched, Expression rowCount, Expression valueCount) {
    Expression empty = Expressions.createPredicate("=", rowCount, Expressions.createBigint(0));
    Expression certain =
        Expressions.createPredicate(
            "and",
            Expressions.createPredicate("is_not_null", value),
            Expressions.createPredicate("=", valueCount, rowCount));
    return Expressions.createIf(
        Expressions.combineDisjuncts(List.of(matched, empty, certain)), matched);
  }
}
