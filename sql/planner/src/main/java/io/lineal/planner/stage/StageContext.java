package io.lineal.planner.stage;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.type.Layout;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.parser.SourceText;
import io.lineal.planner.statistics.Estimate;
import io.lineal.planner.statistics.Estimator;
import java.util.List;
import java.util.function.BiFunction;

/**
 * What the planners of the individual operators share.
 *
 * @param inputPlanner plans an input, given the keys by which its consumer would like it
 *     partitioned
 */
record StageContext(
    SourceText source,
    ColumnRegistry registry,
    ExpressionFactory factory,
    Estimator estimator,
    Estimator upperBounds,
    TaskSizing sizing,
    StageCollector graph,
    DownstreamKeys laterKeys,
    BroadcastPolicy broadcasts,
    BiFunction<LogicalNode, List<ColumnReference>, Fragment> inputPlanner) {
  /** With this many distinct keys per slot, hashing spreads the rows evenly. */
  private static final int MIN_KEYS_PER_SLOT = 100;

  /**
   * A key may have half of a slot's share, and 16 times that of an explicitly counted partition.
   */
  private static final int MIN_PARTS_PER_SLOT = 2;

  static final int MAX_PARTITIONS_PER_KEY = 16;

  /** More keys are rarely skewed, and each costs a sample of its column. */
  private static final int MAX_SAMPLED_KEY_COUNT = 2;

  Fragment planInput(LogicalNode input, List<ColumnReference> preferredKeys) {
    return inputPlanner.apply(input, preferredKeys);
  }

  Estimate estimateSize(LogicalNode plan) {
    return estimator.estimateSize(plan);
  }

  Estimate estimateMaxSize(LogicalNode plan) {
    return upperBounds.estimateSize(plan);
  }

  /** Returns {@code fragment}, after preparing its stage to handle up to {@code maxByteCount}. */
  Fragment raiseWorstCase(Fragment fragment, double maxByteCount) {
    fragment.taskCount().raiseWorstCase(sizing.countForWorstCase(maxByteCount));
    return fragment;
  }

  Fragment createSource(PlanNode node, LogicalNode plan, TaskCount taskCount) {
    StageTraits traits = StageTraits.createForSource(estimateSize(plan));
    graph.addSourceBytes(traits.inputBytes());
    return new Fragment(node, plan.getColumns(), Distribution.ARBITRARY, taskCount, traits);
  }

  /** Returns whether partitioning by {@code keys} alone is about as even as by {@code allKeys}. */
  boolean hasEnoughValues(
      List<ColumnReference> keys, List<ColumnReference> allKeys, Estimate size) {
    return size.countGroups(keys)
        >= Math.min(size.countGroups(allKeys), (double) sizing.slotCount() * MIN_KEYS_PER_SLOT);
  }

  /**
   * Returns whether the pilot finds a value of {@code keys} whose partition would delay its stage.
   * That is often why a script adds a salt, so no plan may choose such keys in place of more.
   */
  boolean isSkewed(List<? extends Expression> keys, Estimate size) {
    int partCount =
        Math.max(
            MIN_PARTS_PER_SLOT * sizing.slotCount(),
            graph.getConfiguredPartitionCount() / MAX_PARTITIONS_PER_KEY);
    return keys.size() <= MAX_SAMPLED_KEY_COUNT && size.measureMaxKeyShare(keys) * partCount > 1;
  }

  /** Returns whether {@code keys} may have enough values to occupy all slots. */
  boolean spreadsEvenly(List<ColumnReference> keys, Estimate size) {
    return size.countGroups(keys) >= (double) sizing.slotCount() * MIN_KEYS_PER_SLOT;
  }

  /**
   * Returns {@code keys} as the preference for an input, if statistics show that they have many
   * values.
   */
  List<ColumnReference> proposeKeys(List<ColumnReference> keys, Estimate size) {
    return size.countMeasuredGroups(keys) >= 10.0 * sizing.slotCount() * MIN_KEYS_PER_SLOT
        ? keys
        : List.of();
  }

  /**
   * Chooses the shuffle keys of an operator that needs equal {@code keys} in one task: the
   * consumer's keys if they are a subset, because that saves the consumer's shuffle.
   */
  List<ColumnReference> chooseKeys(
      List<ColumnReference> keys, List<ColumnReference> preferredKeys, Estimate size) {
    if (!preferredKeys.isEmpty()
        && keys.containsAll(preferredKeys)
        && hasEnoughValues(preferredKeys, keys, size)
        && (preferredKeys.containsAll(keys) || !isSkewed(preferredKeys, size))) {
      return preferredKeys;
    }
    // Strings are costly to hash, and add nothing beside a column that is nearly unique.
    List<ColumnReference> fixedWidthKeys =
        Lists.filter(keys, key -> key.type().getLayout() == Layout.LONG);
    return size.countMeasuredGroups(fixedWidthKeys) > Math.max(size.rowCount() / 2, 1)
        ? fixedWidthKeys
        : keys;
  }
}
