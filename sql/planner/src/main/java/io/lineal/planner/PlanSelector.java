package io.lineal.planner;

import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Settings;
import io.lineal.core.settings.PlannerSettings;
import io.lineal.core.settings.PlannerSettings.LateMaterialization;
import io.lineal.planner.deferral.PlacementSearch;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.logical.SharedPlan;
import io.lineal.planner.optimizer.SharedPlanReduction;
import io.lineal.planner.parser.SourceText;
import io.lineal.planner.stage.PlanningContext;
import io.lineal.planner.stage.StagePlanner;
import io.lineal.planner.stage.StagePlanner.PlannedStages;
import java.util.List;
import java.util.Map;

/** Places the lookups of optimized outputs by the cost of their stages, and plans those stages. */
final class PlanSelector {
  record SelectedPlan(PlannedStages planned, List<String> deferralNotes) {}

  private final List<QueryOutput> outputs;
  private final SourceText source;
  private final ColumnRegistry registry;
  private final ExpressionFactory factory;
  private final Settings settings;
  private final PlanningContext context;

  /** Stage planning rewrites the shared plans in place. */
  private final Map<SharedPlan, LogicalNode> originals;

  PlanSelector(
      List<QueryOutput> outputs,
      SourceText source,
      ColumnRegistry registry,
      ExpressionFactory factory,
      Settings settings,
      PlanningContext context) {
    this.outputs = outputs;
    this.source = source;
    this.registry = registry;
    this.factory = factory;
    this.settings = settings;
    this.context = context;
    List<SharedPlan> sharedPlans = Plans.listSharedPlans(Lists.map(outputs, QueryOutput::plan));
    originals = Lists.zipToMap(sharedPlans, Lists.map(sharedPlans, SharedPlan::getPlan));
  }

  SelectedPlan selectPlan(int firstBoundedGroup) {
    originals.forEach(SharedPlan::setPlan);
    PlacementSearch.DeferredOutputs deferred =
        new PlacementSearch(
                registry,
                factory,
                settings,
                StagePlanner.estimateStageCost(context),
                firstBoundedGroup > 0,
                candidate -> planStages(candidate, firstBoundedGroup).cost())
            .rewriteOutputs(outputs);
    try {
      return new SelectedPlan(planStages(deferred.outputs(), firstBoundedGroup), deferred.notes());
    } catch (LinealException e) {
      if (settings.getValue(PlannerSettings.LATE_MATERIALIZATION) != LateMaterialization.AUTO) {
        throw e;
      }
      PlacementSearch.logSkippedPlan(e);
      return new SelectedPlan(planStages(outputs, firstBoundedGroup), List.of());
    }
  }

  private PlannedStages planStages(List<QueryOutput> variant, int firstBoundedGroup) {
    return new StagePlanner(source, registry, factory, settings, context, 1, firstBoundedGroup)
        .planStages(
            new SharedPlanReduction(registry, factory, settings, context.hasRemoteWorkers())
                .rewriteOutputs(variant));
  }
}
