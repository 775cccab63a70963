package io.lineal.scheduler.dispatch;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.table.JobLayout;
import io.lineal.core.task.TaskRange;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.effects.IdAllocator;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.jobs.TaskOwners;
import io.lineal.scheduler.replicas.ReplicaMap;
import io.lineal.scheduler.workers.Execution;
import io.lineal.scheduler.workers.FailureDetector;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Assigns batches to workers, to the jobs in the order of {@link SlotShares}. */
public final class Dispatcher {
  /** Up to this weight per slot, a stage counts as part of a small, latency-bound job. */
  private static final long SMALL_STAGE_BYTES_PER_SLOT = 4L << 20;

  /** With more jobs, only a tick visits all. Other events visit the changed and the next ones. */
  private static final int MAX_VISITED_JOB_COUNT = 16;

  /** The ordinary queue, of a quarter of the slots, covers shorter waits. */
  private static final double MIN_UPLOAD_WAIT_SHARE = 0.3;

  private final SchedulerConfig config;
  private final IdAllocator ids;
  private final Timers timers;
  private final WorkerPool workers;
  private final FailureDetector detector;
  private final RunningJobs jobs;
  private final ReplicaMap replicas;
  private final CrashIsolation isolation;
  private final UserCodeTrials trials;
  private final BatchSelector selector;
  private final WorkStealer stealer;
  private final NewWorkers newWorkers;
  private final Map<JobRuntime, Ownership> ownerships = new HashMap<>();
  private final SlotShares shares = new SlotShares();

  public Dispatcher(
      SchedulerConfig config,
      IdAllocator ids,
      Timers timers,
      WorkerPool workers,
      FailureDetector detector,
      RunningJobs jobs,
      ReplicaMap replicas,
      CrashIsolation isolation,
      UserCodeTrials trials) {
    this.config = config;
    this.ids = ids;
    this.timers = timers;
    this.workers = workers;
    this.detector = detector;
    this.jobs = jobs;
    this.replicas = replicas;
    this.isolation = isolation;
    this.trials = trials;
    selector = new BatchSelector(workers);
    stealer = new WorkStealer(timers, workers, jobs, selector);
    newWorkers = new NewWorkers(timers, workers, jobs);
  }

  public void reviewShares() {
    shares.markOutdated();
  }

  public void dispatchBatches(boolean isTick) {
    shares.advanceTime(timers.getNowMillis());
    boolean visitsAllJobs = isTick || jobs.getCount() <= MAX_VISITED_JOB_COUNT;
    JobVisits visits = new JobVisits(timers, workers, trials, this::getOwnership);
    do {
      Collection<JobRuntime> changedJobs = takeChangedJobs();
      visits.visitJobs(visitsAllJobs ? jobs.getJobs() : changedJobs);
      trials.requireCopies();
      int slotCount = workers.getPlanningSlotCount();
      if (visitsAllJobs
          || !shares.tryStartPartialRound(changedJobs, slotCount, MAX_VISITED_JOB_COUNT)) {
        shares.startFullRound(jobs.getJobs(), slotCount, timers.getNowMillis());
      }
      assignPendingTasks(visits);
    } while (workers.getFreeSlotCount() > 0 && tryRevokeQueuedBatch());
    for (StageRuntime run : visits.reviewedRuns) {
      if (!run.claims.pending.hasUnownedTasks()) {
        stealer.stealTasks(
            run,
            createOwnerFilter(run),
            mayQueueBesideOtherJobs(run),
            (tasks, thief) -> assignBatch(run, tasks, thief, false));
      }
    }
  }

  /** Returns the changed jobs that still run, and forgets the others. */
  private List<JobRuntime> takeChangedJobs() {
    List<JobRuntime> changedJobs = new ArrayList<>();
    for (JobRuntime job : jobs.takeUndispatchedJobs()) {
      if (jobs.isRunning(job)) {
        changedJobs.add(job);
      } else {
        ownerships.remove(job);
        trials.removeJob(job);
        shares.removeJob(job);
      }
    }
    return changedJobs;
  }

  private Ownership getOwnership(JobRuntime job) {
    return ownerships.computeIfAbsent(job, this::admitJob);
  }

  private Ownership admitJob(JobRuntime job) {
    shares.addJob(job);
    return new Ownership(workers, replicas, job, config.minSkewSplitBytes());
  }

  /**
   * Makes the tasks of a batch that waits behind a slow one pending again, for the idle slots.
   * {@link WorkStealer} decides about owned tasks.
   */
  private boolean tryRevokeQueuedBatch() {
    Execution queued = workers.findQueuedExecution();
    StageRuntime run = queued == null ? null : jobs.findCurrentRun(queued.getBatch().stage());
    if (queued == null || run == null || !run.job.runnableStages.contains(run)) {
      return false;
    }
    List<Execution> executions = run.claims.getExecutions(queued.getBatch().tasks());
    // With a wider filter than the assignment's, the tasks would return to the same queue forever.
    RegisteredWorker idleWorker =
        workers.findLeastLoadedWorker(
            createWorkerFilter(run, queued.getBatch().tasks().start(), _ -> true)
                .and(
                    worker ->
                        executions.stream()
                            .noneMatch(execution -> execution.getWorker().equals(worker))));
    if (idleWorker == null || !idleWorker.hasFreeSlot()) {
      return false;
    }
    boolean isDuplicate = executions.size() > 1;
    run.claims.revokeExecution(queued);
    jobs.requestDispatch(run.job);
    // The tasks of a duplicate do not become pending, so nothing else would assign them.
    if (isDuplicate) {
      assignBatch(run, queued.getBatch().tasks(), idleWorker, false);
    }
    return true;
  }

  private void assignPendingTasks(JobVisits visits) {
    JobRuntime job;
    while ((job = shares.takeCandidate(workers.getFreeSlotCount() > 0)) != null) {
      visits.visitJobs(List.of(job));
      if (tryAssignNextBatch(job)) {
        shares.recordTurn(job);
      } else {
        shares.recordSkip(job);
      }
    }
    shares.finishRound();
  }

  /**
   * A stage whose remaining tasks are left to their owners lets the next one use the idle slots.
   */
  private boolean tryAssignNextBatch(JobRuntime job) {
    boolean first = true;
    for (StageRuntime run : job.runnableStages) {
      if (run.claims.pending.hasUnownedTasks()) {
        return tryAssignUnownedTasks(run, first && mayQueue(run));
      }
      if (run.claims.pending.getCount() > 0) {
        if (tryAssignOwnTasks(run, first && mayQueue(run))
            || (competesForSlots(job) && tryAssignOwnedTasksElsewhere(run))) {
          return true;
        }
        first = false;
      }
    }
    return job.blockedStages.stream().anyMatch(this::tryAssignPrefetchedTasks);
  }

  /** A job that runs nothing, although it has owners, waits for other jobs' batches on them. */
  private boolean competesForSlots(JobRuntime job) {
    return shares.hasCandidates() || (jobs.getCount() > 1 && job.getExecutionCount() == 0);
  }

  /** An owner that has its slices does not wait for the repair of their segments. */
  private boolean tryAssignPrefetchedTasks(StageRuntime run) {
    TaskOwners owners = run.claims.pending.owners;
    Ownership ownership = getOwnership(run.job);
    for (RegisteredWorker owner = owners.takeCandidate();
        owner != null;
        owner = owners.takeCandidate()) {
      if (owner.hasFreeSlot() && mayRunOwnTasks(run, owner)) {
        TaskRange tasks = selector.selectOwnTasks(run, owner);
        if (!run.claims.hasDroppedInput(owner) && ownership.hasInput(run, owner, tasks)) {
          assignBatch(run, tasks, owner, false).markDependentOnPrefetch();
          owners.addCandidate(owner);
          return true;
        }
      }
    }
    return false;
  }

  /** {@code complete} is false if the worker has abandoned its prefetch. */
  public void recordPrefetch(RegisteredWorker worker, StageAttempt attempt, boolean complete) {
    StageRuntime producer = jobs.findCurrentRun(attempt);
    Ownership ownership = producer == null ? null : ownerships.get(producer.job);
    if (producer == null || ownership == null) {
      return;
    }
    jobs.requestDispatch(producer.job);
    if (complete) {
      ownership.recordPrefetch(producer, worker);
    } else {
      ownership.recordAbandonedPrefetch(producer, worker);
    }
  }

  private boolean mayRunOwnTasks(StageRuntime run, RegisteredWorker worker) {
    return run.claims.pending.owners.isOwner(worker)
        && worker.isEligible()
        && createOwnerFilter(run).test(worker);
  }

  private boolean tryAssignOwnTasks(StageRuntime run, boolean queueable) {
    TaskOwners owners = run.claims.pending.owners;
    for (RegisteredWorker owner = owners.takeCandidate();
        owner != null;
        owner = owners.takeCandidate()) {
      boolean immediate = !owner.hasFreeSlot() && owner.hasImmediateCapacity() && isUrgent(run);
      if ((immediate
              || owner.hasFreeSlot()
              || (queueable && owner.hasQueueCapacity())
              || mayQueueBesideUploads(run, owner))
          && mayRunOwnTasks(run, owner)) {
        assignBatch(run, selector.selectOwnTasks(run, owner), owner, immediate);
        owners.addCandidate(owner);
        return true;
      }
    }
    return false;
  }

  /**
   * The store can balance only the uploads that are ready. A last batch that started after the
   * owner's earlier uploads would leave the store idle while it computes.
   */
  private boolean mayQueueBesideUploads(StageRuntime run, RegisteredWorker owner) {
    return jobs.getCount() == 1
        && run.stage.getPlan().output() instanceof StageOutput.TableWrite
        && run.sizer.getWaitShare() > MIN_UPLOAD_WAIT_SHARE
        && owner.hasCapacityBesideUploads();
  }

  /**
   * Ownership is only a preference. A job that waited for its owners, which may be lost or busy
   * with long batches, would leave every other slot to the jobs after it.
   */
  private boolean tryAssignOwnedTasksElsewhere(StageRuntime run) {
    // Checked first, because building the filter can visit every worker.
    RegisteredWorker leastLoaded = workers.findLeastLoadedWorker(_ -> true);
    Predicate<RegisteredWorker> hasRoom =
        mayQueue(run) ? RegisteredWorker::hasQueueCapacity : RegisteredWorker::hasFreeSlot;
    if (leastLoaded == null || !hasRoom.test(leastLoaded)) {
      return false;
    }
    Predicate<RegisteredWorker> permitted = createOwnerFilter(run);
    RegisteredWorker worker = workers.findLeastLoadedWorker(permitted);
    if (worker == null || !hasRoom.test(worker)) {
      return false;
    }
    TaskRange tasks =
        run.claims.pending.owners.isOwner(worker)
            ? selector.selectOwnTasks(run, worker)
            : stealer.selectLatestTasks(run, permitted, worker);
    assignBatch(run, tasks, worker, false);
    return true;
  }

  /** Owned tasks have never run, so the same workers may run all of them. */
  private Predicate<RegisteredWorker> createOwnerFilter(StageRuntime run) {
    return createWorkerFilter(run, Math.max(0, run.claims.pending.getFirstTask()), _ -> true);
  }

  /**
   * Narrows {@code candidates} to the workers that may run a batch that starts at {@code
   * taskIndex}. A worker that would finish it too late is left out, unless no other qualifies.
   */
  Predicate<RegisteredWorker> createWorkerFilter(
      StageRuntime run, int taskIndex, Predicate<RegisteredWorker> candidates) {
    Predicate<RegisteredWorker> permitted =
        candidates.and(isolation.createWorkerFilter(run, taskIndex));
    if (run.job.getSlotWaitMillis() > detector.getRule().reactionMillis()) {
      // Other jobs hold the faster workers.
      return permitted;
    }
    Predicate<RegisteredWorker> fast =
        permitted
            .and(newWorkers.createWorkerFilter(run))
            .and(worker -> !workers.isSlow(worker) || finishesInTime(run, worker));
    return workers.findLeastLoadedWorker(fast) == null ? permitted : fast;
  }

  private boolean finishesInTime(StageRuntime run, RegisteredWorker worker) {
    int slotCount = workers.getPlanningSlotCount();
    double batchMillis = Math.max(0, run.sizer.estimateMillis(run.sizer.getMinWeight(slotCount)));
    double remainingMillis =
        (double) run.sizer.estimateMillis(run.claims.pending.getWeight()) / slotCount;
    return detector
        .getRule()
        .finishesInTime(workers.getSlowdown(worker), batchMillis, remainingMillis);
  }

  private boolean tryAssignUnownedTasks(StageRuntime run, boolean queueable) {
    Predicate<RegisteredWorker> filter = createWorkerFilter(run, run.getNextTaskIndex(), _ -> true);
    RegisteredWorker worker = workers.findLeastLoadedWorker(filter);
    if (worker == null) {
      return false;
    }
    if (run.attempt.getTaskCount() == 1 && worker.hasFreeSlot()) {
      worker = findFastestWorker(filter.and(RegisteredWorker::hasFreeSlot), worker);
    }
    RegisteredWorker immediateWorker =
        !worker.hasFreeSlot() && isUrgent(run) ? workers.findImmediateWorker(filter) : null;
    if (immediateWorker != null) {
      assignBatch(run, selector.selectUnownedTasks(run, immediateWorker), immediateWorker, true);
    } else if (worker.hasFreeSlot() || (worker.hasQueueCapacity() && queueable)) {
      assignBatch(run, selector.selectUnownedTasks(run, worker), worker, false);
    } else {
      return false;
    }
    return true;
  }

  /** The same few workers then run such stages, and so have loaded and compiled their code. */
  private RegisteredWorker findFastestWorker(
      Predicate<RegisteredWorker> filter, RegisteredWorker leastLoaded) {
    RegisteredWorker fastest = leastLoaded;
    for (RegisteredWorker worker : workers.getWorkers()) {
      if (workers.getSpeed(worker) > workers.getSpeed(fastest)
          && worker.isEligible()
          && filter.test(worker)) {
        fastest = worker;
      }
    }
    return fastest;
  }

  /**
   * A repair must not wait for slots, which its blocked readers may hold. A small stage or job must
   * not wait for the batches of a large one at each step.
   */
  private boolean isUrgent(StageRuntime run) {
    return run.attempt.isSealed()
        || (run.isSmall() && run.job.runnableStages.stream().anyMatch(other -> !other.isSmall()))
        || (jobs.getCount() > 1 && shares.isBelowShare(run.job) && isLatencyBound(run));
  }

  private boolean isLatencyBound(StageRuntime run) {
    return run.weights.getTotalWeight()
        <= SMALL_STAGE_BYTES_PER_SLOT * workers.getPlanningSlotCount();
  }

  /** In a queue, a short batch of a small job would wait for a long one of a large job. */
  private boolean mayQueueBesideOtherJobs(StageRuntime run) {
    return shares.isOverdue(run.job)
        || (shares.mayQueue(run.job) && !(shares.isSmall(run.job) && isLatencyBound(run)));
  }

  /**
   * A queued batch hides the round trip to the leader. The last wave of a lone job is not queued,
   * because the slot that becomes free first may be on another worker.
   */
  private boolean mayQueue(StageRuntime run) {
    int slotCount = workers.getPlanningSlotCount();
    return jobs.getCount() > 1
        ? mayQueueBesideOtherJobs(run)
        : run.claims.pending.getWeight() > slotCount * run.sizer.getMinWeight(slotCount);
  }

  /** Assigns pending tasks, or a duplicate of a claim. */
  Execution assignBatch(
      StageRuntime run, TaskRange selected, RegisteredWorker worker, boolean immediate) {
    TaskRange tasks =
        run.claims.getExecutions(selected).isEmpty() ? trials.limitBatch(run, selected) : selected;
    run.announceRepair(tasks);
    BatchId batch = new BatchId(run.getId(), ids.allocateExecutionId(timers.getNowMillis()), tasks);
    Execution execution = new Execution(batch, worker, immediate);
    if (run.claims.pending.owners.findRange(tasks.start()) != null) {
      execution.markOwned();
    }
    if (!run.claims.tryClaim(execution)) {
      throw new IllegalStateException(
          "The tasks of " + batch + " are neither pending nor one claim");
    }
    workers.addExecution(execution);
    prepareWorker(run, worker);
    JobRuntime job = run.job;
    jobs.requestDispatch(job);
    job.progressTimeout.recordAssignment();
    job.channel.sendAfterDecisions(
        worker,
        new CoordinatorMessage.RunBatch(
            batch,
            job.state.getStageAttemptId(run.getId()),
            run.attempt.getStartTimeMillis(),
            run.attempt.getInputs(),
            run.attempt.getSkewSplits().get(tasks.start()),
            findOutputDirectory(run),
            immediate));
    return execution;
  }

  /** Sends a worker what it lacks to run batches of an attempt: the plan and the segment lists. */
  public void prepareWorker(StageRuntime run, RegisteredWorker worker) {
    run.job.addWorker(worker);
    run.executingWorkers.add(worker);
    for (StageAttempt input : run.attempt.getInputs()) {
      replicas
          .getStage(Objects.requireNonNull(run.job.findRun(input.stageId())))
          .getPublisher()
          .subscribeWorker(worker);
    }
  }

  private static @Nullable String findOutputDirectory(StageRuntime run) {
    String jobId = run.job.getId();
    return switch (run.stage.getPlan().output()) {
      case StageOutput.Shuffle _, StageOutput.Discard _ -> null;
      case StageOutput.TableWrite write -> JobLayout.getDataDirectory(write.target(), jobId);
      case StageOutput.Result _ ->
          JobLayout.getResultDirectory(run.job.state.getSubmission().rootUri(), jobId);
    };
  }
}
