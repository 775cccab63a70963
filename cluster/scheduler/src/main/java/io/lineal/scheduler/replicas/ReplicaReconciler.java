package io.lineal.scheduler.replicas;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.PartitionSizes;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.policy.CopySpeeds;
import io.lineal.scheduler.policy.RetentionPolicy;
import io.lineal.scheduler.state.Segment;
import io.lineal.scheduler.workers.Execution;
import io.lineal.scheduler.workers.FailureDetector;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Compares the replicas that exist with those that should, after each event. Every command that
 * copies or frees a segment starts here.
 */
public final class ReplicaReconciler {
  /** Most jobs end within this time of their last task, and their cleanup deletes everything. */
  private static final long DELETION_DELAY_MILLIS = 1000;

  private final Timers timers;
  private final WorkerPool workers;
  private final RunningJobs jobs;
  private final ReplicaMap replicas;
  private final CopySpeeds copySpeeds;
  private final PeerCopies peerCopies;
  private final CheckpointScopes scopes;
  private final CheckpointDeletions deletions;
  private final UploadRelays relays;
  private final CheckpointDownloads restores;
  private final AwaitedRepairs awaitedRepairs;

  public ReplicaReconciler(
      SchedulerConfig config,
      Timers timers,
      WorkerPool workers,
      FailureDetector detector,
      RunningJobs jobs,
      ReplicaMap replicas,
      CopySpeeds copySpeeds,
      PeerCopies peerCopies,
      CheckpointScopes scopes,
      CheckpointDeletions deletions) {
    this.deletions = deletions;
    this.restores =
        new CheckpointDownloads(config, timers, workers, detector, jobs, replicas, peerCopies);
    this.awaitedRepairs = new AwaitedRepairs(workers, jobs, replicas);
    this.timers = timers;
    this.workers = workers;
    this.jobs = jobs;
    this.replicas = replicas;
    this.copySpeeds = copySpeeds;
    this.peerCopies = peerCopies;
    this.scopes = scopes;
    this.relays = new UploadRelays(config, timers, workers, jobs, replicas, peerCopies);
  }

  public void reconcileReplicas() {
    for (ReplicaChanges changes = replicas.takeChanges();
        changes != null;
        changes = replicas.takeChanges()) {
      deleteFiles(changes.obsoleteFiles);
      changes.obsoleteCheckpoints.forEach(deletions::addUnacceptedBatch);
      changes.removedRuns.forEach(deletions::deleteRemovedStage);
      changes.changedJobs.forEach(this::updateCopyTargets);
      changes.changedJobs.forEach(this::freeDispensableStages);
      changes.changedJobs.forEach(scopes::evaluateNewStages);
      changes.fullWorkers.forEach(this::evictSegments);
      changes.heldBatches.forEach(this::copyHeldBatch);
      for (BatchId id : changes.changedSegments) {
        StageRuntime run = jobs.findCurrentRun(id.stage());
        Segment segment = run == null ? null : run.findAcceptedSegment(id);
        if (run == null || segment == null) {
          continue;
        }
        // The first segment gives the stage's size, and the rest of its wave follows at once.
        if (changes.newSegments.contains(id) && run.attempt.getSegments().size() == 1) {
          scopes.evaluatePolicy(run.job);
        }
        if (segment.checkpointed()) {
          restores.verifyReportedDamage(run, id);
        } else {
          copySegment(run, segment, changes.newSegments.contains(id));
        }
      }
    }
  }

  /** Readers learn of the other copies before a file disappears. Each worker gets one message. */
  private void deleteFiles(List<ReplicaChanges.ObsoleteFile> files) {
    Map<JobRuntime, Map<RegisteredWorker, List<BatchId>>> idsByJob = new LinkedHashMap<>();
    for (ReplicaChanges.ObsoleteFile file : files) {
      StageRuntime run = jobs.findCurrentRun(file.id().stage());
      if (run != null) {
        replicas.getStage(run).getPublisher().publishUrgentChanges();
      }
      idsByJob
          .computeIfAbsent(file.job(), _ -> new LinkedHashMap<>())
          .computeIfAbsent(file.worker(), _ -> new ArrayList<>())
          .add(file.id());
    }
    idsByJob.forEach(
        (job, idsByWorker) ->
            idsByWorker.forEach(
                (worker, ids) ->
                    job.channel.sendMessage(worker, new CoordinatorMessage.FreeSegments(ids))));
  }

  /** The one place where an intact replica is given up, which never is the last needed copy. */
  private void freeUnlessNeeded(StageRuntime run, Segment segment, RegisteredWorker holder) {
    // No stage counts as needed during a commit, although later statements may read it.
    boolean keepsAll = run.job.state.isPublishing() || keepsUnneededStages(run.job);
    if (segment.checkpointed() || run.replication.isObsolete() || (!run.isNeeded() && !keepsAll)) {
      replicas.getStage(run).freeReplica(segment, holder);
    }
  }

  /**
   * A stopping job adopts commits of incomplete stages, and keeps their inputs until it ends. A
   * revision may replace a finished stage by one that reads the same inputs.
   */
  private static boolean keepsUnneededStages(JobRuntime job) {
    return job.state.findStopRequest() != null || job.isAwaitingRevision();
  }

  private void updateCopyTargets(JobRuntime job) {
    if (jobs.isRunning(job)) {
      job.getRuns().forEach(run -> replicas.getStage(run).updateCopyTarget());
    }
  }

  private void freeDispensableStages(JobRuntime job) {
    if (!jobs.isRunning(job)) {
      return;
    }
    RetentionPolicy.Stages stages = RetentionPolicy.classifyStages(job.state);
    for (StageRuntime run : job.getRuns()) {
      int stageId = run.stage.getId();
      if (!stages.obsolete().get(stageId) || run.isNeeded() || keepsUnneededStages(job)) {
        run.replication.obsoleteSinceMillis = null;
      } else if (!run.replication.isObsolete()) {
        run.replication.obsoleteSinceMillis = timers.getNowMillis();
        deletions.cancelUploads(run, run.attempt.getSegments());
        run.attempt.getSegments().forEach(replicas.getStage(run)::indexUncopiedSegment);
      }
      if (stages.dispensable().get(stageId)
          && !run.isNeeded()
          && !job.state.isPublishing()
          && !job.isAwaitingRevision()) {
        freeSegments(run);
      }
    }
  }

  private void freeSegments(StageRuntime run) {
    StageReplicas stage = replicas.getStage(run);
    if (stage.hasHolders()) {
      for (Segment segment : run.attempt.getSegments()) {
        List.copyOf(stage.getHolders(segment))
            .forEach(holder -> freeUnlessNeeded(run, segment, holder));
      }
    }
  }

  /**
   * Deletes all copies of the obsolete stages, also those that have arrived since the last call.
   */
  public void freeObsoleteStages() {
    for (JobRuntime job : jobs.getJobs()) {
      for (StageRuntime run : job.getRuns()) {
        Long sinceMillis = run.replication.obsoleteSinceMillis;
        if (sinceMillis != null && timers.getNowMillis() - sinceMillis >= DELETION_DELAY_MILLIS) {
          freeSegments(run);
          deletions.deleteObsoleteStage(run);
        }
      }
    }
  }

  /** Makes room on a disk. What cannot be freed is copied, so that the next call frees it. */
  private void evictSegments(RegisteredWorker worker) {
    replicas.forEachSegment(
        worker,
        (run, segment) -> {
          if (segment.checkpointed() || run.isRecomputable()) {
            freeUnlessNeeded(run, segment, worker);
          }
        });
    replicas.requireAllUploads(worker);
  }

  private void copyHeldBatch(Execution execution, boolean peerAllowed) {
    BatchId id = execution.getBatch();
    RegisteredWorker writer = execution.getWorker();
    if (!writer.getExecutions().containsKey(id.executionId())) {
      return;
    }
    StageRuntime run = jobs.getHeldRun(id);
    if (!peerAllowed
        || !CheckpointTargets.choosePeers(run)
        || !peerCopies.tryStartCopy(run, id, writer, List.of(writer))) {
      sendUpload(run, id, writer);
      startMeasurement(id, Objects.requireNonNull(execution.findReport()).partitionSizes());
    }
  }

  /** Starts the copies that a segment without a checkpoint lacks. */
  private void copySegment(StageRuntime run, Segment segment, boolean justAccepted) {
    StageReplicas stage = replicas.getStage(run);
    RegisteredWorker holder = stage.findHolder(segment);
    if (holder == null || run.replication.isObsolete()) {
      return;
    }
    BatchId id = segment.id();
    boolean alreadyUploading = replicas.getPendingUploads(holder).contains(id);
    if (!alreadyUploading
        && (holder.hasCondition(RegisteredWorker.Condition.DRAINING)
            || (needsCopy(run) && !tryCopyToPeers(run, segment, holder)))) {
      replicas.requireUpload(run, segment, holder);
    }
    for (RegisteredWorker source : stage.getHolders(segment)) {
      WorkerReplicas.Upload upload = replicas.getWorker(source).uploads.get(id);
      if (upload != null && !upload.inFlight) {
        upload.inFlight = true;
        sendUpload(run, id, source);
      }
      // The store that was too slow for the stage may need minutes for a lost worker's share.
      if (upload != null && upload.needsPeerCopy && !peerCopies.isInFlight(id)) {
        upload.needsPeerCopy = false;
        var _ =
            CheckpointTargets.mayUsePeers(run)
                && peerCopies.tryStartCopy(run, id, source, stage.getHolders(segment));
      }
    }
    // Old segments wait for each other, which would make the store look slow.
    if (justAccepted && replicas.getPendingUploads(holder).contains(id)) {
      startMeasurement(id, segment.sizes());
    }
  }

  /** An unneeded deterministic stage serves only repairs, which lineage covers. */
  private static boolean needsCopy(StageRuntime run) {
    return CheckpointScopes.isCheckpointed(run)
        && (run.isNeeded() || !run.stage.isDeterministic() || run.isSharedAcrossCommits());
  }

  /** Returns whether peers hold, or are about to hold, enough copies of the segment. */
  private boolean tryCopyToPeers(StageRuntime run, Segment segment, RegisteredWorker holder) {
    if (!CheckpointTargets.mayUsePeers(run)) {
      return false;
    }
    List<RegisteredWorker> holders = replicas.getStage(run).getHolders(segment);
    return holders.size()
            >= CheckpointTargets.getRequiredHolderCount(run, workers.getConnectedWorkerCount())
        || peerCopies.isInFlight(segment.id())
        || ((holders.size() > 1 || CheckpointTargets.choosePeers(run))
            && peerCopies.tryStartCopy(run, segment.id(), holder, holders));
  }

  public void reviewRepairs() {
    awaitedRepairs.reviewRepairs();
  }

  public void restoreSegments() {
    restores.restoreSegments();
  }

  private static void sendUpload(StageRuntime run, BatchId segment, RegisteredWorker holder) {
    run.job.markLateWritesPossible();
    run.job.channel.sendAfterDecisions(
        holder,
        new CoordinatorMessage.CheckpointSegments(
            List.of(segment), !run.stage.isDeterministic() || run.replication.narrow));
  }

  private void startMeasurement(BatchId segment, PartitionSizes sizes) {
    copySpeeds.startUpload(segment, sizes.sumBytes(), timers.getNowMillis());
  }

  /**
   * Updates the measured speeds with the copies in flight, and moves the uploads that are stuck.
   */
  public void reviewCopies() {
    copySpeeds.measureThroughput(jobs.getCount() == 0, timers.getNowMillis());

    copySpeeds.reviewUploads(this::hasServingUploader, stage -> jobs.findCurrentRun(stage) != null);
    relays.relayUploads();
  }

  private boolean hasServingUploader(BatchId id) {
    StageRuntime run = jobs.findCurrentRun(id.stage());
    Segment segment = run == null ? null : run.findAcceptedSegment(id);
    if (run != null && segment == null) {
      return run.claims.getExecutions(id.tasks()).stream()
          .anyMatch(held -> held.getBatch().equals(id) && held.getWorker().isServing());
    }
    return run != null
        && segment != null
        && replicas.getStage(run).getHolders(segment).stream()
            .anyMatch(
                holder -> holder.isServing() && replicas.getPendingUploads(holder).contains(id));
  }
}
