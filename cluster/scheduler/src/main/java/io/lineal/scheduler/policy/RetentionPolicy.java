package io.lineal.scheduler.policy;

import io.lineal.scheduler.state.DurableJob;
import io.lineal.scheduler.state.StageGraph;
import io.lineal.scheduler.state.StageState;
import java.util.BitSet;

/** Decides which segments and checkpoints are deleted before the end of their job. */
public final class RetentionPolicy {
  /**
   * @param dispensable the sealed stages whose local segments neither a consumer nor a repair can
   *     need
   * @param obsolete those of them whose checkpoints cannot be needed either
   */
  public record Stages(BitSet dispensable, BitSet obsolete) {}

  private RetentionPolicy() {}

  public static Stages classifyStages(DurableJob job) {
    StageGraph graph = job.getGraph();
    Stages result = new Stages(new BitSet(), new BitSet());
    // After the last task nothing is read, so nothing can be rolled back.
    boolean hasTasks =
        job.getStages().stream().anyMatch(stage -> !stage.isShuffle() && !isFinished(stage));
    // The stages that may still run tasks, now or after a loss, and the outputs open to a rollback.
    BitSet unsettled = new BitSet();
    BitSet revocable = new BitSet();
    for (StageState stage : job.getStages().reversed()) {
      int stageId = stage.getId();
      if (!stage.isShuffle()) {
        revocable.set(stageId, hasTasks && stage.findCommit() == null);
        unsettled.set(stageId, !isFinished(stage));
      } else if (!stage.isSealed()) {
        unsettled.set(stageId, hasTasks);
      } else {
        boolean checkpointed = stage.getAttempt().isFullyCheckpointed();
        // A repair could read checkpoints, but at two requests to the store for every segment.
        boolean hasReader = graph.getConsumers(stageId).intersects(unsettled);
        // A damaged copy downstream leads back here, and a second attempt would be a rollback.
        boolean needsCopy =
            (!stage.isDeterministic() || graph.isSharedAcrossCommits(stageId))
                && graph.getDescendants(stageId).intersects(revocable);
        boolean mayBeRead = hasReader || (needsCopy && !checkpointed && !stage.isDeterministic());
        unsettled.set(stageId, mayBeRead && !checkpointed);
        result.dispensable().set(stageId, !mayBeRead);
        result.obsolete().set(stageId, !hasReader && !needsCopy);
      }
    }
    return result;
  }

  private static boolean isFinished(StageState output) {
    return output.isSealed() || output.findCommit() != null;
  }
}
