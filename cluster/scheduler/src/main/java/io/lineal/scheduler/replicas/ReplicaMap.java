package io.lineal.scheduler.replicas;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.settings.RecoverySettings;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.policy.RecomputationCost;
import io.lineal.scheduler.state.Segment;
import io.lineal.scheduler.workers.Execution;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Owns the record of where each accepted segment is, by stage attempt and by worker. It issues no
 * copy or deletion: it collects the changes for {@link ReplicaReconciler}.
 */
public final class ReplicaMap {
  private static final int MAX_DIRECT_READ_COUNT = 16;

  /** All readers ask the same few servers, whose overload would delay the restores too. */
  private static final int MAX_TOTAL_DIRECT_READ_COUNT = 256;

  /**
   * A stage's last tasks start during restores. On a cluster that loses workers faster than a
   * restore ends, they would otherwise never start.
   */
  private static final double MAX_EARLY_READER_SHARE = 0.1;

  private final Timers timers;
  private final WorkerPool pool;
  private final RunningJobs jobs;
  private final Map<StageRuntime, StageReplicas> stages = new LinkedHashMap<>();
  private final Map<RegisteredWorker, WorkerReplicas> workers = new HashMap<>();
  private ReplicaChanges changes = new ReplicaChanges();

  public ReplicaMap(Timers timers, WorkerPool workers, RunningJobs jobs) {
    this.pool = workers;
    this.timers = timers;
    this.jobs = jobs;
  }

  /** Adds an attempt, none of whose accepted segments has a known holder yet. */
  public void addStage(StageRuntime run) {
    stages.put(run, new StageReplicas(timers, this, run));
  }

  /** Forgets an attempt, at a rollback or at the job's end. One message deletes all its files. */
  public void removeStage(StageRuntime run) {
    Objects.requireNonNull(stages.remove(run)).forgetHolders();
    changes.removedRuns.add(run);
  }

  public StageReplicas getStage(StageRuntime run) {
    return Objects.requireNonNull(stages.get(run));
  }

  public void addWorker(RegisteredWorker worker) {
    workers.put(worker, new WorkerReplicas());
  }

  public void removeWorker(RegisteredWorker worker) {
    removeReplicas(worker);
    workers.remove(worker);
  }

  /** Returns an empty record for a worker that was removed. */
  public WorkerReplicas getWorker(RegisteredWorker worker) {
    return Objects.requireNonNullElseGet(workers.get(worker), WorkerReplicas::new);
  }

  /** Returns a view of the accepted segments that a worker holds. */
  public Set<BatchId> getSegments(RegisteredWorker worker) {
    return Collections.unmodifiableSet(getWorker(worker).segments);
  }

  /** Returns a view of the segments that a worker has yet to copy to the store. */
  public Set<BatchId> getPendingUploads(RegisteredWorker worker) {
    return Collections.unmodifiableSet(getWorker(worker).uploads.keySet());
  }

  /** Returns for how long a successful batch has waited while its worker finished no copy. */
  public long getCopyDelayMillis(Execution held) {
    WorkerReplicas writer = getWorker(held.getWorker());
    return timers.getNowMillis()
        - Math.max(
            held.getReportTimeMillis(),
            Math.max(writer.lastUploadMillis, writer.lastPeerCopyMillis));
  }

  /** Returns whether a consumer can read all of the attempt's output now. */
  public boolean isReadable(StageRuntime run) {
    return run.attempt.isSealed() && !getStage(run).hasUnreadableSegments();
  }

  public boolean areInputsReadable(StageRuntime run) {
    return areAllProducers(run, this::isReadable);
  }

  /** Returns whether each input is readable, or lacks only segments for which readers wait. */
  public boolean mayStartReaders(StageRuntime run) {
    return areAllProducers(
        run,
        producer ->
            isReadable(producer)
                || (producer.attempt.isSealed() && getStage(producer).isRepairAwaited()));
  }

  public void stopAwaitingRepairs(StageRuntime reader) {
    for (StageAttempt input : reader.attempt.getInputs()) {
      StageRuntime producer = reader.job.findRun(input.stageId());
      if (producer != null && getStage(producer).isRepairAwaited()) {
        getStage(producer).stopAwaitingRepair();
      }
    }
  }

  private static boolean areAllProducers(StageRuntime run, Predicate<StageRuntime> condition) {
    for (StageAttempt input : run.attempt.getInputs()) {
      StageRuntime producer = run.job.findRun(input.stageId());
      if (producer == null || !condition.test(producer)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns whether a new batch would read so many segments from the store that it should not start
   * before their restores, would slow the restores that its stage waits for, or would probably fail
   * on a damaged checkpoint.
   */
  public boolean isWaitingForRestores(StageRuntime run) {
    int count = 0;
    for (StageAttempt input : run.attempt.getInputs()) {
      count +=
          getStage(Objects.requireNonNull(run.job.findRun(input.stageId())))
              .getRestores()
              .countDirectReads();
    }
    return exceedsDirectReadLimit(
            count,
            run.attempt.getTaskCount()
                - run.attempt.getAcceptedTaskCount()
                + run.getMissingTaskCount())
        || isAnyInputBeingVerified(run)
        || (isAnyInput(run, input -> input.getRestores().areAwaited())
            && run.claims.pending.getCount() > MAX_EARLY_READER_SHARE * run.attempt.getTaskCount());
  }

  /**
   * Returns whether the readers of an input wait for its restores or its repair, by the leader's
   * decision.
   */
  boolean isAnyInputAwaited(StageRuntime run) {
    return isAnyInput(run, input -> input.getRestores().areAwaited() || input.isRepairAwaited());
  }

  /** Returns whether so many tasks should not each read {@code segmentCount} checkpoints. */
  boolean exceedsDirectReadLimit(int segmentCount, int taskCount) {
    return segmentCount > MAX_DIRECT_READ_COUNT
        || segmentCount * Math.min(taskCount, pool.getPlanningSlotCount())
            > MAX_TOTAL_DIRECT_READ_COUNT;
  }

  public boolean isAnyInputBeingVerified(StageRuntime run) {
    return isAnyInput(run, StageReplicas::isBeingVerified);
  }

  private boolean isAnyInput(StageRuntime run, Predicate<StageReplicas> condition) {
    return run.attempt.getInputs().stream()
        .map(input -> getStage(Objects.requireNonNull(run.job.findRun(input.stageId()))))
        .anyMatch(condition);
  }

  /** Derives the availability of a worker's segments after it has stopped or resumed serving. */
  public void updateAvailability(RegisteredWorker worker) {
    forEachSegment(worker, (run, segment) -> getStage(run).updateAvailability(segment));
  }

  /**
   * Stops counting a worker's files, without deleting them. A nondeterministic segment that must
   * have a copy and survives on a peer goes to the store, because other peers would add to the sets
   * of workers whose loss is a rollback.
   */
  public void removeReplicas(RegisteredWorker worker) {
    forEachSegment(
        worker,
        (run, segment) -> {
          StageReplicas stage = getStage(run);
          stage.removeHolder(segment, worker);
          RegisteredWorker survivor = stage.findHolder(segment);
          if (survivor != null && CheckpointScopes.isRequiredBeforeAcceptance(run)) {
            requireUpload(run, segment, survivor);
            WorkerReplicas.Upload upload = getWorker(survivor).uploads.get(segment.id());
            if (upload != null) {
              upload.needsPeerCopy = stage.getHolders(segment).size() == 1;
            }
          }
        });
  }

  /**
   * Requires a checkpoint of all that a worker holds. A preempted worker may not finish, so what
   * would cause a rollback goes first, then what is needed, and of that the most expensive to
   * recompute per byte. Small segments precede large ones, of which a part would be useless.
   */
  public void requireAllUploads(RegisteredWorker worker) {
    Map<StageRuntime, List<Segment>> segmentsByRun = new LinkedHashMap<>();
    forEachSegment(
        worker,
        (run, segment) -> segmentsByRun.computeIfAbsent(run, _ -> new ArrayList<>()).add(segment));
    List<StageRuntime> runs = new ArrayList<>(segmentsByRun.keySet());
    runs.sort(
        Comparator.comparing(StageRuntime::isRecomputable)
            .thenComparing(run -> !run.isNeeded())
            .thenComparingDouble(
                run -> -RecomputationCost.estimateNanosPerByte(run.job.state, run.stage.getId())));
    for (StageRuntime run : runs) {
      Objects.requireNonNull(segmentsByRun.get(run)).stream()
          .sorted(Comparator.comparingLong(segment -> segment.sizes().sumBytes()))
          .forEach(segment -> requireUpload(run, segment, worker));
    }
  }

  /** Requires a checkpoint of those of a worker's segments whose loss would be a rollback. */
  public void requireIrreplaceableUploads(RegisteredWorker worker) {
    forEachSegment(
        worker,
        (run, segment) -> {
          if (!run.isRecomputable()) {
            requireUpload(run, segment, worker);
          }
        });
  }

  /**
   * Returns a view of a worker's segments that cannot be recomputed, and have neither a checkpoint
   * nor a copy on a peer that replaces it.
   */
  public Set<BatchId> getUncopiedSegments(RegisteredWorker worker) {
    return Collections.unmodifiableSet(getWorker(worker).uncopiedSegments);
  }

  /** A delayed deletion may remove a second upload, which must not cause a rollback. */
  boolean mayRequireUpload(StageRuntime run, Segment segment, RegisteredWorker holder) {
    return run.job.checkpointMode != RecoverySettings.CheckpointMode.NEVER
        && !segment.checkpointed()
        && !run.replication.isObsolete()
        && (run.isRecomputable() || !run.replication.deletedCheckpoints.contains(segment.id()))
        && !getWorker(holder).uploads.containsKey(segment.id());
  }

  void requireUpload(StageRuntime run, Segment segment, RegisteredWorker holder) {
    WorkerReplicas replicas = getWorker(holder);
    if (mayRequireUpload(run, segment, holder)) {
      if (replicas.uploads.isEmpty()) {
        replicas.lastUploadMillis = timers.getNowMillis();
      }
      replicas.uploads.put(segment.id(), new WorkerReplicas.Upload());
      markChanged(segment.id());
    }
  }

  /** Records the writer of a segment that was just accepted. */
  public void addNewSegment(StageRuntime run, Segment segment, RegisteredWorker writer) {
    getStage(run).addHolder(segment, writer);
    changes.newSegments.add(segment.id());
  }

  /** Records a successful batch that is accepted only after its first copy. */
  public void addHeldBatch(Execution execution, boolean peerAllowed) {
    changes.heldBatches.put(execution, peerAllowed);
  }

  /** Records a file that is damaged, replaced or not accepted. */
  public void addObsoleteFile(JobRuntime job, RegisteredWorker worker, BatchId id) {
    changes.obsoleteFiles.add(new ReplicaChanges.ObsoleteFile(job, worker, id));
  }

  /** Records a checkpoint of a batch that is not accepted. */
  void addObsoleteCheckpoint(BatchId id) {
    changes.obsoleteCheckpoints.add(id);
  }

  public void markDiskFull(RegisteredWorker worker) {
    changes.fullWorkers.add(worker);
  }

  public void markNeedsChanged(JobRuntime job) {
    changes.changedJobs.add(job);
  }

  public void markChanged(BatchId segment) {
    changes.changedSegments.add(segment);
  }

  /** Returns null if nothing has changed. */
  @Nullable ReplicaChanges takeChanges() {
    if (changes.isEmpty()) {
      return null;
    }
    ReplicaChanges taken = changes;
    changes = new ReplicaChanges();
    return taken;
  }

  /** Sends readers the changes of segment lists that are due. */
  public void publishDueChanges() {
    stages.values().forEach(stage -> stage.getPublisher().publishDueChanges());
  }

  void forEachSegment(RegisteredWorker worker, BiConsumer<StageRuntime, Segment> action) {
    for (BatchId id : List.copyOf(getSegments(worker))) {
      StageRuntime run = jobs.getHeldRun(id);
      action.accept(run, run.getHeldSegment(id));
    }
  }
}
