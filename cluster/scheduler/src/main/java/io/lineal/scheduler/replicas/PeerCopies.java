package io.lineal.scheduler.replicas;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.state.Segment;
import io.lineal.scheduler.workers.PeerPlacement;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The copies of segments onto workers that are in flight, from a peer or from the store. */
public final class PeerCopies {
  /** {@code source} is null for a copy from the checkpoint. */
  public record Copy(
      BatchId segment,
      @Nullable RegisteredWorker source,
      RegisteredWorker target,
      long startMillis) {}

  private final Timers timers;
  private final WorkerPool workers;
  private final RunningJobs jobs;
  private final ReplicaMap replicas;
  private final Map<BatchId, Copy> copies = new LinkedHashMap<>();

  /** The restores that another worker repeats. They still count if they end first. */
  private final Set<Copy> lateRestores = new LinkedHashSet<>();

  public PeerCopies(Timers timers, WorkerPool workers, RunningJobs jobs, ReplicaMap replicas) {
    this.timers = timers;
    this.workers = workers;
    this.jobs = jobs;
    this.replicas = replicas;
  }

  @Nullable RegisteredWorker findTarget(BatchId segment) {
    Copy copy = copies.get(segment);
    return copy == null ? null : copy.target();
  }

  Stream<Copy> streamRestores() {
    return copies.values().stream().filter(copy -> copy.source() == null);
  }

  Set<Copy> getLateRestores() {
    return Collections.unmodifiableSet(lateRestores);
  }

  /** Starts a restore on a further worker, if one passes the filter. */
  void repeatRestore(StageRuntime run, Copy restore, Predicate<RegisteredWorker> filter) {
    startRestore(run, restore.segment(), filter);
    if (!restore.equals(copies.get(restore.segment()))) {
      lateRestores.add(restore);
    }
  }

  boolean isInFlight(BatchId segment) {
    return copies.containsKey(segment);
  }

  /**
   * Starts a copy from {@code source} to a worker that is not among {@code holders}, and returns
   * false if there is none. Losing every copy of a deterministic segment costs only its
   * recomputation, so those are spread over all workers.
   */
  boolean tryStartCopy(
      StageRuntime run, BatchId segment, RegisteredWorker source, List<RegisteredWorker> holders) {
    PeerPlacement placement = workers.getPlacement();
    Predicate<RegisteredWorker> filter =
        worker ->
            !holders.contains(worker) && !workers.isSlow(worker) && run.job.fitsWorker(worker);
    RegisteredWorker target =
        run.stage.isDeterministic()
            ? placement.findNextWorker(filter)
            : placement.findCopysetMember(source, filter);
    if (target == null) {
      return false;
    }
    startCopy(run, new Copy(segment, source, target, timers.getNowMillis()));

    return true;
  }

  /**
   * Like {@link ReplicaMap#requireIrreplaceableUploads}, but uses a peer where the job permits one,
   * so that other jobs do not make it fill the store.
   */
  public void requireIrreplaceableCopies(RegisteredWorker worker) {
    for (BatchId id : replicas.getUncopiedSegments(worker)) {
      StageRuntime run = jobs.getHeldRun(id);
      Segment segment = run.getHeldSegment(id);
      if (replicas.mayRequireUpload(run, segment, worker)
          && !tryCopyToRequiredPeer(run, segment, worker)) {
        replicas.requireUpload(run, segment, worker);
      }
    }
  }

  private boolean tryCopyToRequiredPeer(
      StageRuntime run, Segment segment, RegisteredWorker holder) {
    return CheckpointTargets.mayUsePeers(run)
        && (isInFlight(segment.id())
            || tryStartCopy(run, segment.id(), holder, replicas.getStage(run).getHolders(segment)));
  }

  /**
   * Starts a copy from {@code source} to the next worker in turn that passes the filter, if any.
   */
  void startRelay(
      StageRuntime run,
      BatchId segment,
      RegisteredWorker source,
      Predicate<RegisteredWorker> filter) {
    RegisteredWorker target =
        workers.getPlacement().findNextWorker(filter.and(run.job::fitsWorker));
    if (target != null) {
      startCopy(run, new Copy(segment, source, target, timers.getNowMillis()));
    }
  }

  /** Has a checkpoint downloaded by the next worker in turn, so that all links share the work. */
  void startRestore(StageRuntime run, BatchId segment, Predicate<RegisteredWorker> filter) {
    RegisteredWorker target = workers.getPlacement().findNextWorker(filter);
    if (target != null) {
      startCopy(run, new Copy(segment, null, target, timers.getNowMillis()));
    }
  }

  private void startCopy(StageRuntime run, Copy copy) {
    copies.put(copy.segment(), copy);
    run.job.addWorker(copy.target());
    run.job.channel.sendAfterDecisions(
        copy.target(),
        new CoordinatorMessage.CopySegment(
            copy.source() == null ? null : copy.source().getAddress(), copy.segment()));
  }

  /** Ends the copy that a worker has answered for, unless the answer is repeated or too late. */
  public Optional<Copy> takeCopy(RegisteredWorker target, BatchId segment) {
    Copy copy = copies.get(segment);
    if (copy == null || !copy.target().equals(target)) {
      Optional<Copy> late =
          lateRestores.stream()
              .filter(
                  restore -> restore.target().equals(target) && restore.segment().equals(segment))
              .findFirst();
      late.ifPresent(lateRestores::remove);
      return late;
    }
    removeCopy(copy);
    return Optional.of(copy);
  }

  private void removeCopy(Copy copy) {
    copies.remove(copy.segment());
    StageRuntime run = jobs.findCurrentRun(copy.segment().stage());
    if (run != null && copy.source() == null) {

      replicas.getStage(run).getPublisher().markChanged(copy.segment().tasks().start(), true);
    }
  }

  /** Ends the copies that cannot arrive, or whose attempt is no longer current. */
  public List<Copy> takeStalledCopies() {
    lateRestores.removeIf(this::isStalled);
    List<Copy> stalled = copies.values().stream().filter(this::isStalled).toList();
    stalled.forEach(this::removeCopy);
    return stalled;
  }

  private boolean isStalled(Copy copy) {
    return !copy.target().isReachable()
        || (copy.source() != null
            && copy.source().hasCondition(RegisteredWorker.Condition.PARTITIONED))
        || jobs.findCurrentRun(copy.segment().stage()) == null;
  }
}
