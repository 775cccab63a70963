package io.lineal.planner;

import io.lineal.core.error.LinealException;
import io.lineal.core.plan.FallbackPlan;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.task.Cancellation;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.logical.SharedPlan;
import io.lineal.planner.optimizer.Optimizer;
import io.lineal.planner.optimizer.SharedPlanReduction;
import io.lineal.planner.parser.SourceText;
import io.lineal.planner.stage.StagePlanner;
import io.lineal.planner.stage.StagePlanner.PlannedStages;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Adds a plan that broadcasts only bounded inputs to the selected plan. */
final class FallbackPlanner {
  private static final System.Logger LOG = System.getLogger(FallbackPlanner.class.getName());

  record Selection(List<StagePlan> stages, @Nullable FallbackPlan fallback) {}

  private final PlanSelector selector;
  private final IntFunction<List<StagePlan>> boundedPlanner;

  FallbackPlanner(
      List<QueryOutput> outputs,
      SourceText source,
      ColumnRegistry registry,
      ExpressionFactory factory,
      Settings settings,
      PlanningContext context) {
    selector = new PlanSelector(outputs, source, registry, factory, settings, context);
    List<SharedPlan> sharedPlans = Plans.listSharedPlans(Lists.map(outputs, QueryOutput::plan));
    Map<SharedPlan, LogicalNode> originals =
        Lists.zipToMap(sharedPlans, Lists.map(sharedPlans, SharedPlan::getPlan));
    boundedPlanner =
        firstStageId -> {
          originals.forEach(SharedPlan::setPlan);
          List<QueryOutput> partitioned =
              new Optimizer(registry, factory, settings).partitionMembershipTests(outputs);
          return new StagePlanner(source, registry, factory, settings, context, firstStageId, 0)
              .planStages(
                  new SharedPlanReduction(registry, factory, settings, context.hasRemoteWorkers())
                      .rewriteOutputs(partitioned))
              .stages();
        };
  }

  Selection selectPlan() {
    Selection selection = addFallback(selector.selectPlan(Integer.MAX_VALUE));
    FallbackPlan fallback = selection.fallback();
    if (fallback == null
        || !(sharesAcrossCommits(selection.stages()) || sharesAcrossCommits(fallback.stages()))) {
      return selection;
    }
    // A shared stage cannot run again after its first commit, which may have other random values.
    int firstGroup = selection.stages().getFirst().commitGroup();
    return fallback.broadcasts().stream().allMatch(input -> input.commitGroup() == firstGroup)
        ? selection
        : addFallback(selector.selectPlan(firstGroup + 1));
  }

  private static boolean sharesAcrossCommits(List<StagePlan> stages) {
    int firstId = stages.getFirst().id();
    return stages.stream()
        .anyMatch(
            stage ->
                stage.inputs().stream()
                    .map(input -> stages.get(input.stageId() - firstId))
                    .anyMatch(producer -> producer.commitGroup() != stage.commitGroup()));
  }

  private Selection addFallback(PlannedStages first) {
    if (first.broadcasts().isEmpty()) {
      return new Selection(first.stages(), null);
    }
    try {
      List<StagePlan> stages = boundedPlanner.apply(first.stages().size() + 1);
      return new Selection(first.stages(), new FallbackPlan(stages, first.broadcasts()));
    } catch (RuntimeException | StackOverflowError e) {
      Cancellation.checkCancelled();
      LOG.log(
          e instanceof LinealException ? Level.DEBUG : Level.WARNING,
          "Skipping the fallback plan",
          e);
      return new Selection(first.stages(), null);
    }
  }
}
