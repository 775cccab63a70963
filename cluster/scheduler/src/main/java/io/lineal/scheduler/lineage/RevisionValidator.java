package io.lineal.scheduler.lineage;

import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanRevision;
import io.lineal.core.plan.RevisionRequest;
import io.lineal.core.plan.StageInput;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks a revision before it is logged, since every later leader must be able to run it. */
final class RevisionValidator {
  private RevisionValidator() {}

  /** Returns null if {@code revision} may answer {@code request}. */
  static @Nullable String findDefect(RevisionRequest request, PlanRevision revision) {
    Map<Integer, StagePlan> stagesById = new LinkedHashMap<>();
    for (StagePlan stage : request.stages()) {
      if (revision.keptStageIds().contains(stage.id())) {
        stagesById.put(stage.id(), stage);
      } else if (stage.commitGroup() <= request.committedGroup()) {
        return "it discards the committed stage " + stage.id();
      }
    }
    if (stagesById.size() != revision.keptStageIds().size()) {
      return "it keeps a stage that is not in use";
    }
    int nextId = request.maxStageId() + 1;
    for (StagePlan stage : revision.newStages()) {
      if (stage.id() != nextId++ || stage.commitGroup() <= request.committedGroup()) {
        return "stage " + stage.id() + " has a wrong id or commit group";
      }
      stagesById.put(stage.id(), stage);
    }
    for (StagePlan stage : stagesById.values()) {
      for (StageInput input : stage.inputs()) {
        StagePlan producer = stagesById.get(input.stageId());
        if (producer == null
            || producer.id() >= stage.id()
            || (producer.commitGroup() <= request.committedGroup()
                && stage.commitGroup() > request.committedGroup())
            || !(producer.output() instanceof StageOutput.Shuffle(Partitioning partitioning))
            || !(input.broadcast() || partitioning.partitionCount() == stage.taskCount())) {
          return "stage " + stage.id() + " cannot read stage " + input.stageId();
        }
      }
    }
    if (!revision.sizeChecks().stream()
        .allMatch(
            check ->
                stagesById.containsKey(check.stageId())
                    && (check.otherStageId() == 0
                        || stagesById.containsKey(check.otherStageId())))) {
      return "it checks the size of a stage that it lacks";
    }
    return listOutputs(stagesById.values()).equals(listOutputs(request.stages()))
        ? null
        : "it has other outputs, or publishes them in another order";
  }

  private static List<Map.Entry<Integer, StageOutput>> listOutputs(Collection<StagePlan> stages) {
    return stages.stream()
        .filter(stage -> !(stage.output() instanceof StageOutput.Shuffle))
        .sorted(Comparator.comparingInt(StagePlan::commitGroup))
        .map(stage -> Map.entry(stage.commitGroup(), stage.output()))
        .toList();
  }
}
