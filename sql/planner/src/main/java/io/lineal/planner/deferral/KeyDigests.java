package io.lineal.planner.deferral;

import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.RowDigests;
import io.lineal.planner.logical.RowSource;
import io.lineal.planner.optimizer.ColumnPruner;
import io.lineal.planner.statistics.Estimate;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * Replaces the grouping keys that no later operator reads by {@link RowDigests}, in the
 * aggregations whose keys a lookup provides.
 *
 * @param groupRowIds the columns that have the least row id of a group
 */
record KeyDigests(DeferralContext context, Set<ColumnReference> groupRowIds)
    implements ColumnPruner.AggregateRule {
  @Override
  public LogicalNode rewriteAggregate(Aggregate aggregate, Set<ColumnReference> required) {
    if (Collections.disjoint(aggregate.getDefinedColumns(), groupRowIds)) {
      return aggregate;
    }
    List<ColumnReference> unreadKeys =
        Lists.filter(
            aggregate.keys(),
            key ->
                !required.contains(key)
                    && key.type().children().isEmpty()
                    && !key.type().isFloatingPoint());
    Estimate input = context.estimateSize(aggregate.input());
    double tableRowCount =
        RowSource.listScans(context.source().getPlan()).stream()
            .mapToDouble(scan -> (double) scan.table().estimateRowCount())
            .sum();
    int hashCount = RowDigests.countHashes(Math.max(input.rowCount(), tableRowCount));
    if (input.getRowWidth(unreadKeys) <= hashCount * Long.BYTES) {
      return aggregate;
    }
    List<Assignment> hashes = RowDigests.assignHashes(unreadKeys, hashCount, context.registry());
    return new Aggregate(
        Plans.addColumns(aggregate.input(), hashes),
        Lists.concat(
            Lists.filter(aggregate.keys(), key -> !unreadKeys.contains(key)),
            Lists.map(hashes, Assignment::column)),
        aggregate.aggregations());
  }
}
