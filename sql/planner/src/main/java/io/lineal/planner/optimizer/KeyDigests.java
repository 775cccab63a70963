package io.lineal.planner.optimizer;

import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.RowLookup;
import io.lineal.planner.logical.LogicalNode.SourceRead;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.RowDigests;
import io.lineal.planner.logical.RowSource;
import io.lineal.planner.statistics.Estimate;
import io.lineal.planner.statistics.Estimator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Replaces the grouping keys that a row lookup can restore by hashes of them.
 *
 * <p>The hash keys are drawn for each job after its input is pinned, so no input can provoke a
 * collision. The hash count bounds the probability that any two groups of the job merge.
 *
 * @param groupSources by the column that has the least row id of each group
 * @param looksUpKeys whether the keys that later operators read are replaced too, and looked up
 *     directly after the aggregation
 */
record KeyDigests(
    ColumnRegistry registry,
    Estimator estimator,
    Map<ColumnReference, GroupSource> groupSources,
    boolean looksUpKeys)
    implements ColumnPruner.AggregateRule {
  /** {@code keys} reads the grouping keys that are columns of the source behind the groups. */
  record GroupSource(SourceRead keys) {}

  @Override
  public LogicalNode rewriteAggregate(Aggregate aggregate, Set<ColumnReference> required) {
    List<ColumnReference> rowIds =
        Lists.filter(aggregate.getDefinedColumns(), groupSources::containsKey);
    if (rowIds.isEmpty()) {
      return aggregate;
    }
    GroupSource source = Objects.requireNonNull(groupSources.get(rowIds.getFirst()));
    SourceRead restored =
        source.keys().retainColumns(key -> looksUpKeys && required.contains(key) && canHash(key));
    if (!restored.columns().isEmpty()) {
      // The pruner visits the aggregation again, and finds that nothing reads the restored keys.
      return new RowLookup(
          aggregate,
          rowIds.getFirst(),
          restored,
          Lists.filter(aggregate.getColumns(), required::contains),
          false);
    }
    return replaceKeys(
        aggregate,
        Lists.filter(aggregate.keys(), key -> !required.contains(key) && canHash(key)),
        RowSource.listScans(restored.source().getPlan()).stream()
            .mapToLong(scan -> scan.table().estimateRowCount())
            .sum());
  }

  private static boolean canHash(ColumnReference key) {
    return key.type().children().isEmpty() && !key.type().isFloatingPoint();
  }

  private Aggregate replaceKeys(
      Aggregate aggregate, List<ColumnReference> unreadKeys, long tableRowCount) {
    Estimate input = estimator.estimateSize(aggregate.input());
    int hashCount = RowDigests.countHashes(Math.max(input.rowCount(), (double) tableRowCount));
    if (input.getRowWidth(unreadKeys) <= hashCount * Long.BYTES) {
      return aggregate;
    }
    List<ColumnReference> keys = Lists.filter(aggregate.keys(), key -> !unreadKeys.contains(key));
    List<Assignment> hashes = RowDigests.assignHashes(unreadKeys, hashCount, registry);
    keys.addAll(Lists.map(hashes, Assignment::column));
    return new Aggregate(
        Plans.addColumns(aggregate.input(), hashes), keys, aggregate.aggregations());
  }
}
