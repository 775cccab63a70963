package io.lineal.planner.stage;

import io.lineal.core.plan.FallbackPlan;
import io.lineal.core.plan.FallbackPlan.EstimatedBroadcast;
import io.lineal.core.plan.PlanNode;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.statistics.Estimate;
import io.lineal.planner.statistics.Estimator;
import java.util.ArrayList;
import java.util.List;

/** Decides which join inputs are small enough to broadcast, and lists those that may not be. */
final class BroadcastPolicy {
  private final long threshold;
  private final Estimator estimator;
  private final Estimator upperBounds;
  private final StageCollector graph;
  private final int firstBoundedGroup;
  private final List<EstimatedBroadcast> estimatedBroadcasts = new ArrayList<>();

  /** From commit group {@code firstBoundedGroup} on, an estimate alone permits no broadcast. */
  BroadcastPolicy(
      long threshold,
      Estimator estimator,
      Estimator upperBounds,
      StageCollector graph,
      int firstBoundedGroup) {
    this.threshold = threshold;
    this.estimator = estimator;
    this.upperBounds = upperBounds;
    this.graph = graph;
    this.firstBoundedGroup = firstBoundedGroup;
  }

  boolean isSmall(double maxByteCount) {
    return maxByteCount <= threshold;
  }

  boolean isSmall(LogicalNode plan) {
    return estimator.estimateSize(plan).getByteCount() <= threshold && trustsEstimate(plan);
  }

  /** Broadcasts {@code rows}, the planned form of {@code plan}, as the build side of a join. */
  Fragment broadcastBuild(Fragment rows, LogicalNode plan) {
    Estimate size = estimator.estimateSize(plan);
    Fragment broadcast = graph.broadcastRows(rows, size);
    if (isSmall(plan) && !isBounded(plan)) {
      int stageId = ((PlanNode.BroadcastRead) broadcast.root()).stageId();
      double rowWidth = size.getRowWidth(broadcast.columns());
      estimatedBroadcasts.add(
          new EstimatedBroadcast(
              stageId,
              graph.getCommitGroup(),
              rowWidth,
              Math.min(1, rowWidth / graph.getRowWidth(stageId))));
    }
    return broadcast;
  }

  List<EstimatedBroadcast> getEstimatedBroadcasts() {
    return List.copyOf(estimatedBroadcasts);
  }

  /** Returns whether a fallback plan or a bound limits the cost of underestimating {@code plan}. */
  boolean trustsEstimate(LogicalNode plan) {
    return graph.getCommitGroup() < firstBoundedGroup || isBounded(plan);
  }

  private boolean isBounded(LogicalNode plan) {
    return FallbackPlan.isAlwaysKept(upperBounds.estimateSize(plan).getByteCount(), threshold);
  }
}
