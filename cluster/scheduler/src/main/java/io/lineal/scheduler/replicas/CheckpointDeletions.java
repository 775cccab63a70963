package io.lineal.scheduler.replicas;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.FullStoreErrors;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.settings.RecoverySettings;
import io.lineal.core.task.ExecutionId;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.effects.Outbox;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.jobs.TimelineKind;
import io.lineal.scheduler.policy.RetentionPolicy;
import io.lineal.scheduler.state.Segment;
import io.lineal.scheduler.workers.RegisteredWorker;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the checkpoints of running jobs: those that nothing can need, and on a full store those
 * that only save time. A deletion may apply late, twice or never, because a missing checkpoint is
 * detected like a damaged one. See journal/bounded-storage.md.
 */
public final class CheckpointDeletions {
  /** A store that refuses writes for this many leases loses the nondeterministic copies too. */
  private static final int FULL_STORE_LEASE_COUNT = 3;

  /** Exceeds the time for which a store retries a request that began while it was full. */
  private static final int LATE_FAILURE_LEASE_COUNT = 5;

  /** A period in which the store has refused writes without a pause of several leases. */
  private record FullPeriod(
      long startMillis, long lastReviewMillis, boolean includesNondeterministic) {}

  private final SchedulerConfig config;
  private final Outbox outbox;
  private final Timers timers;
  private final RunningJobs jobs;
  private final ReplicaMap replicas;
  private final ReplicaReports reports;

  /** Each deletion lists the job's checkpoints, so those of unaccepted batches join the next. */
  private final Map<JobRuntime, List<ExecutionId>> pendingIds = new HashMap<>();

  private @Nullable FullPeriod fullPeriod;
  private long lastWriteMillis = Long.MIN_VALUE;

  public CheckpointDeletions(
      SchedulerConfig config,
      Outbox outbox,
      Timers timers,
      RunningJobs jobs,
      ReplicaMap replicas,
      ReplicaReports reports) {
    this.config = config;
    this.outbox = outbox;
    this.timers = timers;
    this.jobs = jobs;
    this.replicas = replicas;
    this.reports = reports;
  }

  void addUnacceptedBatch(BatchId id) {
    JobRuntime job = jobs.findJob(id.stage().jobId());
    if (job != null) {
      pendingIds.computeIfAbsent(job, _ -> new ArrayList<>()).add(id.executionId());
    }
  }

  /** Follows a rollback, or the end of a job, whose cleanup deletes everything. */
  void deleteRemovedStage(StageRuntime run) {
    if (!jobs.isRunning(run.job)) {
      pendingIds.remove(run.job);
    } else if (run.attempt.getCheckpointedTaskCount() > 0) {
      deleteWhenDurable(run.job, run.attempt.getSegments());
    }
  }

  void deleteObsoleteStage(StageRuntime run) {
    if (run.attempt.getCheckpointedTaskCount() > 0) {
      deleteWhenDurable(run.job, dropCheckpoints(run, List.copyOf(run.attempt.getSegments())));
    }
  }

  /** While some writes succeed, the refusals of others justify no risk of a rollback. */
  public void recordSuccessfulWrite() {
    lastWriteMillis = timers.getNowMillis();
  }

  /**
   * Returns a worker's error message, marked if the store was full so recently that this is the
   * likely cause. A disk that fills during an upload can reset its connection without a reply.
   */
  public String explainFailure(ErrorCode code, String message) {
    return code == ErrorCode.STORE_UNAVAILABLE
            && !FullStoreErrors.isFullStore(message)
            && fullPeriod != null
            && timers.getNowMillis() - fullPeriod.lastReviewMillis()
                < LATE_FAILURE_LEASE_COUNT * config.lossTimeoutMillis()
        ? FullStoreErrors.formatMessage(message)
        : message;
  }

  /** Handles a write of any job, or of the log, that the store has refused for lack of space. */
  public void handleFullStore(String message) {
    long nowMillis = timers.getNowMillis();
    long timeoutMillis = FULL_STORE_LEASE_COUNT * config.lossTimeoutMillis();
    FullPeriod previous = fullPeriod;
    if (previous != null
        && nowMillis - previous.lastReviewMillis() < config.lossTimeoutMillis() / 2) {
      return;
    }
    boolean isNew = previous == null || nowMillis - previous.lastReviewMillis() > timeoutMillis;
    long startMillis = isNew ? nowMillis : Objects.requireNonNull(previous).startMillis();
    boolean includesNondeterministic =
        nowMillis - Math.max(startMillis, lastWriteMillis) >= timeoutMillis;
    fullPeriod = new FullPeriod(startMillis, nowMillis, includesNondeterministic);
    for (JobRuntime job : jobs.getJobs()) {
      job.setLastError("a write was refused: " + message);
      if (isNew) {
        job.addTimelineEvent(TimelineKind.STORE_FULL, null, "A write was refused: " + message);
      }
      // A new leader knows neither the holders nor the needs yet.
      if (!job.isAwaitingRegistrations()) {
        freeSpace(job, includesNondeterministic);
      }
    }
  }

  /**
   * The log may be in the same store, so the checkpoints of deterministic stages are deleted before
   * their records are durable. A later leader that still lists them recomputes their tasks.
   */
  private void freeSpace(JobRuntime job, boolean includesNondeterministic) {
    List<ExecutionId> recomputableIds = new ArrayList<>();
    List<Segment> otherSegments = new ArrayList<>();
    for (StageRuntime run : job.getRuns()) {
      if (run.replication.isObsolete() || mayAbandon(run, includesNondeterministic)) {
        abandonCopies(run);
        List<Segment> segments =
            run.attempt.getSegments().stream()
                .filter(segment -> !run.isNeeded() || hasLastingHolder(run, segment))
                .toList();
        cancelUploads(run, segments);
        List<Segment> dropped = dropCheckpoints(run, segments);
        if (run.stage.isDeterministic() && !run.isSharedAcrossCommits()) {
          dropped.forEach(segment -> recomputableIds.add(segment.id().executionId()));
        } else {
          otherSegments.addAll(dropped);
        }
      }
    }
    if (!recomputableIds.isEmpty()) {
      outbox.issueNow(new Command.DeleteCheckpoints(job.state.getSubmission(), recomputableIds));
    }
    deleteWhenDurable(job, otherSegments);
  }

  private static boolean mayAbandon(StageRuntime run, boolean includesNondeterministic) {
    return run.stage.isDeterministic()
        ? RetentionPolicy.hasOptionalCheckpoints(run.job.state, run.stage)
        : includesNondeterministic
            && RetentionPolicy.hasRevocableCheckpoints(run.job.state, run.stage);
  }

  /**
   * Returns the deletions that a revocation of all revocable checkpoints would justify. There are
   * none before the store has stayed full, or while one such checkpoint is kept as a last copy.
   */
  public List<Command.DeleteCheckpoints> listRevokedDeletions() {
    if (fullPeriod == null
        || !fullPeriod.includesNondeterministic()
        || timers.getNowMillis() - fullPeriod.lastReviewMillis() > config.lossTimeoutMillis()) {
      return List.of();
    }
    List<Command.DeleteCheckpoints> commands = new ArrayList<>();
    for (JobRuntime job : jobs.getJobs()) {
      if (!RetentionPolicy.createRevocations(job.state).isEmpty()) {
        return List.of();
      }
      List<ExecutionId> ids =
          job.getRuns().stream()
              .filter(run -> RetentionPolicy.hasRevocableCheckpoints(job.state, run.stage))
              .flatMap(run -> run.replication.deletedCheckpoints.stream())
              .map(BatchId::executionId)
              .toList();
      if (!ids.isEmpty() && job.state.findStopRequest() == null) {
        commands.add(new Command.DeleteCheckpoints(job.state.getSubmission(), ids));
      }
    }
    return commands;
  }

  private void abandonCopies(StageRuntime run) {
    boolean usesOnlyPeers =
        run.job.checkpointTarget == RecoverySettings.CheckpointTarget.PEER
            && CheckpointTargets.mayUsePeers(run);
    boolean usesStore = run.isNeeded() || run.attempt.getCheckpointedTaskCount() > 0;
    if (CheckpointScopes.isCheckpointed(run)
        && !run.replication.isObsolete()
        && usesStore
        && !usesOnlyPeers) {
      run.replication.abandoned = true;
      run.attempt.getSegments().forEach(replicas.getStage(run)::indexUncopiedSegment);
      run.job.addTimelineEvent(
          TimelineKind.STORE_FULL,
          run.stage.getId(),
          "Deleting the stage's checkpoints, because the store is full. The loss of a worker can now cause a "
              + (run.stage.isDeterministic() ? "recomputation." : "rollback."));
    }
  }

  /** A slow, draining or partitioned holder is about to be replaced by the checkpoint. */
  private boolean hasLastingHolder(StageRuntime run, Segment segment) {
    StageReplicas stage = replicas.getStage(run);
    return stage.getHolders(segment).stream()
        .anyMatch(
            holder ->
                stage.isPrompt(segment, holder)
                    && holder.isReachable()
                    && !holder.hasCondition(RegisteredWorker.Condition.DRAINING));
  }

  /** A cancellation deletes nothing, so it waits for no record. */
  void cancelUploads(StageRuntime run, Collection<Segment> segments) {
    Map<RegisteredWorker, List<BatchId>> idsByHolder = new LinkedHashMap<>();
    for (Segment segment : segments) {
      for (RegisteredWorker holder : replicas.getStage(run).getHolders(segment)) {
        if (replicas.getWorker(holder).uploads.remove(segment.id()) != null) {
          idsByHolder.computeIfAbsent(holder, _ -> new ArrayList<>()).add(segment.id());
        }
      }
    }
    idsByHolder.forEach(
        (holder, ids) ->
            outbox.issueNow(
                new Command.SendMessage(
                    List.of(holder.getConnectionId()),
                    new CoordinatorMessage.CancelCheckpoints(ids))));
  }

  /**
   * Returns the segments whose objects are to be deleted. Where no rollback can follow, that
   * includes the parts of failed uploads, and repeats failed deletions. A stage that may still be
   * copied is excepted, because the deletion could overtake its upload.
   */
  private List<Segment> dropCheckpoints(StageRuntime run, List<Segment> segments) {
    List<Segment> dropped = segments.stream().filter(Segment::checkpointed).toList();
    List<Segment> deleted =
        (run.stage.isDeterministic() && run.replication.abandoned) || run.replication.isObsolete()
            ? segments
            : dropped;
    deleted.forEach(segment -> run.replication.deletedCheckpoints.add(segment.id()));
    dropped.forEach(segment -> reports.dropCheckpoint(run, segment));
    return deleted;
  }

  private void deleteWhenDurable(JobRuntime job, Collection<Segment> segments) {
    List<ExecutionId> ids = Objects.requireNonNullElseGet(pendingIds.remove(job), ArrayList::new);
    segments.forEach(segment -> ids.add(segment.id().executionId()));
    if (!ids.isEmpty()) {
      job.channel.issueCommand(new Command.DeleteCheckpoints(job.state.getSubmission(), ids));
    }
  }
}
