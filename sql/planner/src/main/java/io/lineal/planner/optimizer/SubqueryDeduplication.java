package io.lineal.planner.optimizer;

import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.BroadcastHint;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.statistics.Estimate;
import io.lineal.planner.statistics.Estimator;
import java.util.List;

/** Duplicates do not affect EXISTS or IN, and a few distinct rows can be broadcast. */
record SubqueryDeduplication(Estimator estimator, long broadcastThreshold) {
  private static final int MIN_DUPLICATION = 32;

  LogicalNode rewritePlan(LogicalNode node) {
    if (!(node instanceof Join join)
        || join.kind().emitsRightColumns()
        || Plans.hasVolatileCall(join)
        || !join.conditions().stream().allMatch(Predicates::agreesOnEqualValues)
        || join.right() instanceof BroadcastHint) {
      return node;
    }
    List<ColumnReference> columns = join.right().getColumns();
    Estimate size = estimator.estimateSize(join.right());
    boolean pays =
        !columns.isEmpty()
            && size.getByteCount() > broadcastThreshold
            && size.rowCount() > size.countGroups(columns) * MIN_DUPLICATION;
    return pays
        ? join.with(join.left(), Plans.createDistinct(join.right(), columns), join.conditions())
        : join;
  }
}
