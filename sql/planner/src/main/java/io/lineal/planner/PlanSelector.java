package io.lineal.planner;

import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Settings;
import io.lineal.core.settings.PlannerSettings;
import io.lineal.core.task.Cancellation;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.logical.SharedPlan;
import io.lineal.planner.optimizer.LateMaterialization;
import io.lineal.planner.optimizer.SharedPlanReduction;
import io.lineal.planner.parser.SourceText;
import io.lineal.planner.stage.StagePlanner;
import io.lineal.planner.stage.StagePlanner.PlannedStages;
import io.lineal.planner.statistics.Estimator;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Plans the variants of optimized outputs, and selects the cheapest one. */
final class PlanSelector {
  private static final System.Logger LOG = System.getLogger(PlanSelector.class.getName());

  /**
   * Rows too narrow for any other lookup are shuffled far more cheaply than their size suggests. On
   * such rows exceptions had 0.63 of the estimated cost, and took 1.16 times the CPU time.
   */
  private static final double NARROW_ROW_MARGIN = 2;

  /** From this many looked-up bytes per row, the estimated cost needs no margin. */
  private static final double WIDE_ROW_BYTE_COUNT = 160;

  private final List<QueryOutput> outputs;
  private final SourceText source;
  private final ColumnRegistry registry;
  private final ExpressionFactory factory;
  private final Settings settings;
  private final PlanningContext context;

  /** Each variant rewrites the shared plans in place. */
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

  /** Plans the stages with each permitted degree of late materialization; returns the cheapest. */
  PlannedStages selectPlan(int firstBoundedGroup) {
    originals.forEach(SharedPlan::setPlan);
    PlannedStages early = planStages(outputs, firstBoundedGroup);
    PlannedStages cheapest = early;
    PlannerSettings.LateMaterialization mode =
        settings.getValue(PlannerSettings.LATE_MATERIALIZATION);
    Supplier<@Nullable List<QueryOutput>> outputLookup =
        () -> new LateMaterialization(registry, factory).rewriteOutputs(outputs, false);
    Supplier<@Nullable List<QueryOutput>> keyLookups =
        () -> new LateMaterialization(registry, factory).rewriteOutputs(outputs, true);
    Supplier<@Nullable List<QueryOutput>> exceptions =
        () ->
            new LateMaterialization(registry, factory)
                .rewriteWithExceptions(
                    outputs, settings.getValue(PlannerSettings.BROADCAST_THRESHOLD));
    List<Supplier<@Nullable List<QueryOutput>>> rewrites =
        switch (mode) {
          case NEVER -> List.of();
          case OUTPUT -> List.of(outputLookup);
          case ALWAYS -> List.of(keyLookups);
          case EXCEPTIONS -> List.of(outputLookup, exceptions);
          case AUTO -> List.of(outputLookup, keyLookups, exceptions);
        };
    for (Supplier<@Nullable List<QueryOutput>> rewrite : rewrites) {
      originals.forEach(SharedPlan::setPlan);
      PlannedStages late;
      double rowWidth;
      try {
        List<QueryOutput> lateOutputs = rewrite.get();
        if (lateOutputs == null) {
          break;
        }
        rowWidth = estimateLookupWidth(lateOutputs);
        late = planStages(lateOutputs, firstBoundedGroup);
      } catch (RuntimeException | StackOverflowError e) {
        if (mode != PlannerSettings.LateMaterialization.AUTO) {
          throw e;
        }
        logSkippedVariant("a plan with late materialization", e);
        continue;
      }
      boolean needsMargin = rewrite.equals(exceptions) && cheapest.cost() == early.cost();
      double cost =
          late.cost()
              * (needsMargin
                  ? Math.clamp(WIDE_ROW_BYTE_COUNT / rowWidth, 1, NARROW_ROW_MARGIN)
                  : 1);
      if (mode != PlannerSettings.LateMaterialization.AUTO || cost < cheapest.cost()) {
        cheapest = late;
      }
    }
    return cheapest;
  }

  private static double estimateLookupWidth(List<QueryOutput> variant) {
    Estimator estimator = new Estimator();
    return Plans.listAllNodes(Lists.map(variant, QueryOutput::plan)).stream()
        .filter(LogicalNode.RowLookup.class::isInstance)
        .mapToDouble(node -> estimator.estimateSize(node).getRowWidth(node.getDefinedColumns()))
        .max()
        .orElse(1);
  }

  private PlannedStages planStages(List<QueryOutput> variant, int firstBoundedGroup) {
    return new StagePlanner(source, registry, factory, settings, context, 1, firstBoundedGroup)
        .planStages(
            new SharedPlanReduction(registry, factory, settings, context.hasRemoteWorkers())
                .rewriteOutputs(variant));
  }

  /**
   * A variant has more stages and operators than the first plan, so it alone can exceed a limit.
   */
  private static void logSkippedVariant(String name, Throwable failure) {
    Cancellation.checkCancelled();
    LOG.log(
        failure instanceof LinealException ? Level.DEBUG : Level.WARNING,
        "Skipping " + name,
        failure);
  }
}
