package io.lineal.scheduler.policy;

import io.lineal.scheduler.state.DurableJob;
import io.lineal.scheduler.state.StageGraph;
import io.lineal.scheduler.state.StageState;
import java.util.BitSet;

/** Decides which local segments are deleted before the end of their job. */
public final class RetentionPolicy {
  private RetentionPolicy() {}

  /** Returns the sealed stages whose local segments neither a consumer nor a repair can need. */
  public static BitSet findDispensableStages(DurableJob job) {
    StageGraph graph = job.getGraph();
    BitSet dispensable = new BitSet();
    // The stages that may still run tasks, now or after a loss, and the outputs still to publish.
    BitSet unsettled = new BitSet();
    BitSet unpublished = new BitSet();
    for (StageState stage : job.getStages().reversed()) {
      int stageId = stage.getId();
      if (!stage.isShuffle()) {
        unpublished.set(stageId, stage.findCommit() == null);
        unsettled.set(stageId, stage.findCommit() == null);
      } else if (!stage.isSealed()) {
        unsettled.set(stageId);
      } else {
        boolean checkpointed = stage.getAttempt().isFullyCheckpointed();
        // A repair could read checkpoints, but at two requests to the store for every segment.
        boolean mayBeRead =
            graph.getConsumers(stageId).intersects(unsettled)
                || (!stage.isDeterministic()
                    && !checkpointed
                    && graph.getDescendants(stageId).intersects(unpublished));
        unsettled.set(stageId, mayBeRead && !checkpointed);
        dispensable.set(stageId, !mayBeRead);
      }
    }
    return dispensable;
  }
}
