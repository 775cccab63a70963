package io.lineal.simulator.timed;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.BatchMetrics;
import io.lineal.core.message.BatchProgress;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.message.WorkerMessage;
import io.lineal.scheduler.api.Event;
import io.lineal.simulator.model.ProbeAnswers;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** A worker that models time and no data. */
final class TimedWorker {
  static final long SLOT_MEMORY_BYTES = 4L << 30;

  final long connectionId;
  final Machine machine;

  private final TimedCluster cluster;
  private final TimedCopies copies;

  /** The running and queued batches, in arrival order. */
  private final Map<BatchId, CoordinatorMessage.RunBatch> assignments = new LinkedHashMap<>();

  private final Map<BatchId, TimedBatch> runningBatches = new LinkedHashMap<>();
  private final Map<StageAttempt, TimedPrefetch> prefetches = new LinkedHashMap<>();

  private final ProcessCaches caches;
  private final TimedRoutes routes;
  private final Set<BatchId> segments = new LinkedHashSet<>();
  private final Set<String> jobIds = new LinkedHashSet<>();
  private boolean draining;

  TimedWorker(TimedCluster cluster, long connectionId, double warmUpSeconds) {
    this.caches = new ProcessCaches(cluster.workload, warmUpSeconds);
    this.routes = new TimedRoutes(cluster);
    this.cluster = cluster;
    this.connectionId = connectionId;
    this.machine = new Machine(cluster.loop, cluster.hardware);
    this.copies = new TimedCopies(cluster, machine, this::sendMessage);
  }

  String getId() {
    return Long.toString(connectionId);
  }

  void startProcess(long heartbeatIntervalMillis) {
    registerWithLeader();
    machine.process.repeatAction(
        heartbeatIntervalMillis, () -> sendHeartbeat(heartbeatIntervalMillis));
  }

  void registerWithLeader() {
    List.copyOf(prefetches.keySet()).forEach(this::dropPrefetch);
    routes.removeGrids();
    sendMessage(
        new WorkerMessage.Register(
            new WorkerAddress(getId(), "simulated", 0),
            0,
            cluster.hardware.slotCount(),
            SLOT_MEMORY_BYTES * cluster.hardware.slotCount(),
            0,
            draining,
            List.copyOf(jobIds),
            List.of(),
            List.copyOf(segments),
            List.copyOf(assignments.keySet())));
  }

  void startDraining() {
    draining = true;
    sendMessage(new WorkerMessage.Draining());
  }

  void killProcess() {
    machine.stopForever();
    runningBatches.values().forEach(TimedBatch::cancelBatch);
  }

  /** Readers follow the segment lists at this interval too. */
  private void sendHeartbeat(long intervalMillis) {
    List<BatchProgress> progress = new ArrayList<>();
    prefetches.forEach(
        (stage, prefetch) -> {
          if (prefetch.tryAbandon()) {
            sendMessage(new WorkerMessage.PrefetchAbandoned(stage));
          }
          var _ = prefetch.updateSources();
        });
    List.copyOf(runningBatches.keySet()).forEach(this::updateSources);
    runningBatches.values().forEach(batch -> progress.add(batch.getProgress(intervalMillis)));
    sendMessage(new WorkerMessage.Heartbeat(0, Long.MAX_VALUE, 0, progress));
  }

  private void sendMessage(WorkerMessage message) {
    if (message instanceof WorkerMessage.CopyFinished copy && copy.succeeded()) {
      segments.add(copy.segment());
    }
    cluster.handleEvent(new Event.MessageReceived(connectionId, message));
  }

  void applyMessage(CoordinatorMessage message) {
    switch (message) {
      case CoordinatorMessage.RunBatch run -> {
        assignments.put(run.batch(), run);
        loadCodeAndStartBatches(caches.takeStartMillis());
      }
      case CoordinatorMessage.CancelBatch cancel -> cancelBatches(cancel.batch()::equals);
      case CoordinatorMessage.DropStageAttempt drop ->
          cancelBatches(id -> id.stage().equals(drop.stage()));
      case CoordinatorMessage.CheckpointSegments request -> copies.uploadSegments(request);
      case CoordinatorMessage.CopySegment request -> copies.downloadSegment(request);
      case CoordinatorMessage.PrefetchPartitions command -> replacePrefetch(command);
      case CoordinatorMessage.RelayPartitions command -> routes.applyCommand(command);
      case CoordinatorMessage.ProbeConnections probe -> probeConnections(probe);
      case CoordinatorMessage.StartJob start -> jobIds.add(start.jobId());
      case CoordinatorMessage.FreeSegments free -> free.segments().forEach(segments::remove);
      case CoordinatorMessage.CancelCheckpoints cancel -> copies.cancelUploads(cancel.segments());
      default -> {}
    }
  }

  private void probeConnections(CoordinatorMessage.ProbeConnections probe) {
    WorkerMessage.ConnectionsProbed answer =
        ProbeAnswers.createAnswer(
            probe,
            peerId -> !cluster.getWorker(peerId).machine.isSilent(machine),
            machine.canReachStore());
    machine.process.scheduleAction(
        ProbeAnswers.getDelayMillis(probe, answer), () -> sendMessage(answer));
  }

  /** A new process sends only one heartbeat while it loads its code. */
  private void loadCodeAndStartBatches(long loadingMillis) {
    if (loadingMillis == 0) {
      startBatches();
    } else {
      machine.process.pauseFor(loadingMillis / 2);
      machine.process.scheduleAction(
          loadingMillis / 2 + 1, () -> machine.process.pauseFor(loadingMillis / 2));
      machine.process.scheduleAction(loadingMillis, this::startBatches);
    }
  }

  private void startBatches() {
    int usedSlotCount = 0;
    for (CoordinatorMessage.RunBatch run : assignments.values()) {
      BatchId id = run.batch();
      if ((run.immediate() || usedSlotCount++ < cluster.hardware.slotCount())
          && !runningBatches.containsKey(id)) {
        runningBatches.put(
            id,
            new TimedBatch(
                cluster,
                machine,
                caches,
                routes,
                run,
                prefetches,
                () -> machine.process.runAction(() -> finishBatch(id))));
        machine.process.scheduleAction(0, () -> updateSources(id));
      }
    }
  }

  private void dropPrefetch(StageAttempt stage) {
    TimedPrefetch prefetch = prefetches.remove(stage);
    if (prefetch != null) {
      prefetch.cancelTransfers();
      runningBatches.values().forEach(batch -> batch.dropPrefetch(stage));
    }
  }

  private void replacePrefetch(CoordinatorMessage.PrefetchPartitions command) {
    StageAttempt stage = command.stage();
    dropPrefetch(stage);
    if (command.partitions().getTaskCount() > 0) {
      prefetches.put(
          stage,
          new TimedPrefetch(
              cluster,
              machine,
              routes,
              command,
              SLOT_MEMORY_BYTES * cluster.hardware.slotCount(),
              () -> finishPrefetch(stage)));
    }
  }

  private void finishPrefetch(StageAttempt stage) {
    runningBatches.values().forEach(TimedBatch::startComputation);
    TimedPrefetch prefetch = prefetches.get(stage);
    if (prefetch != null && prefetch.isComplete()) {
      sendMessage(new WorkerMessage.PartitionsPrefetched(stage));
    }
  }

  private void updateSources(BatchId id) {
    TimedBatch batch = runningBatches.get(id);
    if (batch != null && !batch.updateSources()) {
      failBatch(id, ErrorCode.SEGMENT_UNAVAILABLE);
    }
  }

  private void finishBatch(BatchId id) {
    TimedBatch batch = runningBatches.remove(id);
    if (batch != null) {
      assignments.remove(id);
      startBatches();
      if (id.stage().stageId() < cluster.workload.shape().getCosts().size()) {
        segments.add(id);
      }
      sendMessage(batch.createReport());
    }
  }

  private void cancelBatches(Predicate<BatchId> filter) {
    assignments.keySet().stream()
        .filter(filter)
        .toList()
        .forEach(id -> failBatch(id, ErrorCode.CANCELLED));
  }

  private void failBatch(BatchId id, ErrorCode code) {
    assignments.remove(id);
    TimedBatch batch = runningBatches.remove(id);
    if (batch != null) {
      batch.cancelBatch();
    }
    machine.process.scheduleAction(0, this::startBatches);
    sendMessage(new WorkerMessage.BatchFailed(id, code, "simulated", BatchMetrics.ZERO));
  }
}
