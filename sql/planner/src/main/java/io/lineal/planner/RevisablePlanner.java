package io.lineal.planner;

import io.lineal.core.plan.RevisionRequest;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.SizeCheck;
import io.lineal.core.plan.StageInput;
import io.lineal.core.plan.StagePlan;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.optimizer.Optimizer;
import io.lineal.planner.parser.SourceText;
import io.lineal.planner.stage.PlanningContext;
import io.lineal.planner.stage.StagePlanner.PlannedStages;
import java.util.List;

/** Selects a plan that broadcasts by an estimate only where a revision can still correct it. */
record RevisablePlanner(
    SourceText source,
    ColumnRegistry registry,
    ExpressionFactory factory,
    Settings settings,
    PlanningContext context) {
  PlanSelector.SelectedPlan planStages(List<QueryOutput> outputs) {
    RevisionRequest revision = context.revision();
    if (revision != null && revision.isLast()) {
      return new PlanSelector(
              new Optimizer(registry, factory, settings).partitionMembershipTests(outputs),
              source,
              registry,
              factory,
              settings,
              context)
          .selectPlan(0);
    }
    PlanSelector selector = new PlanSelector(outputs, source, registry, factory, settings, context);
    PlanSelector.SelectedPlan selected = selector.selectPlan(Integer.MAX_VALUE);
    PlannedStages planned = selected.planned();
    // A shared stage cannot run again after its first commit, which may have other random values.
    int firstGroup = findFirstSharingGroup(planned.stages());
    return planned.sizeChecks().stream()
            .anyMatch(
                check ->
                    check.role() == SizeCheck.Role.BROADCAST && check.commitGroup() > firstGroup)
        ? selector.selectPlan(firstGroup + 1)
        : selected;
  }

  /** Returns the first commit group with a stage that a later group reads. */
  private static int findFirstSharingGroup(List<StagePlan> stages) {
    int firstGroup = Integer.MAX_VALUE;
    for (StagePlan stage : stages) {
      for (StageInput input : stage.inputs()) {
        int group = stages.get(input.stageId() - 1).commitGroup();
        firstGroup = group < stage.commitGroup() ? Math.min(firstGroup, group) : firstGroup;
      }
    }
    return firstGroup;
  }
}
