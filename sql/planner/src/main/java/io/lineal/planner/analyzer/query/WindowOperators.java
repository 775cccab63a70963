package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.Determinism;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Window;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.logical.WindowFunction;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** Divides the window functions of a query block among operators. */
final class WindowOperators {
  /** A window function whose operands are columns. */
  record BoundCall(
      List<ColumnReference> partitionKeys, List<Ordering> orderings, WindowFunction function) {
    /**
     * Orders peers by {@code inputOrder}, if the function observes their order but not that they
     * are peers.
     */
    BoundCall breakTies(List<Ordering> inputOrder) {
      boolean observesOrder =
          function.dependsOnTieOrder() || function.determinism() != Determinism.DETERMINISTIC;
      List<ColumnReference> keys = Ordering.getColumns(orderings);
      return observesOrder && !function.dependsOnPeers()
          ? new BoundCall(
              partitionKeys,
              Lists.concat(
                  orderings, Lists.filter(inputOrder, key -> !keys.contains(key.column()))),
              function)
          : this;
    }
  }

  private WindowOperators() {}

  /**
   * Adds one operator per partitioning and order; equal partitionings are adjacent, to share a
   * shuffle.
   */
  static LogicalNode addWindows(LogicalNode input, List<BoundCall> calls) {
    LogicalNode plan = input;
    List<Set<ColumnReference>> partitionings =
        Lists.removeDuplicates(Lists.map(calls, call -> Set.copyOf(call.partitionKeys())));
    partitionings.sort(
        Comparator.comparingInt(keys -> keys.isEmpty() ? Integer.MAX_VALUE : keys.size()));
    for (Set<ColumnReference> keys : partitionings) {
      List<BoundCall> group =
          Lists.filter(calls, call -> keys.equals(Set.copyOf(call.partitionKeys())));
      for (List<Ordering> orderings :
          Lists.removeDuplicates(Lists.map(group, BoundCall::orderings))) {
        List<WindowFunction> functions =
            Lists.map(
                Lists.filter(group, call -> call.orderings().equals(orderings)),
                BoundCall::function);
        plan =
            new Window(
                plan,
                Lists.removeDuplicates(group.getFirst().partitionKeys()),
                orderings,
                functions);
      }
    }
    return plan;
  }
}
