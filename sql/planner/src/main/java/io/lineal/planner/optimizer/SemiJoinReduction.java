package io.lineal.planner.optimizer;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.EquiCondition;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Fallibility;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.BroadcastHint;
import io.lineal.planner.logical.LogicalNode.Expand;
import io.lineal.planner.logical.LogicalNode.Explode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.TopN;
import io.lineal.planner.logical.LogicalNode.Union;
import io.lineal.planner.logical.LogicalNode.Window;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.SharedPlan;
import io.lineal.planner.statistics.Estimate;
import io.lineal.planner.statistics.Estimator;
import java.util.List;
import java.util.Map;

/**
 * Filters a large join input by the keys of a small one, before the shuffles and aggregations that
 * the large input passes on its way to the join. The small input becomes a shared stage, so the
 * filter is an ordinary lineage edge and sees the same rows as the join.
 */
record SemiJoinReduction(
    ColumnRegistry registry,
    Estimator estimator,
    BloomFilters bloomFilters,
    long broadcastThreshold) {
  static final double MIN_TARGET_ROW_COUNT = 1_000_000;

  // Costs are in bytes of shuffled values; journal/star-schemas.md has the measurements.
  private static final double SHUFFLE_COST_PER_ROW = 8;
  private static final double EXACT_COST_PER_ROW = 14;
  static final double BLOOM_COST_PER_ROW = 28;

  /**
   * The node to filter.
   *
   * @param keys expressions of the node's columns on the left, columns of the small input on the
   *     right
   * @param savesShuffle whether its rows are shuffled before they reach the join
   */
  private record Target(LogicalNode plan, List<EquiCondition> keys, boolean savesShuffle) {
    List<ColumnReference> getSourceKeys() {
      return Lists.map(keys, key -> (ColumnReference) key.right());
    }

    Target renameKeys(LogicalNode input, Map<ColumnReference, ? extends Expression> definitions) {
      List<EquiCondition> renamed =
          Lists.map(
              keys,
              key ->
                  new EquiCondition(
                      Expressions.substituteColumns(key.left(), definitions),
                      key.right(),
                      key.nullSafe()));
      return new Target(input, Lists.filter(renamed, SemiJoinReduction::isMovable), savesShuffle);
    }

    Target retainKeys(LogicalNode input, List<ColumnReference> columns, boolean shuffled) {
      return new Target(
          input, Lists.filter(keys, key -> Expressions.usesOnly(key.left(), columns)), shuffled);
    }
  }

  /** Accepts a column, or a cast that is cheap and safe to evaluate again on further rows. */
  private static boolean isMovable(EquiCondition key) {
    return key.right() instanceof ColumnReference
        && (key.left() instanceof ColumnReference
            || (Expressions.isCall(key.left(), "cast")
                && Expressions.getArguments(key.left()).getFirst() instanceof ColumnReference
                && !Fallibility.canFail(key.left())
                && Predicates.agreesOnEqualValues(key.toExpression())));
  }

  LogicalNode rewritePlan(LogicalNode node) {
    if (!(node instanceof Join join) || join.kind() == JoinKind.FULL || join.membership() != null) {
      return node;
    }
    List<EquiCondition> keys = EquiCondition.findAll(join);
    boolean partitioned = isPartitioned(join);
    List<LogicalNode> inputs =
        reduceInput(
            join.left(), join.right(), Lists.map(keys, EquiCondition::swapSides), partitioned);
    if (inputs.isEmpty() && (join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI)) {
      inputs = reduceInput(join.right(), join.left(), keys, partitioned).reversed();
    }
    return join.withInputs(inputs);
  }

  private boolean isPartitioned(Join join) {
    double rightBytes = estimator.estimateSize(join.right()).getByteCount();
    double buildBytes =
        join.kind() == JoinKind.INNER
            ? Math.min(estimator.estimateSize(join.left()).getByteCount(), rightBytes)
            : rightBytes;
    return buildBytes > broadcastThreshold && !(join.right() instanceof BroadcastHint);
  }

  /**
   * Returns the replacements of {@code small} and {@code large}; empty if a filter would not pay.
   */
  private List<LogicalNode> reduceInput(
      LogicalNode small, LogicalNode large, List<EquiCondition> keys, boolean partitioned) {
    List<Target> targets =
        findTargets(
            small,
            new Target(large, Lists.filter(keys, SemiJoinReduction::isMovable), partitioned));
    if (targets.isEmpty()) {
      return List.of();
    }
    SharedPlan shared = new SharedPlan("", small);
    LogicalNode reduced = large;
    for (Target target : targets) {
      reduced = Plans.replaceNode(reduced, target.plan(), createFilter(shared, target));
    }
    return List.of(new SharedRead(shared, small.getColumns(), small.getColumns()), reduced);
  }

  private LogicalNode createFilter(SharedPlan shared, Target target) {
    List<ColumnReference> sourceKeys = Lists.removeDuplicates(target.getSourceKeys());
    List<ColumnReference> filterKeys = Lists.map(sourceKeys, registry::createAlias);
    Map<ColumnReference, ColumnReference> aliases = Lists.zipToMap(sourceKeys, filterKeys);
    SharedRead read = new SharedRead(shared, sourceKeys, filterKeys);
    List<EquiCondition> keys =
        Lists.map(
            target.keys(),
            key ->
                new EquiCondition(
                    key.left(),
                    Expressions.substituteColumns(key.right(), aliases),
                    key.nullSafe()));
    Estimate source = estimator.estimateSize(shared.getPlan());
    return canBroadcastKeys(source, target)
        ? new Join(
            JoinKind.SEMI,
            target.plan(),
            new BroadcastHint(read, true),
            Lists.map(keys, EquiCondition::toExpression))
        : bloomFilters.filterRows(target.plan(), read, keys, source.countGroups(sourceKeys));
  }

  private boolean canBroadcastKeys(Estimate source, Target target) {
    return source.rowCount() * source.getRowWidth(target.getSourceKeys()) <= broadcastThreshold;
  }

  /** Compares the bytes that a filter keeps out of a shuffle with the cost of its probes. */
  private boolean isWorthwhile(LogicalNode small, Target target) {
    Estimate source = estimator.estimateSize(small);
    Estimate input = estimator.estimateSize(target.plan());
    boolean isExact = canBroadcastKeys(source, target);
    // A shared plan is stored already, and may be partitioned as the join needs it.
    if (!target.savesShuffle()
        || target.keys().isEmpty()
        || target.plan() instanceof SharedRead
        || input.rowCount() < MIN_TARGET_ROW_COUNT
        || !(isExact
            || bloomFilters.canFilter(target.keys(), source.countGroups(target.getSourceKeys())))) {
      return false;
    }
    Join filter =
        new Join(
            JoinKind.SEMI,
            target.plan(),
            small,
            Lists.map(target.keys(), EquiCondition::toExpression));
    double removedRowCount = input.rowCount() - estimator.estimateSize(filter).rowCount();
    return removedRowCount * (input.getByteCount() / input.rowCount() + SHUFFLE_COST_PER_ROW)
        > (input.rowCount() + source.rowCount())
            * (isExact ? EXACT_COST_PER_ROW : BLOOM_COST_PER_ROW);
  }

  /**
   * Returns the nodes that are worth filtering. It descends as long as removing an input's rows
   * removes only output rows with the same keys. It stops at a volatile call, so that estimates do
   * not decide which rows reach it.
   */
  private List<Target> findTargets(LogicalNode small, Target target) {
    List<Target> inputs =
        Plans.hasVolatileCall(target.plan())
            ? List.of()
            : Lists.filter(listInputs(target), input -> !input.keys().isEmpty());
    List<Target> below = Lists.flatMap(inputs, input -> findTargets(small, input));
    boolean isLast =
        inputs.isEmpty()
            || (below.isEmpty() && target.plan() instanceof Join join && !isPartitioned(join));
    return isLast && isWorthwhile(small, target) ? List.of(target) : below;
  }

  private List<Target> listInputs(Target target) {
    return switch (target.plan()) {
      case Project project -> List.of(target.renameKeys(project.input(), project.getDefinitions()));
      case Union union ->
          Lists.map(
              Lists.findIndexes(union.inputs(), _ -> true),
              i ->
                  target.renameKeys(
                      union.inputs().get(i),
                      Lists.zipToMap(union.columns(), union.inputColumns().get(i))));
      case Filter filter when filter.input() instanceof Scan -> List.of();
      case Filter _, Expand _, Explode _ -> {
        LogicalNode input = target.plan().getInputs().getFirst();
        yield List.of(target.retainKeys(input, input.getColumns(), target.savesShuffle()));
      }
      case Aggregate node -> List.of(target.retainKeys(node.input(), node.keys(), true));
      case Window node -> List.of(target.retainKeys(node.input(), node.partitionKeys(), true));
      case TopN node -> List.of(target.retainKeys(node.input(), node.partitionKeys(), true));
      case Join join when join.kind() != JoinKind.FULL -> {
        // A broadcast join removes rows itself, so the filter passes it only for a shuffle below.
        boolean partitioned = isPartitioned(join);
        Target left = target.retainKeys(join.left(), join.left().getColumns(), partitioned);
        yield List.of(
            join.kind() == JoinKind.INNER && left.keys().isEmpty()
                ? target.retainKeys(join.right(), join.right().getColumns(), partitioned)
                : left);
      }
      default -> List.of();
    };
  }
}
