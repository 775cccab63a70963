package io.lineal.planner.deferral;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.planner.deferral.FlowAnalysis.JoinedInput;
import io.lineal.planner.logical.ActiveRowCriteria.Match;
import io.lineal.planner.logical.EquiCondition;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.statistics.Estimator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Chooses the one partitioning of a source's keys that serves all its matches. */
record MatchPartitioning(Estimator estimator, long broadcastThreshold) {
  /** A hash table of this size stays in the CPU cache without being partitioned. */
  private static final long CACHED_BYTE_COUNT = 1 << 20;

  /** Returns the keys that the closure and the largest inputs share; empty to broadcast all. */
  List<Expression> chooseKeys(List<JoinedInput> inputs, List<ColumnReference> closureKeys) {
    List<JoinedInput> largeInputs =
        Lists.filter(
            inputs, input -> getByteCount(input) > Math.min(CACHED_BYTE_COUNT, broadcastThreshold));
    largeInputs.sort(Comparator.comparingDouble(this::getByteCount).reversed());
    List<Expression> keys = List.copyOf(closureKeys);
    boolean isFirst = true;
    for (JoinedInput input : largeInputs) {
      List<Expression> common = new ArrayList<>();
      for (EquiCondition key : input.match().keys()) {
        // With the literal of (visitor, 0), one shuffle by (visitor, salt) serves the join too.
        boolean isUsable =
            key.left() instanceof ColumnReference
                ? keys.isEmpty()
                : isFirst && key.left() instanceof Literal;
        if (!key.nullSafe() && (isUsable || keys.contains(key.left()))) {
          common.add(key.left());
        }
      }
      if (!Expressions.getColumns(common).isEmpty()) {
        keys = Lists.removeDuplicates(common);
        isFirst = false;
      }
    }
    return keys;
  }

  /**
   * Returns null if the input lacks one of {@code partitionKeys}, and is too large to broadcast.
   */
  @Nullable Match distributeInput(JoinedInput input, List<Expression> partitionKeys) {
    List<EquiCondition> keys = Lists.filter(input.match().keys(), key -> !key.nullSafe());
    Map<Expression, Expression> otherKeys =
        Lists.zipToMap(Lists.map(keys, EquiCondition::left), Lists.map(keys, EquiCondition::right));
    boolean isPartitionable =
        !partitionKeys.isEmpty() && otherKeys.keySet().containsAll(partitionKeys);
    if (getByteCount(input)
        <= (isPartitionable
            ? Math.min(CACHED_BYTE_COUNT, broadcastThreshold)
            : broadcastThreshold)) {
      return input.match();
    }
    return isPartitionable
        ? input.match().withOtherKeys(Lists.map(partitionKeys, otherKeys::get))
        : null;
  }

  private double getByteCount(JoinedInput input) {
    return estimator.estimateSize(input.getOther()).getByteCount();
  }
}
