package io.lineal.worker;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.BatchProgress;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.CoordinatorMessage.BypassWorkers;
import io.lineal.core.message.CoordinatorMessage.CancelBatch;
import io.lineal.core.message.CoordinatorMessage.CancelCheckpoints;
import io.lineal.core.message.CoordinatorMessage.CheckpointSegments;
import io.lineal.core.message.CoordinatorMessage.CopySegment;
import io.lineal.core.message.CoordinatorMessage.DropStageAttempt;
import io.lineal.core.message.CoordinatorMessage.EndJob;
import io.lineal.core.message.CoordinatorMessage.FreeSegments;
import io.lineal.core.message.CoordinatorMessage.PrefetchPartitions;
import io.lineal.core.message.CoordinatorMessage.ProbeConnections;
import io.lineal.core.message.CoordinatorMessage.Registered;
import io.lineal.core.message.CoordinatorMessage.RelayPartitions;
import io.lineal.core.message.CoordinatorMessage.ReleaseStageAttempt;
import io.lineal.core.message.CoordinatorMessage.RunBatch;
import io.lineal.core.message.CoordinatorMessage.Shutdown;
import io.lineal.core.message.CoordinatorMessage.StartJob;
import io.lineal.core.message.CoordinatorMessage.UpdateSegments;
import io.lineal.core.message.CoordinatorMessage.VerifySegment;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.message.WorkerMessage;
import io.lineal.shuffle.api.StageExchange;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies the leader's commands. One lock covers the jobs, the batches and the channel, so a
 * registration is an exact snapshot: each batch is in it as running, or as a segment, or has
 * failed.
 */
final class WorkerState {
  private static final int MAX_ENDED_JOB_COUNT = 256;

  private final WorkerConfig config;
  private final WorkerResources resources;

  private final Runnable shutdownListener;
  private final SlotPool slots;

  private final Map<String, WorkerJob> jobs = new LinkedHashMap<>();
  private final Deque<String> endedJobIds = new ArrayDeque<>();
  private @Nullable Consumer<WorkerMessage> channel;
  private @Nullable WorkerAddress ownAddress;
  private boolean draining;
  private boolean stopped;

  WorkerState(WorkerConfig config, WorkerResources resources, Runnable shutdownListener) {

    this.config = config;
    this.resources = resources;

    this.shutdownListener = shutdownListener;
    slots =
        new SlotPool(
            config.getSlotCount(),
            resources.memory().getFetchBudget(),
            this::releaseSlot,
            this::finishBatch);
  }

  synchronized void registerWithLeader(
      WorkerAddress address, long highestEpoch, Consumer<WorkerMessage> newChannel) {
    channel = newChannel;
    ownAddress = address;
    // The new leader does not know these caches, and so would never drop them.
    jobs.values().forEach(job -> job.getExchange().stopPrefetching());
    sendMessage(
        new WorkerMessage.Register(
            address,
            ProcessHandle.current().pid(),
            config.getSlotCount(),
            config.memoryBytes(),
            highestEpoch,
            draining,
            List.copyOf(jobs.keySet()),
            List.copyOf(endedJobIds),
            resources.exchange().listSegments(),
            slots.listBatches()));
  }

  synchronized boolean hasJobs() {
    return !jobs.isEmpty();
  }

  synchronized void disconnectFromLeader() {
    channel = null;
  }

  /** Without a leader the message is dropped; the next registration replaces it. */
  synchronized void sendMessage(WorkerMessage message) {
    if (channel != null) {
      channel.accept(message);
    }
  }

  synchronized List<BatchProgress> listProgress(Duration heartbeatInterval) {
    return slots.listProgress(heartbeatInterval);
  }

  /** Returns whether the worker has a job. A later leader learns of the drain by registration. */
  synchronized boolean startDraining() {
    draining = true;
    sendMessage(new WorkerMessage.Draining());
    return !jobs.isEmpty();
  }

  synchronized void applyCommand(CoordinatorMessage command) {
    if (stopped) {
      return;
    }
    switch (command) {
      case Registered _ -> {}
      case StartJob start -> startJob(start);
      case UpdateSegments update -> getStageExchange(update.stage()).updateSegments(update);
      case PrefetchPartitions prefetch ->
          getStageExchange(prefetch.stage())
              .startPrefetching(
                  prefetch, getJob(prefetch.stage()).listConsumedColumns(prefetch.stage()));
      case RelayPartitions relay ->
          getStageExchange(relay.stage())
              .startRelaying(relay, getJob(relay.stage()).listConsumedColumns(relay.stage()));
      case BypassWorkers bypass -> getStageExchange(bypass.stage()).bypassWorkers(bypass);
      case RunBatch run -> addBatch(run);
      case CancelBatch cancel -> {
        slots.cancelBatches(cancel.batch()::equals);
        resources.exchange().deleteSegment(cancel.batch());
      }
      case CheckpointSegments request ->
          request.segments().forEach(id -> startCheckpoint(id, request.urgent()));
      case CancelCheckpoints cancel -> resources.exchange().cancelCheckpoints(cancel.segments());
      case CopySegment copy -> startPeerCopy(copy);
      case VerifySegment verify ->
          Thread.ofVirtual().name("verify-segment").start(() -> verifySegment(verify.segment()));
      case ProbeConnections probe ->
          Thread.ofVirtual().name("probe-connections").start(() -> probeConnections(probe));
      case FreeSegments free -> free.segments().forEach(resources.exchange()::deleteSegment);
      case DropStageAttempt drop -> {
        slots.cancelBatches(id -> id.stage().equals(drop.stage()));
        findJob(drop.stage()).ifPresent(job -> job.dropStage(drop.stage()));
      }
      case ReleaseStageAttempt release ->
          findJob(release.stage()).ifPresent(job -> job.finishStage(release.stage()));
      case EndJob end -> endJob(end.jobId());
      case Shutdown _ -> shutdownListener.run();
    }
  }

  synchronized void endAllJobs() {
    List.copyOf(jobs.keySet()).forEach(this::endJob);
  }

  /** Cancels everything, and waits up to {@code timeout} for the batches to stop. */
  void stopBatches(Duration timeout) throws InterruptedException {
    synchronized (this) {
      stopped = true;
      channel = null;
      endAllJobs();
      slots.shutDown();
    }
    slots.awaitThreads(timeout);
  }

  private void startJob(StartJob start) {
    if (jobs.isEmpty()) {
      // The CPU time of an idle worker belongs to no job.
      resources.cpuClock().discardIdleTime();
    }
    WorkerJob known = jobs.get(start.jobId());
    if (known != null) {
      known.updatePlan(start.plan());
      return;
    }
    jobs.put(
        start.jobId(),
        new WorkerJob(
            start,
            resources,
            resources
                .exchange()
                .openJob(start, Objects.requireNonNull(ownAddress), this::sendMessage)));
  }

  private void addBatch(RunBatch run) {
    if (!slots.hasBatch(run.batch())) {
      slots.addBatch(new BatchExecution(run, getJob(run.batch().stage()), resources));
      updateLoad();
    }
  }

  private void updateLoad() {
    slots.reportLoad(resources.exchange());
  }

  private synchronized void releaseSlot(BatchExecution batch) {
    slots.releaseSlot(batch);
    updateLoad();
  }

  private synchronized void finishBatch(BatchExecution batch, BatchOutcome outcome) {
    slots.finishBatch(batch);
    updateLoad();
    if (outcome.segment() != null) {
      outcome.segment().publisher().run();
    }
    if (batch.isCancelled() && outcome.report() instanceof WorkerMessage.BatchSucceeded success) {
      resources.exchange().deleteSegment(batch.getId());
      sendMessage(
          new WorkerMessage.BatchFailed(
              batch.getId(), ErrorCode.CANCELLED, "The batch was cancelled", success.metrics()));
      return;
    }
    if (outcome.report() instanceof WorkerMessage.BatchFailed failure
        && failure.code() == ErrorCode.DISK_FULL) {
      jobs.values().forEach(job -> job.getExchange().freeDiskSpace());
    }
    sendMessage(outcome.report());
  }

  private void startCheckpoint(BatchId id, boolean urgent) {
    WorkerJob job = getJob(id.stage());
    job.getExchange().startCheckpoint(id, urgent, job::checkMount);
  }

  private void verifySegment(BatchId id) {

    sendMessage(new WorkerMessage.SegmentVerified(id, resources.exchange().detectDamage(id)));
  }

  private void probeConnections(ProbeConnections probe) {
    sendMessage(ConnectionProbe.runProbe(probe, config.security(), resources.store()));
  }

  private void startPeerCopy(CopySegment copy) {
    BatchId id = copy.segment();
    StageExchange stage = getStageExchange(id.stage());
    stage.startCopy(copy, checkpointDamaged -> finishPeerCopy(id, stage, checkpointDamaged));
  }

  private synchronized void finishPeerCopy(
      BatchId id, StageExchange stage, boolean checkpointDamaged) {
    boolean adopted = stage.adoptCopy(id);
    sendMessage(
        checkpointDamaged && !adopted
            ? new WorkerMessage.CheckpointDamaged(id)
            : new WorkerMessage.CopyFinished(id, adopted));
  }

  private void endJob(String jobId) {

    slots.cancelBatches(id -> id.stage().jobId().equals(jobId));
    WorkerJob job = jobs.remove(jobId);
    if (job != null) {
      job.endJob();
      endedJobIds.add(jobId);
      if (endedJobIds.size() > MAX_ENDED_JOB_COUNT) {
        endedJobIds.removeFirst();
      }
    }
    resources.exchange().forgetInactivePeers();
  }

  private StageExchange getStageExchange(StageAttempt stage) {
    return getJob(stage).getExchange().getStage(stage);
  }

  private Optional<WorkerJob> findJob(StageAttempt stage) {
    return Optional.ofNullable(jobs.get(stage.jobId()));
  }

  /** The exception closes the connection, and the next registration resynchronizes both sides. */
  private WorkerJob getJob(StageAttempt stage) {
    return findJob(stage)
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "The leader sent a command for " + stage + " before StartJob"));
  }
}
