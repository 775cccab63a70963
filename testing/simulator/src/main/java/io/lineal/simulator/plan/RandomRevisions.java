package io.lineal.simulator.plan;

import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanCopier;
import io.lineal.core.plan.PlanRevision;
import io.lineal.core.plan.RevisionRequest;
import io.lineal.core.plan.SizeCheck;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.settings.PlannerSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Stands in for the planner of revisions. A new stage is a copy of the stage that it replaces, so
 * the checks can relate each published output to the first plan.
 */
public final class RandomRevisions {
  private static final double OVERSIZED_FACTOR = 1e12;

  private RandomRevisions() {}

  /**
   * Makes every broadcast oversized. With {@code plan.revisions=always}, any shuffle causes a
   * revision.
   */
  public static SimulatedPlan addSizeChecks(SimulatedPlan simulated, String revisionMode) {
    JobPlan first = simulated.plan();
    JobPlan plan =
        new JobPlan(
            first.sql(),
            first.stages(),
            first.settings().withValue(PlannerSettings.REVISIONS, revisionMode),
            0,
            first.jarUris());
    return new SimulatedPlan(
        plan.withStages(plan.stages(), listChecks(plan.stages())),
        simulated.mislabelledStageIds(),
        simulated.skewedStageIds());
  }

  private static List<SizeCheck> listChecks(List<StagePlan> stages) {
    return stages.stream()
        .flatMap(
            stage ->
                stage.inputs().stream()
                    .map(
                        input ->
                            new SizeCheck(
                                input.stageId(),
                                input.broadcast()
                                    ? SizeCheck.Role.BROADCAST
                                    : SizeCheck.Role.SHUFFLE,
                                stage.commitGroup(),
                                input.stageId(),
                                1,
                                OVERSIZED_FACTOR,
                                OVERSIZED_FACTOR,
                                0)))
        .toList();
  }

  /** Replaces some uncommitted stages with their consumers, and keeps the order of the outputs. */
  public static PlanRevision createRevision(RevisionRequest request, SplittableRandom random) {
    double probability = random.nextDouble();
    Map<Integer, Integer> newIds = new HashMap<>();
    List<StagePlan> keptStages = new ArrayList<>();
    List<StagePlan> newStages = new ArrayList<>();
    for (StagePlan stage : request.stages()) {
      boolean followsNewOutput =
          isOutput(stage) && newStages.stream().anyMatch(RandomRevisions::isOutput);
      if (stage.commitGroup() > request.committedGroup()
          && (followsNewOutput
              || random.nextDouble() < probability
              || stage.inputs().stream().anyMatch(input -> newIds.containsKey(input.stageId())))) {
        newIds.put(stage.id(), request.maxStageId() + newIds.size() + 1);
        newStages.add(PlanCopier.replaceStageIds(stage, id -> newIds.getOrDefault(id, id)));
      } else {
        keptStages.add(stage);
      }
    }
    return new PlanRevision(
        keptStages.stream().map(StagePlan::id).toList(),
        newStages,
        listChecks(Stream.concat(keptStages.stream(), newStages.stream()).toList()));
  }

  private static boolean isOutput(StagePlan stage) {
    return !(stage.output() instanceof StageOutput.Shuffle);
  }
}
