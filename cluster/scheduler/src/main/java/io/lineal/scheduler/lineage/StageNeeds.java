package io.lineal.scheduler.lineage;

import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.replicas.ReplicaMap;
import io.lineal.scheduler.state.StageState;
import java.util.BitSet;

/**
 * Derives from a job's lineage which stages are needed, which have tasks to run and which must be
 * rolled back. It depends on the current state alone, not on the report that revealed a loss (F2,
 * F8), and takes time proportional to the number of stages.
 */
final class StageNeeds {
  /** The stages whose output an unfinished task will read, and the unpublished outputs. */
  final BitSet needed = new BitSet();

  /** The needed stages that are incomplete or under repair. */
  final BitSet active = new BitSet();

  /** The needed stages with a lost segment that cannot be recomputed. */
  final BitSet rollbackRoots = new BitSet();

  private final JobRuntime job;
  private final ReplicaMap replicas;

  /** The needed stages, without those that only the repair of a suspected segment needs. */
  private final BitSet certainlyNeeded = new BitSet();

  /** The stages that the rollback of {@link #rollbackRoots} resets. */
  private final BitSet resetStages = new BitSet();

  /**
   * A rollback makes more stages needed, which may have losses too. Iterating to the fixpoint puts
   * them all into one transition.
   */
  StageNeeds(JobRuntime job, ReplicaMap replicas) {
    this.job = job;
    this.replicas = replicas;
    if (job.state.isPublishing() || job.state.isPlanDiscarded()) {
      return;
    }
    for (int rootId = propagateNeeds(); rootId > 0; rootId = propagateNeeds()) {
      BitSet descendants = job.state.getGraph().getDescendants(rootId);
      rollbackRoots.andNot(descendants);
      rollbackRoots.set(rootId);
      resetStages.or(descendants);
      resetStages.set(rootId);
    }
    if (job.state.findStopRequest() != null) {
      // The job only waits for the search of its tables, and keeps its segments until it ends.
      active.clear();
      rollbackRoots.clear();
    }
  }

  /** Walks from the outputs to the sources, and returns the first new rollback root or 0. */
  private int propagateNeeds() {
    needed.clear();
    certainlyNeeded.clear();
    active.clear();
    int commitGroup = job.state.getCommitGroup();
    for (StageState stage : job.state.getStages().reversed()) {
      int stageId = stage.getId();
      if (!stage.isShuffle() && stage.findCommit() == null) {
        needed.set(stageId);
        certainlyNeeded.set(stageId);
      }
      if (!needed.get(stageId)) {
        continue;
      }
      StageRuntime run = resetStages.get(stageId) ? null : job.findRun(stageId);
      boolean incomplete = run == null || !run.attempt.isSealed();
      boolean lost = false;
      boolean repairing = false;
      if (run != null && !job.isAwaitingRegistrations()) {
        lost = replicas.getStage(run).findLostSegment() != null;
        repairing = run.isRecomputable() && replicas.getStage(run).hasUnreadableSegments();
        if (lost && !repairing && certainlyNeeded.get(stageId)) {
          return stageId;
        }
      }
      if (incomplete || repairing) {
        active.set(stageId, stage.getPlan().commitGroup() <= commitGroup);
        BitSet producers = job.state.getGraph().getProducers(stageId);
        needed.or(producers);
        if (certainlyNeeded.get(stageId) && (incomplete || lost)) {
          certainlyNeeded.or(producers);
        }
      }
    }
    return 0;
  }
}
