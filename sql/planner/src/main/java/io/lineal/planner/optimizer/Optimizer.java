package io.lineal.planner.optimizer;

import io.lineal.core.plan.Settings;
import io.lineal.core.plan.SizeCheck;
import io.lineal.core.settings.PlannerSettings;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.logical.Subtotals;
import io.lineal.planner.statistics.Estimator;
import java.util.List;

/** Lists the rewrites in their order. No rule copies, merges, folds or moves a volatile call. */
public final class Optimizer {
  private final ColumnRegistry registry;
  private final ExpressionFactory factory;
  private final long broadcastThreshold;

  public Optimizer(ColumnRegistry registry, ExpressionFactory factory, Settings settings) {
    this.registry = registry;
    this.factory = factory;
    broadcastThreshold = settings.getValue(PlannerSettings.BROADCAST_THRESHOLD);
  }

  public List<QueryOutput> optimizeOutputs(List<QueryOutput> outputs) {
    List<QueryOutput> result = outputs;
    for (OptimizerRule rule : listRules(new Estimator())) {
      result = rule.rewriteOutputs(result);
    }
    return result;
  }

  /** Rewrites the membership tests of optimized outputs whose subquery may be large after all. */
  public List<QueryOutput> partitionMembershipTests(List<QueryOutput> outputs) {
    Estimator upperBounds = Estimator.createForUpperBounds();
    return PlanRule.applyBottomUp(
            new LargeMembershipTests(
                    registry,
                    factory,
                    plan ->
                        SizeCheck.isAlwaysKept(
                            upperBounds.estimateSize(plan).getByteCount(), broadcastThreshold))
                ::rewritePlan)
        .rewriteOutputs(outputs);
  }

  private List<OptimizerRule> listRules(Estimator estimator) {
    AggregateSharing sharing = new AggregateSharing(registry, estimator);
    // Scalar aggregations are shared before their different filters lead to different join orders,
    // and grouped ones after semi-join reduction, which sharing would prevent.
    PlanRule shareScalars = plan -> sharing.shareAggregates(plan, node -> node.keys().isEmpty());
    PlanRule shareGroups = plan -> sharing.shareAggregates(plan, node -> !node.keys().isEmpty());
    return List.of(
        new ClauseValues(registry)::rewriteOutputs,
        outputs -> SharedPlanInliner.inlinePlans(outputs, registry),
        CommonColumns::annotateScans,
        new ReaderFirstSimplification(
            new SharedPlanSplitter(registry),
            createSimplification(/* ordered= */ true),
            createSimplification(/* ordered= */ false)),
        ColumnPruner::pruneOutputs,
        shareScalars,
        ColumnPruner::pruneOutputs,
        createJoinOptimization(estimator),
        shareGroups,
        ColumnPruner::pruneOutputs,
        PlanRule.applyBottomUp(NearestMatches::rewritePlan));
  }

  /** {@code ordered} says whether the plan's consumer observes the order of its rows. */
  private PlanRule createSimplification(boolean ordered) {
    Subtotals subtotals = new Subtotals(registry, factory);
    return PlanRule.chainRules(
        PlanRule.applyBottomUp(new UserFunctionKeys(registry)::rewritePlan),
        plan -> new FilterPushdown(factory).pushFilters(plan, List.of()),
        plan -> new SortRules(registry).rewritePlan(plan, ordered),
        PlanRule.applyBottomUp(new DistinctAggregates(registry, factory)::rewritePlan),
        // An estimator caches sizes, which change as filters reach the shared plans.
        plan ->
            Plans.rewriteBottomUp(
                plan, new GroupingSetAggregates(subtotals, new Estimator())::rewritePlan));
  }

  private PlanRule createJoinOptimization(Estimator estimator) {
    BloomFilters bloomFilters = new BloomFilters(registry, factory, broadcastThreshold);
    return PlanRule.chainRules(
        PlanRule.applyBottomUp(
            new SubqueryDeduplication(estimator, broadcastThreshold)::rewritePlan),
        PlanRule.applyBottomUp(
            new LargeMembershipTests(
                    registry,
                    factory,
                    plan -> estimator.estimateSize(plan).getByteCount() <= broadcastThreshold)
                ::rewritePlan),
        new JoinReordering(estimator, broadcastThreshold)::reorderJoins,
        PlanRule.applyBottomUp(new ProjectMerging(factory)::rewritePlan),
        PlanRule.applyBottomUp(
            new SemiJoinReduction(registry, estimator, bloomFilters, broadcastThreshold)
                ::rewritePlan));
  }
}
