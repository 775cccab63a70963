package io.lineal.planner.draw;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Sort;
import io.lineal.planner.logical.LogicalNode.Window;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.logical.WindowFunction;
import java.util.List;

/** Rewrites a sort, window or unordered limit so that its ties are broken, or fail the job. */
final class TieBreaker {
  private TieBreaker() {}

  static List<ColumnReference> getSortColumns(LogicalNode ordering) {
    return switch (ordering) {
      case Sort sort -> Ordering.getColumns(sort.orderings());
      case Window window -> Ordering.getColumns(window.orderings());
      default -> List.of();
    };
  }

  static List<ColumnReference> getPartitionKeys(LogicalNode ordering) {
    return ordering instanceof Window window ? window.partitionKeys() : List.of();
  }

  static LogicalNode appendSortKeys(LogicalNode ordering, List<ColumnReference> columns) {
    LogicalNode input = ordering.getInputs().getFirst();
    List<Ordering> keys = createSortKeys(columns, getSortColumns(ordering));
    if (keys.isEmpty()) {
      return ordering;
    }
    return switch (ordering) {
      case Sort sort -> new Sort(input, Lists.concat(sort.orderings(), keys), true);
      case Window window -> {
        // Further keys would change the peers of a rank, so it gets its own operator.
        List<WindowFunction> peerCalls =
            Lists.filter(window.functions(), WindowFunction::dependsOnPeers);
        yield new Window(
            peerCalls.isEmpty()
                ? input
                : new Window(input, window.partitionKeys(), window.orderings(), peerCalls),
            window.partitionKeys(),
            Lists.concat(window.orderings(), keys),
            Lists.filter(window.functions(), call -> !call.dependsOnPeers()));
      }
      default -> ordering.withInputs(List.of(new Sort(input, keys, true)));
    };
  }

  /** Fails the job if rows tie also in {@code commonKeys}, but differ in {@code selected}. */
  static LogicalNode addTieCheck(
      LogicalNode ordering,
      List<ColumnReference> commonKeys,
      List<ColumnReference> selected,
      ColumnRegistry registry) {
    List<ColumnReference> keys =
        Lists.removeDuplicates(
            Lists.concat(
                Lists.concat(getPartitionKeys(ordering), getSortColumns(ordering)), commonKeys));
    List<Ordering> otherKeys = createSortKeys(selected, keys);
    if (otherKeys.isEmpty()) {
      return ordering;
    }
    WindowFunction rank = WindowFunction.createRank(registry);
    Window ranked = new Window(ordering.getInputs().getFirst(), keys, otherKeys, List.of(rank));
    Expression check = Expressions.createPredicate("first_rank", rank.column());
    return ordering.withInputs(List.of(new Filter(ranked, List.of(check))));
  }

  private static List<Ordering> createSortKeys(
      List<ColumnReference> columns, List<ColumnReference> excluded) {
    return columns.stream()
        .distinct()
        .filter(column -> !excluded.contains(column))
        .map(Ordering::createAscending)
        .toList();
  }
}
