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
        if (config.restoresCheckpoints()
            && run.isNeeded()
            && !job.isAwaitingRegistrations()
            && !stage.getStoreOnlySegments().isEmpty()) {
          stage.setAwaitedRestoreCount(startRestores(run, stage.getStoreOnlySegments()));
        } else {
          busyTimesMillis.remove(run);
          stage.setAwaitedRestoreCount(0);
        }
      }
    }
  }

  /**
   * Returns the restores that new readers should wait for. A failed one is repeated only after a
   * lease, so that readers run meanwhile: only they can report a damaged checkpoint.
   */
  private int startRestores(StageRun run, Set<BatchId> ids) {
    long nowMillis = timers.getNowMillis();
    Map<BatchId, Long> busyTimes = busyTimesMillis.computeIfAbsent(run, _ -> new HashMap<>());
    busyTimes.keySet().retainAll(ids);
    int awaitedCount = 0;
    for (BatchId id : ids) {
      Long busyMillis = busyTimes.get(id);
      if (!peerCopies.isInFlight(id)
          && (busyMillis == null || nowMillis - busyMillis > config.lossTimeoutMillis())) {
        peerCopies.startRestore(run, id, worker -> canRestore(run, id, worker));
      }
      Worker target = peerCopies.findTarget(id);
      if (target != null) {
        busyTimes.put(id, nowMillis);
        awaitedCount += canRestore(run, id, target) ? 1 : 0;
      }
    }
    return awaitedCount;
  }

  private boolean canRestore(StageRun run, BatchId id, Worker worker) {
    return !replicas.getSegments(worker).contains(id)
        && !replicas.getWorker(worker).hasFailedUpload()
        && !workers.isSlow(worker)
        && !run.job.exclusions.isExcluded(worker);
  }
}
