package io.lineal.planner.stage;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanCopier;
import io.lineal.core.plan.PlanRevision;
import io.lineal.core.plan.SizeCheck;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.TableTarget;
import io.lineal.planner.logical.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Compares a new plan of a job with the stages that the job uses. */
public final class StageMatcher {
  private final List<StagePlan> oldStages;

  public StageMatcher(List<StagePlan> oldStages) {
    this.oldStages = oldStages;
  }

  /** Returns whether {@code stages} compute the same rows in the same stages. */
  public boolean matchesAll(List<StagePlan> stages) {
    return stages.size() == oldStages.size()
        && IntStream.range(0, stages.size())
            .allMatch(i -> isEqual(restoreTarget(stages.get(i)), oldStages.get(i)));
  }

  /**
   * Keeps each old stage that equals one of {@code plan} and whose inputs are kept, and all stages
   * of the committed groups.
   *
   * @throws LinealException if a later statement reads a stage of a committed group
   */
  public PlanRevision createRevision(JobPlan plan, int committedGroup, int maxStageId) {
    Map<Integer, Integer> newIds = new HashMap<>();
    IntUnaryOperator toNewId = id -> getNewId(newIds, id);
    Set<Integer> keptIds = new TreeSet<>();
    oldStages.stream()
        .filter(stage -> stage.commitGroup() <= committedGroup)
        .forEach(stage -> keptIds.add(stage.id()));
    List<StagePlan> newStages = new ArrayList<>();
    Set<Integer> reorderedGroups = new HashSet<>();
    for (StagePlan stage :
        Lists.filter(plan.stages(), candidate -> candidate.commitGroup() > committedGroup)) {
      newIds.put(stage.id(), maxStageId + newStages.size() + 1);
      StagePlan renumbered = restoreTarget(PlanCopier.replaceStageIds(stage, toNewId));
      // The outputs of a group are published in the order of their ids.
      boolean isOutput = !(stage.output() instanceof StageOutput.Shuffle);
      StagePlan kept =
          isOutput && reorderedGroups.contains(stage.commitGroup())
              ? null
              : oldStages.stream()
                  .filter(old -> !keptIds.contains(old.id()) && isEqual(renumbered, old))
                  .findFirst()
                  .orElse(null);
      if (kept != null) {
        keptIds.add(kept.id());
        newIds.put(stage.id(), kept.id());
      } else {
        newStages.add(renumbered);
        if (isOutput) {
          reorderedGroups.add(stage.commitGroup());
        }
      }
    }
    List<SizeCheck> checks =
        Lists.filter(plan.sizeChecks(), check -> newIds.containsKey(check.stageId()));
    return new PlanRevision(
        List.copyOf(keptIds), newStages, PlanCopier.replaceStageIds(checks, toNewId));
  }

  private static int getNewId(Map<Integer, Integer> newIds, int stageId) {
    Integer newId = newIds.get(stageId);
    if (newId == null) {
      throw new LinealException(
          ErrorCode.CONSUMER_ALREADY_COMMITTED,
          "The new plan would repeat a stage of a statement that is committed");
    }
    return newId;
  }

  /** Estimates and descriptions may differ. The order of the inputs follows from the root. */
  private static boolean isEqual(StagePlan first, StagePlan second) {
    return first.taskCount() == second.taskCount()
        && first.commitGroup() == second.commitGroup()
        && first.determinism() == second.determinism()
        && Set.copyOf(first.inputs()).equals(Set.copyOf(second.inputs()))
        && first.output().equals(second.output())
        && first.root().equals(second.root());
  }

  /** The log owns the directories of the first plan, and a catalog may assign others each time. */
  private StagePlan restoreTarget(StagePlan stage) {
    for (StagePlan old : oldStages) {
      if (stage.output() instanceof StageOutput.TableWrite(TableTarget target)
          && old.output() instanceof StageOutput.TableWrite(TableTarget oldTarget)
          && old.commitGroup() == stage.commitGroup()
          && target.name().equals(oldTarget.name())
          && target.mode() == oldTarget.mode()
          && target.branch().equals(oldTarget.branch())
          && target.layout().equals(oldTarget.layout())) {
        return stage.withOutput(old.output());
      }
    }
    return stage;
  }
}
