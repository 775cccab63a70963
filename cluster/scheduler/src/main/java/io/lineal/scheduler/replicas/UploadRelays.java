package io.lineal.scheduler.replicas;

import io.lineal.core.message.BatchId;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.state.Segment;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.List;
import java.util.Optional;

/**
 * Has other workers upload the checkpoints that their holder cannot. When the store itself is down,
 * every worker soon has a failed upload, which ends the copies between them.
 */
final class UploadRelays {
  private final SchedulerConfig config;
  private final Timers timers;
  private final WorkerPool workers;
  private final RunningJobs jobs;
  private final ReplicaMap replicas;
  private final PeerCopies peerCopies;

  UploadRelays(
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

  void relayUploads() {
    for (RegisteredWorker worker : workers.getWorkers()) {
      if (worker.isServing() && !canUpload(worker)) {
        List.copyOf(replicas.getPendingUploads(worker)).forEach(id -> relayUpload(id, worker));
      }
    }
  }

  private boolean canUpload(RegisteredWorker worker) {
    WorkerReplicas held = replicas.getWorker(worker);
    return worker.isServing()
        && !hasFailed(worker)
        && (held.uploads.isEmpty()
            || timers.getNowMillis() - held.lastUploadMillis <= config.lossTimeoutMillis());
  }

  private boolean hasFailed(RegisteredWorker worker) {
    return replicas.getWorker(worker).hasFailedUpload() || worker.isExcluded(timers.getNowMillis());
  }

  /**
   * A request to an unreachable store fails only after the client's retries. A stall may also be a
   * slow store, so it causes one duplicate at most, and only of an upload that a commit waits for.
   */
  private void relayUpload(BatchId id, RegisteredWorker source) {
    StageRuntime run = jobs.getHeldRun(id);
    if (!hasFailed(source) && !run.isSharedAcrossCommits()) {
      return;
    }
    Segment segment = run.getHeldSegment(id);
    List<RegisteredWorker> holders = replicas.getStage(run).getHolders(segment);
    Optional<RegisteredWorker> uploader = holders.stream().filter(this::canUpload).findFirst();
    if (uploader.isPresent()) {
      replicas.requireUpload(run, segment, uploader.get());
    } else if (!peerCopies.isInFlight(id)
        && (holders.size() == 1
            || holders.stream().allMatch(holder -> hasFailed(holder) || !holder.isServing()))) {
      peerCopies.startRelay(run, id, source, this::canUpload);
    }
  }
}
