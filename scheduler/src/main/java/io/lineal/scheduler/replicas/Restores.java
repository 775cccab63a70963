package io.lineal.scheduler.replicas;

import io.lineal.core.message.BatchId;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.JobRun;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRun;
import io.lineal.scheduler.workers.Worker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Has workers download the needed checkpoints that no prompt worker holds. Otherwise every reading
 * batch sends its own requests for each, which exceeds the store's request rate on any cluster.
 */
final class Restores {
  private final SchedulerConfig config;
  private final Timers timers;
  private final WorkerPool workers;
  private final RunningJobs jobs;
  private final ReplicaMap replicas;
  private final PeerCopies peerCopies;

  /** When each segment that only the store has was last being restored. */
  private final Map<StageRun, Map<BatchId, Long>> busyTimesMillis = new HashMap<>();

  Restores(
      SchedulerConfig config,
      Timers timers,
      WorkerPool workers,
      RunningJobs jobs,
      ReplicaMap replicas,
      PeerCopies peerCopies) {
    this.config = config;
    this.timers = timers;
    this.workers = workers;
    this.jobs = jobs;
    this.replicas = replicas;
    this.peerCopies = peerCopies;
  }

  void restoreSegments() {
    busyTimesMillis.keySet().removeIf(run -> !run.equals(jobs.findCurrentRun(run.getId())));
    for (JobRun job : jobs.getJobs()) {
      for (StageRun run : job.getRuns()) {
        StageReplicas stage = replicas.getStage(run);
        if (mayRestore(run) && !stage.getStoreOnlySegments().isEmpty()) {
          startRestores(run, stage);
        } else {
          busyTimesMillis.remove(run);
          stage.setAwaitedRestoreCount(0);
          stage.setBeingVerified(false);
        }
      }
    }
  }

  private boolean mayRestore(StageRun run) {
    return config.restoresCheckpoints() && run.isNeeded() && !run.job.isAwaitingRegistrations();
  }

  /**
   * Has a further worker restore a checkpoint that was reported as damaged. It either succeeds or
   * adds its report, so a quorum costs neither failed batches nor their backoffs.
   */
  void verifyReportedDamage(StageRun run, BatchId id) {
    StageReplicas stage = replicas.getStage(run);
    Set<String> reporterIds = stage.getDamageReporters(id);
    if (reporterIds.isEmpty() || !mayRestore(run) || !stage.getStoreOnlySegments().contains(id)) {
      return;
    }
    if (!peerCopies.isInFlight(id)) {
      peerCopies.startRestore(
          run, id, worker -> !reporterIds.contains(worker.getId()) && canRestore(run, id, worker));
    }
    if (isAwaited(run, id)) {
      busyTimesMillis.computeIfAbsent(run, _ -> new HashMap<>()).put(id, timers.getNowMillis());
      stage.setBeingVerified(true);
    }
  }

  /** A failed restore is repeated only after a lease, so that readers run meanwhile. */
  private void startRestores(StageRun run, StageReplicas stage) {
    long nowMillis = timers.getNowMillis();
    Map<BatchId, Long> busyTimes = busyTimesMillis.computeIfAbsent(run, _ -> new HashMap<>());
    busyTimes.keySet().retainAll(stage.getStoreOnlySegments());
    int awaitedCount = 0;
    boolean verifying = false;
    for (BatchId id : stage.getStoreOnlySegments()) {
      Long busyMillis = busyTimes.get(id);
      if (!peerCopies.isInFlight(id)
          && (busyMillis == null || nowMillis - busyMillis > config.lossTimeoutMillis())) {
        peerCopies.startRestore(run, id, worker -> canRestore(run, id, worker));
      }
      if (peerCopies.isInFlight(id)) {
        busyTimes.put(id, nowMillis);
      }
      if (isAwaited(run, id)) {
        awaitedCount++;
        verifying |= !stage.getDamageReporters(id).isEmpty();
      }
    }
    stage.setAwaitedRestoreCount(awaitedCount);
    stage.setBeingVerified(verifying);
  }

  private boolean isAwaited(StageRun run, BatchId id) {
    Worker target = peerCopies.findTarget(id);
    return target != null && canRestore(run, id, target);
  }

  private boolean canRestore(StageRun run, BatchId id, Worker worker) {
    return !replicas.getSegments(worker).contains(id)
        && !replicas.getWorker(worker).hasFailedUpload()
        && !workers.isSlow(worker)
        && !run.job.exclusions.isExcluded(worker);
  }
}
