package io.lineal.planner.optimizer;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.Settings;
import io.lineal.core.settings.PlannerSettings;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.EquiCondition;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.logical.SharedPlan;
import io.lineal.planner.statistics.Estimate;
import io.lineal.planner.statistics.Estimator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Semi-join reduction for a shared plan whose readers are all joins. If one join input has every
 * key that any of them can match, a Bloom filter of those keys removes the other rows before they
 * are stored. Where an outer join preserves them they stay, with NULL in each column that only a
 * match would need. See journal/shared-plan-reduction.md.
 */
public final class SharedPlanReduction {
  private final ColumnRegistry registry;
  private final BloomFilters bloomFilters;
  private final PlannerSettings.SharedFilterMode mode;
  private final boolean hasRemoteWorkers;

  public SharedPlanReduction(
      ColumnRegistry registry,
      ExpressionFactory factory,
      Settings settings,
      boolean hasRemoteWorkers) {
    this.hasRemoteWorkers = hasRemoteWorkers;
    mode = settings.getValue(PlannerSettings.SHARED_FILTER);
    this.registry = registry;
    bloomFilters =
        new BloomFilters(registry, factory, settings.getValue(PlannerSettings.BROADCAST_THRESHOLD));
  }

  /** Rewrites {@code outputs}, whose columns must be pruned, and changes their shared plans. */
  public List<QueryOutput> rewriteOutputs(List<QueryOutput> outputs) {
    List<QueryOutput> result = outputs;
    for (SharedPlan shared : Plans.listSharedPlans(Lists.map(outputs, QueryOutput::plan))) {
      List<LogicalNode> roots = Lists.map(result, QueryOutput::plan);
      List<SharedPlan> sharedPlans = Plans.listSharedPlans(roots);
      List<LogicalNode> readingPlans =
          Lists.filter(
              Lists.concat(roots, Lists.map(sharedPlans, SharedPlan::getPlan)),
              plan -> countReads(plan, shared) > 0);
      // A filter from one statement must not delay or fail another.
      LogicalNode reduced =
          readingPlans.size() == 1 ? reduceReads(readingPlans.getFirst(), shared) : null;
      if (reduced != null) {
        LogicalNode original = readingPlans.getFirst();
        result =
            Lists.map(
                result,
                output -> output.plan().equals(original) ? output.withPlan(reduced) : output);
        Lists.filter(sharedPlans, reader -> reader.getPlan().equals(original))
            .forEach(reader -> reader.setPlan(reduced));
      }
    }
    return result;
  }

  private static int countReads(LogicalNode plan, SharedPlan shared) {
    return Lists.filter(Plans.listSharedReads(plan), read -> read.source().equals(shared)).size();
  }

  private @Nullable LogicalNode reduceReads(LogicalNode plan, SharedPlan shared) {
    List<JoinedRead> reads = JoinedRead.findAll(plan, shared);
    if (mode == PlannerSettings.SharedFilterMode.NEVER || reads.size() < countReads(plan, shared)) {
      return null;
    }
    List<ColumnReference> removable = new ArrayList<>(shared.getPlan().getColumns());
    List<JoinedRead> preserving = Lists.filter(reads, read -> read.preservedColumns() != null);
    preserving.forEach(
        read -> removable.removeAll(Objects.requireNonNull(read.preservedColumns())));
    for (JoinedRead source : reads) {
      for (EquiCondition key : source.keys()) {
        if (removable.contains((ColumnReference) key.left())
            && !Plans.listSharedPlans(List.of(source.other())).contains(shared)
            && reads.stream().allMatch(read -> read.isLimitedBy(source, key))
            && isWorthwhile(
                shared.getPlan(), source.other(), key, removable, !preserving.isEmpty())) {
          return addFilter(plan, source, key, preserving.isEmpty() ? List.of() : removable);
        }
      }
    }
    return null;
  }

  private boolean isWorthwhile(
      LogicalNode target,
      LogicalNode source,
      EquiCondition key,
      List<ColumnReference> removable,
      boolean keepsRows) {
    Estimator estimator = new Estimator();
    Estimate input = estimator.estimateSize(target);
    Estimate keys = estimator.estimateSize(source);
    Estimate matches =
        estimator.estimateSize(
            new Join(JoinKind.SEMI, target, source, List.of(key.toExpression())));
    // Rows that stay cost as much CPU time as before, so only a network repays the probes.
    boolean pays =
        (hasRemoteWorkers || !keepsRows)
            // Active rows are those with a match already, which the estimator does not know.
            && Plans.listAllNodes(List.of(target)).stream()
                .noneMatch(LogicalNode.ActiveRows.class::isInstance)
            && input.rowCount() >= SemiJoinReduction.MIN_TARGET_ROW_COUNT
            && (input.rowCount() - matches.rowCount()) * input.getRowWidth(removable)
                > (input.rowCount() + keys.rowCount()) * SemiJoinReduction.BLOOM_COST_PER_ROW;
    return (pays || mode == PlannerSettings.SharedFilterMode.ALWAYS)
        && bloomFilters.canFilter(List.of(key), keys.countGroups(List.of(key.right())));
  }

  /**
   * Shares the other input of {@code source}, so that the filter sees the same rows as the join.
   *
   * @param maskedColumns become NULL in rows that fail the filter; empty to remove those rows
   */
  private LogicalNode addFilter(
      LogicalNode plan, JoinedRead source, EquiCondition key, List<ColumnReference> maskedColumns) {
    LogicalNode other = source.other();
    SharedRead otherRead =
        other instanceof SharedRead read
            ? read
            : new SharedRead(new SharedPlan("", other), other.getColumns(), other.getColumns());
    ColumnReference otherKey = (ColumnReference) key.right();
    ColumnReference filterKey = registry.createAlias(otherKey);
    SharedRead keyRead =
        new SharedRead(
            otherRead.source(),
            List.of(otherRead.sourceColumns().get(otherRead.columns().indexOf(otherKey))),
            List.of(filterKey));
    List<EquiCondition> keys = List.of(new EquiCondition(key.left(), filterKey, false));
    double keyCount = new Estimator().estimateSize(other).countGroups(List.of(otherKey));
    SharedPlan shared = source.read().source();
    SharedPlan reduced =
        maskedColumns.isEmpty()
            ? new SharedPlan(
                shared.getName(),
                bloomFilters.filterRows(shared.getPlan(), keyRead, keys, keyCount))
            : maskRows(
                shared,
                bloomFilters.markRows(shared.getPlan(), keyRead, keys, keyCount),
                (ColumnReference) key.left(),
                maskedColumns);
    Map<ColumnReference, ColumnReference> newColumns =
        Lists.zipToMap(shared.getPlan().getColumns(), reduced.getPlan().getColumns());
    return Plans.rewriteBottomUp(
        Plans.replaceNode(plan, other, otherRead),
        node ->
            node instanceof SharedRead read && read.source().equals(shared)
                ? new SharedRead(
                    reduced, Lists.map(read.sourceColumns(), newColumns::get), read.columns())
                : node);
  }

  private SharedPlan maskRows(
      SharedPlan shared,
      BloomFilters.Marked marked,
      ColumnReference key,
      List<ColumnReference> maskedColumns) {
    List<ColumnReference> columns = shared.getPlan().getColumns();
    Map<ColumnReference, ColumnReference> aliases =
        Lists.zipToMap(maskedColumns, Lists.map(maskedColumns, registry::createAlias));
    List<Expression> values =
        Lists.map(
            columns,
            column ->
                aliases.containsKey(column) ? Expressions.createIf(marked.mark(), column) : column);
    return new SharedPlan(
        shared.getName(),
        Plans.renameColumns(
            marked.plan(),
            values,
            Lists.map(columns, column -> aliases.getOrDefault(column, column))),
        new SharedPlan.Mask(aliases.getOrDefault(key, key), Set.copyOf(aliases.values())));
  }
}
