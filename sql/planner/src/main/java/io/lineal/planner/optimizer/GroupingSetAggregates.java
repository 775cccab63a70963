package io.lineal.planner.optimizer;

import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.Aggregation;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Expand;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.Subtotals;
import io.lineal.planner.statistics.Estimate;
import io.lineal.planner.statistics.Estimator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates by all keys of a ROLLUP, CUBE or GROUPING SETS first, so that the expansion repeats
 * groups instead of rows. See journal/grouping-sets.md.
 */
record GroupingSetAggregates(Subtotals subtotals, Estimator estimator) {
  /** Applies {@code mapping} below the expansion if {@code plan} has one, else to the plan. */
  static LogicalNode mapUnexpandedRows(LogicalNode plan, UnaryOperator<LogicalNode> mapping) {
    return findExpand(plan) == null
        ? mapping.apply(plan)
        : plan.mapInputs(
            plan instanceof Expand ? mapping : input -> mapUnexpandedRows(input, mapping));
  }

  /** A filter on the expansion's columns comes from a HAVING clause. */
  private static @Nullable Expand findExpand(LogicalNode plan) {
    if (plan instanceof Filter filter && !Plans.hasVolatileCall(filter)) {
      Expand expand = findExpand(filter.input());
      return expand != null
              && expand.columns().containsAll(Expressions.getColumns(filter.conjuncts()))
          ? expand
          : null;
    }
    return plan instanceof Expand expand ? expand : null;
  }

  LogicalNode rewritePlan(LogicalNode node) {
    if (!(node instanceof Aggregate aggregate)) {
      return node;
    }
    Expand expand = findExpand(aggregate.input());
    if (expand == null
        || !aggregate.aggregations().stream()
            .allMatch(call -> !call.distinct() && Subtotals.isCombinable(call))) {
      return node;
    }
    List<ColumnReference> expandedKeys =
        List.copyOf(Expressions.getColumns(expand.getExpressions()));
    // The other keys are the arguments of DISTINCT calls.
    List<ColumnReference> keys =
        Lists.removeDuplicates(
            Lists.concat(
                expandedKeys,
                Lists.filter(aggregate.keys(), key -> !expand.columns().contains(key))));
    // Without keys, an empty input would get a row.
    boolean applies =
        !keys.isEmpty()
            && !(expand.input() instanceof Aggregate inner && keys.containsAll(inner.keys()))
            && isProfitable(expand, expandedKeys);
    return applies ? aggregateFirst(aggregate, keys) : node;
  }

  /**
   * If a grouping set has all keys, their groups are shuffled in any case. Otherwise, as for {@code
   * GROUPING SETS (a, b, c)}, they can far outnumber the groups of the result.
   */
  private boolean isProfitable(Expand expand, List<ColumnReference> keys) {
    if (expand.projections().stream().anyMatch(row -> row.containsAll(keys))) {
      return true;
    }
    Estimate size = estimator.estimateSize(expand.input());
    return size.countGroups(keys) <= size.rowCount() / 2;
  }

  private LogicalNode aggregateFirst(Aggregate aggregate, List<ColumnReference> keys) {
    List<Assignment> operands = new ArrayList<>();
    List<Aggregation> innerCalls =
        Lists.map(aggregate.aggregations(), call -> subtotals.createSubtotal(call, operands));
    List<Aggregation> outerCalls = Lists.map(innerCalls, subtotals::createTotal);
    List<Assignment> results = new ArrayList<>();
    for (Aggregation call : aggregate.aggregations()) {
      results.add(subtotals.assignResult(call, outerCalls.get(results.size()).column()));
    }
    LogicalNode input =
        mapUnexpandedRows(
            aggregate.input(),
            rows -> new Aggregate(Plans.addColumns(rows, operands), keys, innerCalls));
    return Plans.addColumns(new Aggregate(input, aggregate.keys(), outerCalls), results);
  }
}
