package io.lineal.scheduler.state;

import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.StageInput;
import io.lineal.core.plan.StagePlan;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** The lineage edges of a plan and their closures. The returned sets must not be modified. */
public final class StageGraph {
  private final BitSet[] producers;
  private final BitSet[] consumers;
  private final BitSet[] ancestors;
  private final BitSet[] descendants;
  private final double[] criticalPathBytes;
  private final BitSet sharedAcrossCommits = new BitSet();

  public StageGraph(JobPlan plan) {
    List<StagePlan> stages = plan.stages();
    int size = plan.listAllStages().size() + 1;
    producers = createSets(size);
    consumers = createSets(size);
    ancestors = createSets(size);
    descendants = createSets(size);
    criticalPathBytes = new double[size];
    for (StagePlan stage : stages) {
      for (StageInput input : stage.inputs()) {
        producers[stage.id()].set(input.stageId());
        consumers[input.stageId()].set(stage.id());
        ancestors[stage.id()].set(input.stageId());
        ancestors[stage.id()].or(ancestors[input.stageId()]);
        if (plan.getStage(input.stageId()).commitGroup() < stage.commitGroup()) {
          sharedAcrossCommits.set(input.stageId());
        }
      }
    }
    for (StagePlan stage : stages.reversed()) {
      criticalPathBytes[stage.id()] += stage.estimatedBytes();
      for (StageInput input : stage.inputs()) {
        descendants[input.stageId()].set(stage.id());
        descendants[input.stageId()].or(descendants[stage.id()]);
        criticalPathBytes[input.stageId()] =
            Math.max(criticalPathBytes[input.stageId()], criticalPathBytes[stage.id()]);
      }
    }
  }

  private static BitSet[] createSets(int size) {
    BitSet[] sets = new BitSet[size];
    Arrays.setAll(sets, _ -> new BitSet());
    return sets;
  }

  public BitSet getProducers(int stageId) {
    return producers[stageId];
  }

  public BitSet getConsumers(int stageId) {
    return consumers[stageId];
  }

  public BitSet getAncestors(int stageId) {
    return ancestors[stageId];
  }

  public BitSet getDescendants(int stageId) {
    return descendants[stageId];
  }

  /** Returns the estimated input bytes along the longest path from the stage to an output. */
  public double getCriticalPathBytes(int stageId) {
    return criticalPathBytes[stageId];
  }

  /** Returns whether a statement after a later COMMIT reads the stage. */
  public boolean isSharedAcrossCommits(int stageId) {
    return sharedAcrossCommits.get(stageId);
  }
}
