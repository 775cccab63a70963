package io.lineal.simulator.model;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.plan.JobPlan;
import io.lineal.shuffle.routing.PrefetchPart;
import io.lineal.shuffle.routing.RelayRoutes;
import io.lineal.shuffle.routing.SegmentList;
import io.lineal.simulator.check.ProducedData;
import io.lineal.simulator.check.Violation;
import io.lineal.simulator.engine.PausableExecutor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A worker process that follows the contracts of {@link CoordinatorMessage} and {@link
 * WorkerMessage}.
 */
public final class SimulatedWorker {
  final PausableExecutor process;

  /** The segment list of each stage attempt, by first task. */
  final Map<StageAttempt, SegmentList> segmentLists = new HashMap<>();

  final Map<StageAttempt, SimulatedPrefetch> prefetches = new HashMap<>();
  final Map<StageAttempt, SimulatedPrefetch> relayCaches = new HashMap<>();
  final Map<StageAttempt, RelayRoutes> relayRoutes = new HashMap<>();

  private final World world;
  private final WorkerAddress address;
  private final int slotCount;
  private final Set<String> jobIds = new LinkedHashSet<>();
  private final Map<String, JobPlan> plansByJobId = new HashMap<>();
  private final List<String> endedJobIds = new ArrayList<>();
  private final Map<Object, ProducedData> segments = new LinkedHashMap<>();
  private final Map<BatchId, SimulatedBatch> batches = new LinkedHashMap<>();
  private final Map<SimulatedWorker, Long> partitionEndMillis = new HashMap<>();
  private final Map<BatchId, Integer> cancellationCounts = new HashMap<>();
  private @Nullable ControlConnection connection;
  private long highestEpoch;
  private long diskFullUntilMillis;
  private long storeFailureUntilMillis;
  private ErrorCode storeFailureCode = ErrorCode.STORE_UNAVAILABLE;
  private long descriptorsExhaustedUntilMillis;
  private long corruptReadsUntilMillis;
  private boolean draining;

  SimulatedWorker(World world, int slotCount) {
    this.world = world;
    this.process = new PausableExecutor(world.loop);
    this.address = new WorkerAddress("worker-" + world.allocateId(), "simulated", 0);
    this.slotCount = slotCount;
    process.scheduleAction(0, this::followLeader);
    process.repeatAction(world.config.heartbeatIntervalMillis(), this::sendHeartbeat);
  }

  public String getId() {
    return address.workerId();
  }

  private void sendHeartbeat() {
    followLeader();
    sendMessage(
        new WorkerMessage.Heartbeat(
            1000L * segments.size(),
            isDiskFull() ? 0 : Long.MAX_VALUE,
            0,
            batches.values().stream()
                .filter(SimulatedBatch::isStarted)
                .map(SimulatedBatch::getProgress)
                .toList()));
  }

  /** Moves to the leader of the highest epoch, and never to an older one. */
  private void followLeader() {
    SimulatedCoordinator leader = world.findLeader();
    if (leader == null
        || leader.getEpoch() < highestEpoch
        || (connection != null && connection.leader.getEpoch() >= leader.getEpoch())) {
      return;
    }
    resetConnection();
    dropPrefetches(_ -> true);
    connection = leader.acceptConnection(this);
    highestEpoch = leader.getEpoch();
    sendMessage(
        new WorkerMessage.Register(
            address,
            0,
            slotCount,
            1L << 30,
            highestEpoch,
            draining,
            List.copyOf(jobIds),
            List.copyOf(endedJobIds),
            segments.values().stream().map(ProducedData::getBatch).toList(),
            List.copyOf(batches.keySet())));
  }

  void handleClosedConnection(ControlConnection closed) {
    if (closed.equals(connection)) {
      connection = null;
      followLeader();
    }
  }

  void sendMessage(WorkerMessage message) {
    if (connection != null) {
      connection.sendToLeader(message);
    }
  }

  void receiveMessage(ControlConnection source, CoordinatorMessage message) {
    process.runAction(
        () -> {
          if (source.equals(connection)) {
            applyMessage(message);
          }
        });
  }

  private void applyMessage(CoordinatorMessage message) {
    switch (message) {
      case CoordinatorMessage.Registered _, CoordinatorMessage.ReleaseStageAttempt _ -> {}
      case CoordinatorMessage.StartJob start -> {
        jobIds.add(start.jobId());
        plansByJobId.put(start.jobId(), start.plan());
      }
      case CoordinatorMessage.UpdateSegments update -> {
        checkJobStarted(update.stage());
        segmentLists.computeIfAbsent(update.stage(), _ -> new SegmentList()).applyUpdate(update);
      }
      case CoordinatorMessage.PrefetchPartitions prefetch -> {
        checkJobStarted(prefetch.stage());
        Violation.checkThat(
            segmentLists.containsKey(prefetch.stage()), "%s precedes its segment list", prefetch);
        prefetches.remove(prefetch.stage());
        if (prefetch.partitions().getTaskCount() > 0) {
          prefetches.put(prefetch.stage(), SimulatedPrefetch.createOwned(world, this, prefetch));
        }
      }
      case CoordinatorMessage.BypassWorkers bypass -> {
        checkJobStarted(bypass.stage());
        Violation.checkThat(
            segmentLists.containsKey(bypass.stage()), "%s precedes its segment list", bypass);
        Objects.requireNonNull(segmentLists.get(bypass.stage()))
            .setBypassedWorkers(bypass.workerIds());
      }
      case CoordinatorMessage.RelayPartitions relay -> {
        checkJobStarted(relay.stage());
        Violation.checkThat(
            segmentLists.containsKey(relay.stage()), "%s precedes its segment list", relay);
        relayCaches.remove(relay.stage());
        relayRoutes.remove(relay.stage());
        if (relay.grid() != null) {
          RelayRoutes routes = new RelayRoutes(relay.grid(), address);
          relayRoutes.put(relay.stage(), routes);
          PrefetchPart part = routes.findRelayedPart();
          if (part != null) {
            relayCaches.put(relay.stage(), new SimulatedPrefetch(world, this, relay.stage(), part));
          }
        }
      }
      case CoordinatorMessage.RunBatch run -> {
        checkJobStarted(run.batch().stage());
        Violation.checkThat(
            segmentLists.keySet().containsAll(run.inputs()),
            "%s precedes the segment lists of its inputs",
            run);
        batches.put(run.batch(), new SimulatedBatch(world, this, run));
        startBatches();
      }
      case CoordinatorMessage.CancelBatch cancel -> dropBatches(cancel.batch()::equals);
      case CoordinatorMessage.CheckpointSegments request ->
          request.segments().forEach(this::startCheckpoint);
      case CoordinatorMessage.CancelCheckpoints cancel ->
          cancel.segments().forEach(id -> cancellationCounts.merge(id, 1, Integer::sum));
      case CoordinatorMessage.CopySegment copy ->
          process.scheduleAction(world.drawOperationMillis(), () -> copySegment(copy));
      case CoordinatorMessage.VerifySegment verify ->
          process.scheduleAction(
              world.drawOperationMillis(), () -> verifySegment(verify.segment()));
      case CoordinatorMessage.ProbeConnections probe -> probeConnections(probe);
      case CoordinatorMessage.FreeSegments free ->
          free.segments().forEach(id -> segments.remove(world.getSegmentKey(id)));
      case CoordinatorMessage.DropStageAttempt drop -> {
        dropBatches(id -> id.stage().equals(drop.stage()));
        segmentLists.remove(drop.stage());
        dropPrefetches(drop.stage()::equals);
      }
      case CoordinatorMessage.EndJob end -> {
        if (jobIds.remove(end.jobId())) {
          endedJobIds.add(end.jobId());
        }
        dropBatches(id -> id.stage().jobId().equals(end.jobId()));
        segmentLists.keySet().removeIf(attempt -> attempt.jobId().equals(end.jobId()));
        dropPrefetches(attempt -> attempt.jobId().equals(end.jobId()));
      }
      case CoordinatorMessage.Shutdown _ -> {
        world.countEvent(Counter.DRAINED_WORKER);
        killProcess();
      }
    }
  }

  private void checkJobStarted(StageAttempt attempt) {
    Violation.checkThat(
        jobIds.contains(attempt.jobId()), "A message about %s precedes its StartJob", attempt);
  }

  private void dropBatches(Predicate<BatchId> filter) {
    segments.values().removeIf(output -> filter.test(output.getBatch()));
    batches.forEach(
        (id, batch) -> {
          if (filter.test(id)) {
            batch.cancelBatch();
          }
        });
  }

  private void startBatches() {
    int usedSlotCount = 0;
    for (SimulatedBatch batch : batches.values()) {
      if (batch.isImmediate() || usedSlotCount++ < slotCount) {
        batch.startBatch();
      }
    }
  }

  /** Ends a batch with its one terminal report. */
  void finishBatch(BatchId id, WorkerMessage report) {
    batches.remove(id);
    sendMessage(report);
    startBatches();
  }

  void addSegment(ProducedData output) {
    segments.put(world.getSegmentKey(output.getBatch()), output);
  }

  @Nullable ProducedData findSegment(BatchId id) {
    return segments.get(world.getSegmentKey(id));
  }

  /** An upload that has read its segment may complete even if it is cancelled meanwhile. */
  private void startCheckpoint(BatchId id) {
    ProducedData output = findSegment(id);
    int cancellationCount = cancellationCounts.getOrDefault(id, 0);
    Consumer<WorkerMessage> reporter =
        report -> {
          if (cancellationCounts.getOrDefault(id, 0) == cancellationCount) {
            sendMessage(report);
          }
        };
    process.scheduleAction(
        world.drawOperationMillis(),
        () -> {
          ErrorCode localFailure = findLocalFailure(id, true);
          if (localFailure != null) {
            reporter.accept(new WorkerMessage.CheckpointFailed(id, localFailure, "injected"));
          } else if (output == null || world.drawChance(world.faultRates.batchFailure())) {
            ErrorCode code =
                output == null ? ErrorCode.SEGMENT_UNAVAILABLE : ErrorCode.STORE_UNAVAILABLE;
            reporter.accept(new WorkerMessage.CheckpointFailed(id, code, "injected"));
          } else if (world.capacity.refusesWrite()) {
            reporter.accept(
                new WorkerMessage.CheckpointFailed(
                    id, ErrorCode.STORE_UNAVAILABLE, StoreCapacity.ERROR_MESSAGE));
          } else {
            world.copiedSegments.add(id);
            world.warehouse.writeObject(world.getSegmentKey(id), output);
            reporter.accept(new WorkerMessage.CheckpointSucceeded(id));
          }
        });
  }

  private void probeConnections(CoordinatorMessage.ProbeConnections probe) {
    WorkerMessage.ConnectionsProbed answer =
        ProbeAnswers.createAnswer(
            probe,
            peerId -> {
              SimulatedWorker peer = world.findWorker(peerId);
              return peer != null && canReach(peer);
            },
            world.loop.getNowMillis() >= storeFailureUntilMillis);
    process.scheduleAction(ProbeAnswers.getDelayMillis(probe, answer), () -> sendMessage(answer));
  }

  private void verifySegment(BatchId id) {
    boolean damaged = findSegment(id) == null;
    if (!damaged) {
      world.countEvent(Counter.REFUTED_DAMAGE);
    }
    sendMessage(new WorkerMessage.SegmentVerified(id, damaged));
  }

  /** Returns the error with which this worker's environment fails work on a batch, or null. */
  @Nullable ErrorCode findLocalFailure(BatchId id, boolean usesStore) {
    ErrorCode code = null;
    if (areDescriptorsExhausted()) {
      code = usesStore ? ErrorCode.STORE_UNAVAILABLE : ErrorCode.DISK_FULL;
    } else if (usesStore && world.loop.getNowMillis() < storeFailureUntilMillis) {
      code = storeFailureCode;
    }
    if (code == ErrorCode.ACCESS_DENIED) {
      world.getClient(id.stage().jobId()).recordAccessDenied(getId());
    }
    return code;
  }

  private boolean areDescriptorsExhausted() {
    return world.loop.getNowMillis() < descriptorsExhaustedUntilMillis;
  }

  boolean hasCorruptReads() {
    return world.loop.getNowMillis() < corruptReadsUntilMillis;
  }

  /** Returns whether a fetch from a peer fails at once, because either side cannot open a file. */
  boolean isFetchRefused(SimulatedWorker source) {
    return areDescriptorsExhausted() || source.areDescriptorsExhausted();
  }

  private void copySegment(CoordinatorMessage.CopySegment copy) {
    boolean possible = jobIds.contains(copy.segment().stage().jobId()) && !isDiskFull();
    ProducedData output = possible ? downloadSegment(copy) : null;
    if (output != null) {
      addSegment(output);
      world.copiedSegments.add(copy.segment());
      world.countEvent(copy.source() == null ? Counter.RESTORED_CHECKPOINT : Counter.PEER_COPY);
    }
    boolean damaged =
        possible
            && output == null
            && copy.source() == null
            && findLocalFailure(copy.segment(), true) == null;
    sendMessage(
        damaged
            ? new WorkerMessage.CheckpointDamaged(copy.segment())
            : new WorkerMessage.CopyFinished(copy.segment(), output != null));
  }

  private @Nullable ProducedData downloadSegment(CoordinatorMessage.CopySegment copy) {
    if (copy.source() == null) {
      return findLocalFailure(copy.segment(), true) == null && !hasCorruptReads()
          ? world.warehouse.findCheckpoint(copy.segment())
          : null;
    }
    SimulatedWorker source = world.findWorker(copy.source().workerId());
    return source != null && canReach(source) && !isFetchRefused(source) && !hasCorruptReads()
        ? source.findSegment(copy.segment())
        : null;
  }

  boolean isDiskFull() {
    return world.loop.getNowMillis() < diskFullUntilMillis;
  }

  boolean canReach(SimulatedWorker source) {
    return source.process.isRunning()
        && world.loop.getNowMillis() >= partitionEndMillis.getOrDefault(source, Long.MIN_VALUE);
  }

  /** Returns the batches that have a slot, or those that wait for one. */
  List<BatchId> listBatches(boolean started) {
    return batches.values().stream()
        .filter(batch -> batch.isStarted() == started && !batch.isCancelled())
        .map(SimulatedBatch::getId)
        .toList();
  }

  boolean isDraining() {
    return draining;
  }

  public boolean hasRunningBatch() {
    return !batches.isEmpty();
  }

  /** Returns whether it holds nothing of any job. */
  boolean isEmpty() {
    return jobIds.isEmpty()
        && segments.isEmpty()
        && batches.isEmpty()
        && prefetches.isEmpty()
        && relayRoutes.isEmpty();
  }

  /** Like SIGKILL: its connections are reset and its disk is lost. */
  public void killProcess() {
    resetConnection();
    cutPower();
  }

  /** The machine vanishes, and nobody is told. */
  public void cutPower() {
    process.stopForever();
    segments.values().forEach(output -> world.destroyedSegments.add(output.getBatch()));
    world.workers.remove(this);
    if (connection != null) {
      connection.closeConnection(false);
    }
  }

  public void pauseProcess(long durationMillis) {
    process.pauseFor(durationMillis);
  }

  public void resetConnection() {
    if (connection != null) {
      connection.closeConnection(true);
    }
  }

  /** Like SIGTERM, with a kill at the end of the notice. */
  public void startDrain(long noticeMillis) {
    draining = true;
    process.runAction(() -> sendMessage(new WorkerMessage.Draining()));
    world.loop.scheduleAction(noticeMillis, this::killProcess);
  }

  /** Stalls one direction of the control connection. */
  public void partitionFromLeader(boolean towardLeader, long durationMillis) {
    if (connection != null) {
      (towardLeader ? connection.linkToLeader : connection.linkToWorker).pauseFor(durationMillis);
    }
  }

  /** Makes this worker's fetches from a peer fail; the peer's fetches from it still work. */
  public void partitionFromPeer(SimulatedWorker source, long durationMillis) {
    partitionEndMillis.put(source, world.loop.getNowMillis() + durationMillis);
  }

  public void fillDisk(long durationMillis) {
    diskFullUntilMillis = world.loop.getNowMillis() + durationMillis;
  }

  /** Fails this worker's requests to the store with ACCESS_DENIED or STORE_UNAVAILABLE. */
  public void failStoreRequests(ErrorCode code, long durationMillis) {
    storeFailureCode = code;
    storeFailureUntilMillis = world.loop.getNowMillis() + durationMillis;
  }

  /** Fails all that needs a new file or connection. The control connection stays open. */
  public void exhaustDescriptors(long durationMillis) {
    descriptorsExhaustedUntilMillis = world.loop.getNowMillis() + durationMillis;
  }

  /** Makes the intact segments that this worker fetches fail their checksums. */
  public void corruptReads(long durationMillis) {
    corruptReadsUntilMillis = world.loop.getNowMillis() + durationMillis;
  }

  /** Deletes each local segment with a probability, and all prefetched slices. */
  public void damageSegments(double probability) {
    for (ProducedData output : List.copyOf(segments.values())) {
      if (world.drawChance(probability)) {
        segments.remove(world.getSegmentKey(output.getBatch()));
        world.destroyedSegments.add(output.getBatch());
      }
    }
    prefetches.clear();
    relayCaches.clear();
  }

  private void dropPrefetches(Predicate<StageAttempt> filter) {
    Stream.of(prefetches, relayCaches, relayRoutes).forEach(map -> map.keySet().removeIf(filter));
  }

  JobPlan getPlan(String jobId) {
    return Objects.requireNonNull(plansByJobId.get(jobId));
  }
}
