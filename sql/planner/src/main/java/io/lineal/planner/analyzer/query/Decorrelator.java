package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.EquiCondition;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Sort;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.parser.SqlErrors;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * Joins a subquery to its enclosing query. Correlated predicates move up into the join condition
 * where that is possible; {@link DomainJoin} handles every other correlation.
 */
final class Decorrelator {
  /** A plan without correlation, and the conditions that select its rows for one outer row. */
  record Decorrelated(LogicalNode plan, List<Expression> conditions) {}

  private final QueryContext context;
  private final ColumnRegistry registry;
  private final SqlNode node;
  private final Set<ColumnReference> outerColumns;
  private LogicalNode outer;

  Decorrelator(LogicalNode outer, QueryContext context, SqlNode node) {
    this.outer = outer;
    this.context = context;
    this.registry = context.registry();
    this.node = node;
    outerColumns = new HashSet<>(outer.getColumns());
  }

  LogicalNode joinMark(
      LogicalNode subquery,
      ColumnReference mark,
      List<Expression> conditions,
      boolean threeValued) {
    Decorrelated inner = decorrelateSubquery(subquery);
    if (!threeValued) {
      return new Join(
          JoinKind.MARK,
          outer,
          inner.plan(),
          Lists.concat(conditions, inner.conditions()),
          mark,
          null);
    }
    List<Expression> operands = Expressions.getArguments(conditions.getFirst());
    // The value may be a constant, or a column of a query further out, and a join key is a column.
    Assignment value =
        new Assignment(registry.createColumn("", operands.getFirst()), operands.getFirst());
    Call membership = Expressions.createPredicate("=", value.column(), operands.getLast());
    return new Join(
        JoinKind.MARK,
        Plans.addColumns(outer, List.of(value)),
        inner.plan(),
        inner.conditions(),
        mark,
        membership);
  }

  /** Returns the inner join of the enclosing query with a LATERAL subquery. */
  Join joinLateral(LogicalNode subquery) {
    if (Plans.listNodes(subquery).stream()
        .anyMatch(part -> hasVolatileCall(part) && !isCorrelated(part))) {
      throw SqlErrors.createInvalid(
          node,
          "A volatile call in a LATERAL subquery is in a part that reads no outer column, so all outer rows would share its value. Move the call to the outer select list for one value per row, or to a CTE for a shared value");
    }
    Decorrelated inner = decorrelateSubquery(subquery);
    return new Join(JoinKind.INNER, outer, inner.plan(), inner.conditions());
  }

  LogicalNode joinScalar(LogicalNode subquery) {
    if (isCorrelated(subquery) && isSingleRow(subquery)) {
      if (subquery instanceof Project project) {
        return Plans.addColumns(
            joinScalar(project.input()),
            Lists.filter(project.assignments(), item -> !item.isIdentity()));
      }
      Aggregate aggregate = (Aggregate) subquery;
      Aggregate renamed = renameResults(aggregate, registry);
      Decorrelated grouped = pullUpFromAggregate(renamed);
      if (grouped != null) {
        return fillEmptyResults(
            new Join(JoinKind.LEFT, outer, grouped.plan(), grouped.conditions()),
            renamed,
            aggregate);
      }
    }
    Decorrelated inner = decorrelateSubquery(subquery);
    return new Join(
        isSingleRow(subquery) ? JoinKind.LEFT : JoinKind.SINGLE,
        outer,
        inner.plan(),
        inner.conditions());
  }

  static Aggregate renameResults(Aggregate aggregate, ColumnRegistry registry) {
    return new Aggregate(
        aggregate.input(),
        aggregate.keys(),
        Lists.map(
            aggregate.aggregations(),
            call -> call.withColumn(registry.createAlias(call.column()))));
  }

  /**
   * Computes the results of {@code original} above an outer join: COUNT of no rows is 0, not NULL.
   */
  static LogicalNode fillEmptyResults(Join join, Aggregate renamed, Aggregate original) {
    List<Expression> results =
        Lists.map(renamed.aggregations(), call -> call.fillEmptyResult(call.column()));
    return Plans.addColumns(
        join, Plans.renameColumns(join, results, original.getDefinedColumns()).assignments());
  }

  private static boolean isSingleRow(LogicalNode plan) {
    return plan instanceof Project project
        ? isSingleRow(project.input())
        : plan instanceof Aggregate aggregate && aggregate.keys().isEmpty();
  }

  private Decorrelated decorrelateSubquery(LogicalNode subquery) {
    Decorrelated result = pullUpPredicates(subquery);
    if (result != null) {
      return result;
    }
    DomainJoin domainJoin = DomainJoin.create(outer, subquery, context, node);
    outer = domainJoin.getOuterPlan();
    return domainJoin.decorrelateSubquery(subquery);
  }

  /** A deterministic user function does not count: a join calls it once per inner row or pair. */
  private static boolean hasVolatileCall(LogicalNode plan) {
    return plan.getExpressions().stream().anyMatch(Expression::hasVolatileCall);
  }

  private boolean isCorrelated(LogicalNode plan) {
    return !Collections.disjoint(Plans.findOuterColumns(plan), outerColumns);
  }

  private boolean isCorrelated(Expression expression) {
    return Expressions.usesAny(expression, outerColumns);
  }

  /** Returns null if a correlated expression is below an operator that it cannot pass. */
  private @Nullable Decorrelated pullUpPredicates(LogicalNode plan) {
    if (!isCorrelated(plan)) {
      return new Decorrelated(plan, List.of());
    }
    // Outer rows with equal values would share the result of a volatile call.
    if (hasVolatileCall(plan)) {
      return null;
    }
    if (plan instanceof Aggregate aggregate) {
      return aggregate.keys().isEmpty() ? null : pullUpFromAggregate(aggregate);
    }
    Decorrelated input =
        plan.getInputs().isEmpty() ? null : pullUpPredicates(plan.getInputs().getFirst());
    if (input == null) {
      return null;
    }
    List<Expression> correlated = Lists.filter(plan.getExpressions(), this::isCorrelated);
    return switch (plan) {
      case Sort _ -> input;
      case Filter filter ->
          new Decorrelated(
              Plans.addFilter(
                  input.plan(),
                  Lists.filter(filter.conjuncts(), conjunct -> !isCorrelated(conjunct))),
              Lists.concat(input.conditions(), correlated));
      case Project project when correlated.isEmpty() ->
          new Decorrelated(
              Plans.addColumns(
                  input.plan(), Lists.filter(project.assignments(), item -> !item.isIdentity())),
              input.conditions());
      case Join join when join.kind() != JoinKind.FULL && correlated.isEmpty() ->
          pullUpFromJoin(join, input);
      default -> null;
    };
  }

  private @Nullable Decorrelated pullUpFromJoin(Join join, Decorrelated left) {
    Decorrelated right = pullUpPredicates(join.right());
    // Without its correlated predicates, the left input has rows that could make a SINGLE join
    // fail.
    if (right == null
        || join.kind() == JoinKind.SINGLE
        || (join.kind() != JoinKind.INNER && !right.conditions().isEmpty())) {
      return null;
    }
    return new Decorrelated(
        join.with(left.plan(), right.plan(), join.conditions()),
        Lists.concat(left.conditions(), right.conditions()));
  }

  /** An equality passes an aggregation if its inner operand becomes a group key. */
  private @Nullable Decorrelated pullUpFromAggregate(Aggregate aggregate) {
    Decorrelated input = pullUpPredicates(aggregate.input());
    if (input == null) {
      return null;
    }
    List<ColumnReference> innerColumns = input.plan().getColumns();
    List<Assignment> assignments = new ArrayList<>();
    Set<ColumnReference> keys = new LinkedHashSet<>(aggregate.keys());
    List<Expression> conditions = new ArrayList<>();
    for (Expression condition : input.conditions()) {
      EquiCondition equality = EquiCondition.matchCondition(condition, outerColumns, innerColumns);
      if (equality == null) {
        return null;
      }
      ColumnReference key = registry.assignColumn(equality.right(), assignments);
      keys.add(key);
      conditions.add(new EquiCondition(equality.left(), key, equality.nullSafe()).toExpression());
    }
    return new Decorrelated(
        new Aggregate(
            Plans.addColumns(input.plan(), assignments),
            List.copyOf(keys),
            aggregate.aggregations()),
        conditions);
  }
}
