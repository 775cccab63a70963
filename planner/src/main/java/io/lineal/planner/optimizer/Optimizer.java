package io.lineal.planner.optimizer;

import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.core.plan.Settings;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.BroadcastHint;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.logical.SharedPlan;
import io.lineal.planner.logical.Subtotals;
import io.lineal.planner.statistics.Estimate;
import io.lineal.planner.statistics.Estimator;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Rewrites logical plans. No rule copies, merges, folds or moves a volatile call (F37 to F40). */
public final class Optimizer {
  private static final int MIN_DUPLICATION = 32;

  private final ColumnRegistry registry;
  private final ExpressionFactory factory;
  private final long broadcastThreshold;
  private final SharedPlanSplitter splitter;

  public Optimizer(ColumnRegistry registry, ExpressionFactory factory, Settings settings) {
    this.registry = registry;
    this.factory = factory;
    splitter = new SharedPlanSplitter(registry);
    broadcastThreshold = settings.getValue(Settings.BROADCAST_THRESHOLD);
  }

  public List<QueryOutput> optimizeOutputs(List<QueryOutput> outputs) {
    List<QueryOutput> result = SharedPlanInliner.inlinePlans(outputs, registry);
    result = Lists.map(result, output -> output.withPlan(simplifyPlan(output.plan(), true)));
    for (SharedPlan shared : listSharedPlans(result)) {
      result = simplifySharedPlan(shared, result);
    }
    result = ColumnPruner.pruneOutputs(result);

    Estimator estimator = new Estimator();
    AggregateSharing sharing = new AggregateSharing(registry, estimator);
    // Scalar aggregations are shared before their different filters lead to different join orders,
    // and grouped ones after semi-join reduction, which sharing would prevent.
    result =
        rewritePlans(result, plan -> sharing.shareAggregates(plan, node -> node.keys().isEmpty()));
    result = ColumnPruner.pruneOutputs(result);
    result = rewritePlans(result, plan -> optimizeJoins(plan, estimator));
    result =
        rewritePlans(result, plan -> sharing.shareAggregates(plan, node -> !node.keys().isEmpty()));
    return ColumnPruner.pruneOutputs(result);
  }

  /**
   * Applies the filters of the readers, which must be simplified, to {@code shared} or its copies.
   */
  private List<QueryOutput> simplifySharedPlan(SharedPlan shared, List<QueryOutput> outputs) {
    SharedPlanSplitter.Split split = splitter.splitPlan(shared, outputs);
    Map<SharedRead, SharedRead> replacements = split.replacements();
    UnaryOperator<LogicalNode> replaceRead =
        node -> node instanceof SharedRead read ? replacements.getOrDefault(read, read) : node;
    List<QueryOutput> result =
        replacements.isEmpty()
            ? outputs
            : rewritePlans(outputs, plan -> Plans.rewriteBottomUp(plan, replaceRead));
    for (SharedPlan copy :
        Lists.removeDuplicates(
            Lists.append(Lists.map(replacements.values(), SharedRead::source), shared))) {
      Expression filter = SharedFilters.deriveFilter(copy, Lists.map(result, QueryOutput::plan));
      copy.setPlan(
          simplifyPlan(Plans.addFilter(copy.getPlan(), Expressions.splitConjuncts(filter)), false));
    }
    for (SharedPlan part : split.commonParts()) {
      result = simplifySharedPlan(part, result);
    }
    return result;
  }

  /** Applies {@code rule} to each shared plan, producers first, and then to each output. */
  private static List<QueryOutput> rewritePlans(
      List<QueryOutput> outputs, UnaryOperator<LogicalNode> rule) {
    listSharedPlans(outputs)
        .reversed()
        .forEach(shared -> shared.setPlan(rule.apply(shared.getPlan())));
    return Lists.map(outputs, output -> output.withPlan(rule.apply(output.plan())));
  }

  private static List<SharedPlan> listSharedPlans(List<QueryOutput> outputs) {
    return Plans.listSharedPlans(Lists.map(outputs, QueryOutput::plan));
  }

  private LogicalNode simplifyPlan(LogicalNode plan, boolean ordered) {
    LogicalNode keyed = Plans.rewriteBottomUp(plan, new UserFunctionKeys(registry)::rewritePlan);
    LogicalNode filtered = new FilterPushdown(factory).pushFilters(keyed, List.of());
    LogicalNode limited = new SortRules(registry).rewritePlan(filtered, ordered);
    LogicalNode regrouped =
        Plans.rewriteBottomUp(limited, new DistinctAggregates(registry, factory)::rewritePlan);
    return Plans.rewriteBottomUp(
        regrouped,
        new GroupingSetAggregates(new Subtotals(registry, factory), new Estimator())::rewritePlan);
  }

  private LogicalNode optimizeJoins(LogicalNode plan, Estimator estimator) {
    LogicalNode deduplicated =
        Plans.rewriteBottomUp(plan, node -> deduplicateSubquery(node, estimator));
    LogicalNode partitionable =
        Plans.rewriteBottomUp(
            deduplicated,
            new LargeMembershipTests(registry, factory, estimator, broadcastThreshold)
                ::rewritePlan);
    LogicalNode ordered =
        new JoinReordering(estimator, broadcastThreshold).reorderJoins(partitionable);
    LogicalNode merged = Plans.rewriteBottomUp(ordered, new ProjectMerging(factory)::rewritePlan);
    return Plans.rewriteBottomUp(
        merged,
        new SemiJoinReduction(
                registry,
                estimator,
                new BloomFilters(registry, factory, broadcastThreshold),
                broadcastThreshold)
            ::rewritePlan);
  }

  /** Duplicates do not affect EXISTS or IN, and a few distinct rows can be broadcast. */
  private LogicalNode deduplicateSubquery(LogicalNode node, Estimator estimator) {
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
