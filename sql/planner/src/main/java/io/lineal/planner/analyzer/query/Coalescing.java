package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Repartition;
import io.lineal.planner.logical.RowOrder;
import io.lineal.planner.parser.SqlErrors;
import java.util.List;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Spark's {@code coalesce} concatenates whole partitions, so the shuffle must not divide one. */
public final class Coalescing {
  private Coalescing() {}

  /** Gives at most {@code count} partitions. Sorted rows keep their order in a single one. */
  public static LogicalNode mergePartitions(
      LogicalNode input, int count, SqlNode node, QueryContext context) {
    Repartition earlier = findRepartition(input);
    if (earlier != null && earlier.partitionCount() > 0 && earlier.partitionCount() <= count) {
      return input;
    }
    List<ColumnReference> keys = earlier == null || count == 1 ? List.of() : earlier.keys();
    return SourceOrder.keepOrder(
        new Repartition(
            input,
            keys,
            RowOrder.findOrder(input).isGlobal() ? 1 : count,
            SqlErrors.getPosition(node)),
        context);
  }

  /**
   * Returns the operator that has formed the partitions of {@code plan}, if it still has the keys.
   */
  static @Nullable Repartition findRepartition(LogicalNode plan) {
    LogicalNode node = plan;
    while ((RowOrder.keepsOrder(node) && !(node instanceof LogicalNode.Limit))
        || (node instanceof LogicalNode.Sort sort && !sort.global())) {
      node = node.getInputs().getFirst();
    }
    return node instanceof Repartition repartition
            && plan.getColumns().containsAll(repartition.keys())
        ? repartition
        : null;
  }
}
