package io.lineal.scheduler.replicas;

import io.lineal.core.message.BatchId;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.policy.BreakEvenRule;
import io.lineal.scheduler.state.Segment;
import io.lineal.scheduler.workers.FailureDetector;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Has workers download the needed checkpoints that no prompt worker holds. Otherwise every reading
 * batch sends its own requests for each, which exceeds the store's request rate on any cluster.
 */
final class CheckpointDownloads {
  /**
   * Readers that have waited for this many holders of a segment may be unable to reach any worker,
   * so they keep reading its checkpoint.
   */
  private static final int MAX_SLOW_HOLDER_COUNT = 2;

  /** Behind a saturated store, healthy restores often take twice as long as the finished ones. */
  private static final int MIN_DELAY_FACTOR = 2;

  /** Each further repetition of a restore waits this many times as long. */
  private static final int REPETITION_BACKOFF = 4;

  private final SchedulerConfig config;
  private final FailureDetector detector;
  private final Timers timers;
  private final WorkerPool workers;
  private final RunningJobs jobs;
  private final ReplicaMap replicas;
  private final PeerCopies peerCopies;

  /** When each segment that only the store has was last being restored. */
  private final Map<StageRuntime, Map<BatchId, Long>> busyTimesMillis = new HashMap<>();

  CheckpointDownloads(
      SchedulerConfig config,
      Timers timers,
      WorkerPool workers,
      FailureDetector detector,
      RunningJobs jobs,
      ReplicaMap replicas,
      PeerCopies peerCopies) {
    this.config = config;
    this.timers = timers;
    this.workers = workers;
    this.detector = detector;
    this.jobs = jobs;
    this.replicas = replicas;
    this.peerCopies = peerCopies;
  }

  void restoreSegments() {
    busyTimesMillis.keySet().removeIf(run -> !run.equals(jobs.findCurrentRun(run.getId())));
    repeatLateRestores();
    for (JobRuntime job : jobs.getJobs()) {
      for (StageRuntime run : job.getRuns()) {
        StageReplicas stage = replicas.getStage(run);
        if (mayRestore(run) && !stage.getStoreOnlySegments().isEmpty()) {
          startRestores(run, stage);
        } else {
          busyTimesMillis.remove(run);
          // Under a new leader, each of these gets a holder soon: by a registration, or else by a
          // restore.
          updateRestoreCount(stage, needsRestores(run) ? stage.getStoreOnlySegments().size() : 0);
          stage.setBeingVerified(false);
        }
      }
    }
  }

  private void updateRestoreCount(StageReplicas stage, int count) {
    stage.getRestores().updateRestoreCount(count, detector.getRule(), timers.getNowMillis());
  }

  private boolean mayRestore(StageRuntime run) {
    return needsRestores(run) && !run.job.isAwaitingRegistrations();
  }

  private boolean needsRestores(StageRuntime run) {
    return config.restoresCheckpoints() && run.isNeeded();
  }

  /**
   * Applies {@link BreakEvenRule} to restores, because a request to an unreachable store fails only
   * after the client's retries. Only a worker without a restore repeats one, so a uniformly slow
   * store gets few further requests.
   */
  private void repeatLateRestores() {
    List<PeerCopies.Copy> restores = peerCopies.streamRestores().toList();
    Set<RegisteredWorker> busyWorkers = new HashSet<>();
    Map<BatchId, Integer> repetitionCounts = new HashMap<>();
    restores.forEach(restore -> busyWorkers.add(restore.target()));
    for (PeerCopies.Copy late : peerCopies.getLateRestores()) {
      busyWorkers.add(late.target());
      repetitionCounts.merge(late.segment(), 1, Integer::sum);
      measureOvertakenTarget(late);
    }
    if (busyWorkers.size() >= workers.getConnectedWorkerCount()) {
      return;
    }

    for (PeerCopies.Copy restore : restores) {
      BatchId id = restore.segment();
      StageRuntime run = jobs.findCurrentRun(id.stage());
      if (run != null
          && mayRestore(run)
          && isLate(run, restore, repetitionCounts.getOrDefault(id, 0))) {
        Set<String> reporterIds = replicas.getStage(run).getDamageReporters(id);
        peerCopies.repeatRestore(
            run,
            restore,
            worker ->
                !busyWorkers.contains(worker)
                    && !reporterIds.contains(worker.getId())
                    && canRestore(run, id, worker));
      }
    }
  }

  private boolean isLate(StageRuntime run, PeerCopies.Copy restore, int repetitionCount) {
    if (!replicas.getStage(run).getStoreOnlySegments().contains(restore.segment())) {
      return false;
    }
    double backoff = MIN_DELAY_FACTOR * Math.pow(REPETITION_BACKOFF, repetitionCount);
    return detector
        .getRule()
        .shouldStartAlternative(
            getAgeMillis(restore) / backoff,
            0,
            estimateMillis(run, run.getHeldSegment(restore.segment())));
  }

  /** A slow worker gets no restore, and no batch that would wait for the same store. */
  private void measureOvertakenTarget(PeerCopies.Copy late) {
    StageRuntime run = jobs.findCurrentRun(late.segment().stage());
    Segment segment = run == null ? null : run.findAcceptedSegment(late.segment());
    if (run != null
        && segment != null
        && !workers.isSlow(late.target())
        && !replicas.getStage(run).getStoreOnlySegments().contains(segment.id())) {
      workers.raiseSlowdown(
          late.target(),
          detector.getRule().computeSlowdown(getAgeMillis(late), estimateMillis(run, segment)));
    }
  }

  private double estimateMillis(StageRuntime run, Segment segment) {
    return replicas
        .getStage(run)
        .getRestores()
        .getTimes()
        .estimateMillis(segment.sizes().sumBytes());
  }

  private double getAgeMillis(PeerCopies.Copy restore) {
    return (double) (timers.getNowMillis() - restore.startMillis());
  }

  /**
   * Has a further worker restore a checkpoint that was reported as damaged. It either succeeds or
   * adds its report, so a quorum costs neither failed batches nor their backoffs.
   */
  void verifyReportedDamage(StageRuntime run, BatchId id) {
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
  private void startRestores(StageRuntime run, StageReplicas stage) {
    long nowMillis = timers.getNowMillis();
    Map<BatchId, Long> busyTimes = busyTimesMillis.computeIfAbsent(run, _ -> new HashMap<>());
    busyTimes.keySet().retainAll(stage.getStoreOnlySegments());
    int awaitedCount = 0;
    boolean verifying = false;
    for (BatchId id : stage.getStoreOnlySegments()) {
      Long busyMillis = busyTimes.get(id);
      if (!peerCopies.isInFlight(id)
          && stage.countSlowHolders(id) < MAX_SLOW_HOLDER_COUNT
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
    updateRestoreCount(stage, awaitedCount);
    stage.setBeingVerified(verifying);
  }

  private boolean isAwaited(StageRuntime run, BatchId id) {
    RegisteredWorker target = peerCopies.findTarget(id);
    return target != null && canRestore(run, id, target);
  }

  private boolean canRestore(StageRuntime run, BatchId id, RegisteredWorker worker) {
    return !replicas.getSegments(worker).contains(id)
        && !replicas.getWorker(worker).hasFailedUpload()
        && !workers.isSlow(worker)
        && !run.job.exclusions.isExcluded(worker);
  }
}
