package io.lineal.planner.statistics;

import io.lineal.core.plan.FallbackPlan;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.TopN;
import java.util.IdentityHashMap;
import java.util.Map;

/**
 * Bounds the size of a relation by the sizes of its tables. A filter may keep every row, and a join
 * may match every pair.
 */
public final class SizeBounds {
  private final Estimator estimator;
  private final Map<LogicalNode, Double> rowCounts = new IdentityHashMap<>();

  public SizeBounds(Estimator estimator) {
    this.estimator = estimator;
  }

  /** Returns whether {@code plan} cannot be far larger than {@code broadcastThreshold}. */
  public boolean isBounded(LogicalNode plan, long broadcastThreshold) {
    return getMaxRowCount(plan) * estimator.estimateSize(plan).getRowWidth(plan.getColumns())
        <= (double) FallbackPlan.THRESHOLD_MARGIN * broadcastThreshold;
  }

  private double getMaxRowCount(LogicalNode plan) {
    Double rowCount = rowCounts.get(plan);
    if (rowCount == null) {
      rowCount = Math.max(1, computeMaxRowCount(plan));
      rowCounts.put(plan, rowCount);
    }
    return rowCount;
  }

  private double computeMaxRowCount(LogicalNode plan) {
    return switch (plan) {
      case LogicalNode.Scan _, LogicalNode.Values _, LogicalNode.Range _ ->
          estimator.estimateSize(plan).rowCount();
      case LogicalNode.SharedRead read -> getMaxRowCount(read.source().getPlan());
      case LogicalNode.Explode _, LogicalNode.PythonMap _ -> Double.POSITIVE_INFINITY;
      case LogicalNode.Expand expand -> sumInputRows(plan) * expand.projections().size();
      case LogicalNode.Limit limit -> Math.min(sumInputRows(plan), (double) limit.limit());
      case TopN top when top.partitionKeys().isEmpty() ->
          Math.min(sumInputRows(plan), (double) top.limit());
      case Aggregate aggregate when aggregate.keys().isEmpty() -> 1;
      case Join join ->
          switch (join.kind()) {
            case SEMI, ANTI, SINGLE, MARK -> getMaxRowCount(join.left());
            case INNER, LEFT, FULL ->
                Math.max(
                    getMaxRowCount(join.left()) * getMaxRowCount(join.right()), sumInputRows(plan));
          };
      default -> sumInputRows(plan);
    };
  }

  private double sumInputRows(LogicalNode plan) {
    return plan.getInputs().stream().mapToDouble(this::getMaxRowCount).sum();
  }
}
