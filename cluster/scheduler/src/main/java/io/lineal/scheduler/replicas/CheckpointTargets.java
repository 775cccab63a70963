package io.lineal.scheduler.replicas;

import io.lineal.core.settings.RecoverySettings;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.StageReplication;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.jobs.TimelineKind;
import io.lineal.scheduler.state.AttemptState;
import io.lineal.scheduler.state.StageState;
import io.lineal.scheduler.workers.PeerPlacement;
import java.util.Locale;

/**
 * Divides copies between the store and peers. The store is the safer target, so peers get only what
 * it cannot take in time. See journal/checkpoint-policy.md.
 */
public final class CheckpointTargets {

  private CheckpointTargets() {}

  /** After a rollback peers have proved too few, and after a commit none would be possible. */
  static boolean mayUsePeers(StageRuntime run) {
    return mayUsePeers(run.job) && !run.isSharedAcrossCommits();
  }

  private static boolean mayUsePeers(JobRuntime job) {
    if (hasRecomputedWholeStage(job) || job.state.getRollbackCount() > 0) {
      return false;
    }
    return switch (job.checkpointTarget) {
      case STORE -> false;
      case PEER -> true;
      // checkpoint=always promises that no loss of workers causes a rollback.
      case AUTO ->
          job.checkpointMode == RecoverySettings.CheckpointMode.AUTO
              && job.state.getSetting(RecoverySettings.ROLLBACK_LIMIT) != 0;
    };
  }

  /** A deterministic job has no rollbacks, so its repairs must show that peers are too few. */
  static boolean hasRecomputedWholeStage(JobRuntime job) {
    for (StageState stage : job.state.getStages()) {
      AttemptState attempt = stage.findAttempt();
      if (attempt != null && stage.getRecomputedTaskCount() > attempt.getTaskCount()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the workers, its writer included, that must hold a segment without a checkpoint. */
  static int getRequiredHolderCount(StageRuntime run, int workerCount) {
    return Math.clamp(workerCount, 2, 1 + getPeerCopyCount(run));
  }

  /**
   * Returns the copies on peers that replace one in the store, or 0 if none may. Losing all copies
   * of a deterministic segment costs only its recomputation.
   */
  static int getPeerCopyCount(StageRuntime run) {
    if (!mayUsePeers(run)) {
      return 0;
    }
    return run.stage.isDeterministic() ? 1 : PeerPlacement.COPYSET_SIZE - 1;
  }

  /** Returns whether the stage's next segment goes to peers. */
  static boolean choosePeers(StageRuntime run) {
    if (!mayUsePeers(run)) {
      return false;
    }
    // A stage that is not checkpointed is copied only for another job's trial.
    if (run.job.checkpointTarget == RecoverySettings.CheckpointTarget.PEER
        || !CheckpointScopes.isCheckpointed(run)) {
      return true;
    }
    StageReplication replication = run.replication;
    if (replication.narrow) {
      return false;
    }
    double peerShare = replication.prefersPeers ? 1 : replication.peerShare;
    replication.peerCredit += peerShare;
    if (replication.peerCredit < 1) {
      return false;
    }
    replication.peerCredit--;
    if (peerShare > 0 && run.tryMarkPeersAnnounced()) {
      run.job.addTimelineEvent(
          TimelineKind.SLOW_STORE,
          run.stage.getId(),
          String.format(
              Locale.ROOT,
              "Copying %.0f%% of the segments to peers, because the store cannot take them while the stage runs.",
              100 * peerShare));
    }
    return true;
  }
}
