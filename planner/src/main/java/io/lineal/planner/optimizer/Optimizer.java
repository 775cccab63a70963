package io.lineal.planner.optimizer;

import io.lineal.core.plan.Settings;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.logical.SharedPlan;
import io.lineal.planner.statistics.Estimator;
import java.util.List;

/** Rewrites logical plans. No rule copies, merges, folds or moves a volatile call (F37 to F40). */
public final class Optimizer {
  private final ColumnRegistry registry;
  private final ExpressionFactory factory;
  private final long broadcastThreshold;

  public Optimizer(ColumnRegistry registry, ExpressionFactory factory, Settings settings) {
    this.registry = registry;
    this.factory = factory;
    broadcastThreshold = settings.getValue(Settings.BROADCAST_THRESHOLD);
  }

  public List<QueryOutput> optimizeOutputs(List<QueryOutput> outputs) {
    List<QueryOutput> result = SharedPlanInliner.inlinePlans(outputs, registry);
    result = Lists.map(result, output -> output.withPlan(simplifyPlan(output.plan(), true)));
    listSharedPlans(result)
        .forEach(shared -> shared.setPlan(simplifyPlan(shared.getPlan(), false)));
    result = ColumnPruner.pruneOutputs(result);

    Estimator estimator = new Estimator();
    listSharedPlans(result)
        .reversed()
        .forEach(shared -> shared.setPlan(optimizeJoins(shared.getPlan(), estimator)));
    result = Lists.map(result, output -> output.withPlan(optimizeJoins(output.plan(), estimator)));
    return ColumnPruner.pruneOutputs(result);
  }

  private static List<SharedPlan> listSharedPlans(List<QueryOutput> outputs) {
    return Plans.listSharedPlans(Lists.map(outputs, QueryOutput::plan));
  }

  private LogicalNode simplifyPlan(LogicalNode plan, boolean ordered) {
    LogicalNode filtered = new FilterPushdown(factory).pushFilters(plan, List.of());
    LogicalNode limited = new SortRules(registry).rewrite(filtered, ordered);
    return Plans.rewriteBottomUp(limited, new DistinctAggregates(registry, factory)::rewrite);
  }

  private LogicalNode optimizeJoins(LogicalNode plan, Estimator estimator) {
    LogicalNode partitionable =
        Plans.rewriteBottomUp(
            plan,
            new LargeMembershipTests(registry, factory, estimator, broadcastThreshold)::rewrite);
    LogicalNode ordered =
        new JoinReordering(estimator, broadcastThreshold).reorderJoins(partitionable);
    LogicalNode merged = Plans.rewriteBottomUp(ordered, new ProjectMerging(factory)::rewrite);
    return Plans.rewriteBottomUp(
        merged, new SemiJoinReduction(registry, estimator, broadcastThreshold)::rewrite);
  }
}
