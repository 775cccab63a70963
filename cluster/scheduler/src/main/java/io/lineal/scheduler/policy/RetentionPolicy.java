package io.lineal.scheduler.policy;

import io.lineal.core.settings.RecoverySettings;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.scheduler.state.Segment;
import io.lineal.scheduler.state.StageGraph;
import io.lineal.scheduler.state.StageState;
import java.util.BitSet;
import java.util.List;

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

  /**
   * Returns whether a store that stays full may lose the checkpoints of a nondeterministic stage.
   * The excepted settings promise that no loss of workers causes a rollback.
   */
  public static boolean hasRevocableCheckpoints(DurableJob job, StageState stage) {
    return !stage.isDeterministic()
        && hasOptionalCheckpoints(job, stage)
        && job.getSetting(RecoverySettings.CHECKPOINT_TARGET)
            != RecoverySettings.CheckpointTarget.STORE
        && job.getSetting(RecoverySettings.ROLLBACK_LIMIT) != 0;
  }

  public static boolean hasOptionalCheckpoints(DurableJob job, StageState stage) {
    return stage.isShuffle()
        && job.getSetting(RecoverySettings.CHECKPOINT) == RecoverySettings.CheckpointMode.AUTO
        && !job.getGraph().isSharedAcrossCommits(stage.getId());
  }

  /** Returns a record for each revocable checkpoint, after which it no longer counts as a copy. */
  public static List<LogRecord> createRevocations(DurableJob job) {
    return job.findStopRequest() != null
        ? List.of()
        : job.getStages().stream()
            .filter(stage -> stage.findAttempt() != null && hasRevocableCheckpoints(job, stage))
            .flatMap(stage -> stage.getAttempt().getSegments().stream())
            .filter(Segment::checkpointed)
            .<LogRecord>map(
                segment -> new LogRecord.CheckpointChanged(job.getId(), segment.id(), false))
            .toList();
  }

  private static boolean isFinished(StageState output) {
    return output.isSealed() || output.findCommit() != null;
  }
}
