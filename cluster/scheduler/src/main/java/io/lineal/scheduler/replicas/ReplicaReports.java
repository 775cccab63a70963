package io.lineal.scheduler.replicas;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.FullStoreErrors;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.WorkerMessage;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.api.Protection;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.effects.Outbox;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.jobs.TimelineKind;
import io.lineal.scheduler.policy.CopySpeeds;
import io.lineal.scheduler.state.Segment;
import io.lineal.scheduler.workers.Execution;
import io.lineal.scheduler.workers.RegisteredWorker;
import java.util.LinkedHashSet;
import java.util.Set;

/** Records what workers report about copies of segments: their completion, failure and damage. */
public final class ReplicaReports {
  public static final long RETRY_DELAY_MILLIS = 1000;

  private final SchedulerConfig config;
  private final Outbox outbox;
  private final Timers timers;
  private final RunningJobs jobs;
  private final ReplicaMap replicas;
  private final CheckpointScopes scopes;
  private final CopySpeeds copySpeeds;

  public ReplicaReports(
      SchedulerConfig config,
      Outbox outbox,
      Timers timers,
      RunningJobs jobs,
      ReplicaMap replicas,
      CheckpointScopes scopes,
      CopySpeeds copySpeeds) {
    this.config = config;
    this.outbox = outbox;
    this.timers = timers;
    this.jobs = jobs;
    this.replicas = replicas;
    this.scopes = scopes;
    this.copySpeeds = copySpeeds;
  }

  public void recordCheckpoint(RegisteredWorker worker, BatchId id) {
    boolean wasRequired = replicas.getWorker(worker).uploads.remove(id) != null;
    replicas.getWorker(worker).lastUploadMillis = timers.getNowMillis();
    worker.recordStoreSuccess(timers.getNowMillis());
    copySpeeds.finishUpload(id, timers.getNowMillis());
    StageRuntime run = jobs.findCurrentRun(id.stage());
    Segment segment = run == null ? null : run.findAcceptedSegment(id);
    if (run == null || segment == null) {
      replicas.addObsoleteCheckpoint(id);
      return;
    }
    // A late or repeated report may concern the objects that are being deleted.
    if (segment.checkpointed()
        || (!wasRequired && run.replication.deletedCheckpoints.contains(id))) {
      return;
    }
    changeCheckpoint(run, segment, true);
    for (RegisteredWorker holder : replicas.getStage(run).getHolders(segment)) {
      WorkerReplicas.Upload upload = replicas.getWorker(holder).uploads.remove(id);
      if (upload != null
          && upload.lastError != null
          && !FullStoreErrors.isFullStore(upload.lastError)) {
        run.job.exclusions.tryExcludeWorker(holder, upload.lastError);
      }
    }
    if (run.attempt.isFullyCheckpointed()) {
      run.job.markChanged();
    }
  }

  public void recordUploadFailure(RegisteredWorker worker, WorkerMessage.CheckpointFailed failure) {
    BatchId id = failure.segment();
    WorkerReplicas.Upload upload = replicas.getWorker(worker).uploads.get(id);
    if (upload == null) {
      return;
    }
    StageRuntime run = jobs.getHeldRun(id);
    if (!FullStoreErrors.isFullStore(failure.message())) {
      run.job.setLastError(
          "a checkpoint on worker " + worker.getId() + " failed: " + failure.message());
    }
    if (failure.code() == ErrorCode.SEGMENT_UNAVAILABLE) {
      replicas.getStage(run).discardReplica(run.getHeldSegment(id), worker);
      return;
    }
    upload.lastError = failure.code() + ": " + failure.message();
    // An unavailable store is retried, and is never a loss.
    timers.scheduleAction(
        RETRY_DELAY_MILLIS,
        () -> {
          upload.inFlight = false;
          replicas.markChanged(id);
        });
  }

  /** Records the target as a holder, or its file as obsolete if the segment is not accepted. */
  public void recordPeerCopy(StageRuntime run, PeerCopies.Copy copy) {
    if (copy.source() != null) {
      replicas.getWorker(copy.source()).lastPeerCopyMillis = timers.getNowMillis();
    }
    Segment segment = run.findAcceptedSegment(copy.segment());
    if (segment == null) {
      replicas.addObsoleteFile(run.job, copy.target(), copy.segment());
    } else {
      StageReplicas stage = replicas.getStage(run);
      long byteCount = segment.sizes().sumBytes();
      long durationMillis = timers.getNowMillis() - copy.startMillis();
      if (copy.source() == null) {
        stage.removeDamageReporters(segment.id());
        if (stage.getStoreOnlySegments().contains(segment.id())) {
          stage.getRestores().getTimes().addRestore(byteCount, durationMillis);
        }
      } else {
        copySpeeds.addPeerCopy(run.getId(), byteCount, durationMillis);
      }
      stage.addHolder(segment, copy.target());
    }
  }

  /** Requires the store for a segment whose copy to a peer failed, if its source still has it. */
  public void recordPeerCopyFailure(PeerCopies.Copy copy) {
    BatchId id = copy.segment();
    StageRuntime run = jobs.findCurrentRun(id.stage());
    RegisteredWorker source = copy.source();
    if (run == null || source == null) {
      return;
    }
    Execution execution = source.getExecutions().get(id.executionId());
    if (replicas.getSegments(source).contains(id)) {
      replicas.requireUpload(run, run.getHeldSegment(id), source);
    } else if (execution != null && execution.findReport() != null) {
      replicas.addHeldBatch(execution, false);
    }
  }

  /**
   * Drops the checkpoint once a quorum of workers has reported it, and returns whether it did. A
   * checkpoint has no holder to ask, and may be the last copy (invariant 8). Until then, {@link
   * CheckpointDownloads} has further workers read it.
   */
  public boolean recordDamagedCheckpoint(
      StageRuntime run, Segment segment, RegisteredWorker reporter) {
    StageReplicas stage = replicas.getStage(run);
    replicas.markChanged(segment.id());
    if (!run.job.exclusions.containsQuorum(stage.addDamageReporter(segment, reporter))) {
      return false;
    }
    announceDamage(run, segment, "in the store");
    dropCheckpoint(run, segment);
    run.job
        .getRuns()
        .forEach(other -> other.failures.forgetFailures(ErrorCode.SEGMENT_UNAVAILABLE));
    return true;
  }

  /** Stops counting a segment's checkpoint as a copy. */
  void dropCheckpoint(StageRuntime run, Segment segment) {
    replicas.getStage(run).removeDamageReporters(segment.id());
    changeCheckpoint(run, segment, false);
    run.job.markChanged();
  }

  /** The reader or the network may have corrupted what it read, so only the holder decides. */
  public void requestVerification(
      StageRuntime run, Segment segment, RegisteredWorker holder, RegisteredWorker reader) {
    if (!config.isEnabled(Protection.HOLDER_CONFIRMATION)) {
      discardDamagedReplica(run, segment, holder);
      return;
    }
    Set<RegisteredWorker> readers =
        replicas
            .getWorker(holder)
            .verifications
            .computeIfAbsent(segment.id(), _ -> new LinkedHashSet<>());
    if (readers.isEmpty()) {
      run.job.channel.sendAfterDecisions(
          holder, new CoordinatorMessage.VerifySegment(segment.id()));
    }
    readers.add(reader);
  }

  /** Returns the readers whose reports of damage the holder has refuted. */
  public Set<RegisteredWorker> recordVerification(
      RegisteredWorker holder, WorkerMessage.SegmentVerified verification) {
    BatchId id = verification.segment();
    Set<RegisteredWorker> readers = replicas.getWorker(holder).verifications.remove(id);
    if (readers != null && verification.damaged()) {
      StageRuntime run = jobs.getHeldRun(id);
      discardDamagedReplica(run, run.getHeldSegment(id), holder);
    }
    return readers == null || verification.damaged() ? Set.of() : readers;
  }

  private void discardDamagedReplica(StageRuntime run, Segment segment, RegisteredWorker holder) {
    announceDamage(run, segment, "on worker " + holder.getId());
    replicas.getStage(run).discardReplica(segment, holder);
    // The loss rate counts only workers, so a failing disk would cause repairs without end.
    scopes.enableCheckpointing(run.job, "a segment is damaged");
  }

  private static void announceDamage(StageRuntime run, Segment segment, String location) {
    run.job.addTimelineEvent(
        TimelineKind.COPY_DAMAGED,
        run.stage.getId(),
        "The copy of segment %s %s is missing or corrupt."
            .formatted(segment.id().executionId(), location));
  }

  private void changeCheckpoint(StageRuntime run, Segment segment, boolean readable) {
    outbox.emitRecord(new LogRecord.CheckpointChanged(run.job.getId(), segment.id(), readable));
    replicas.getStage(run).updateAvailability(run.getHeldSegment(segment.id()));
  }
}
