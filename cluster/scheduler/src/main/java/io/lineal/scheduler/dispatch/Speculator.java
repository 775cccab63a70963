package io.lineal.scheduler.dispatch;

import io.lineal.core.message.BatchProgress;
import io.lineal.core.message.WorkerMessage;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.jobs.TaskClaims;
import io.lineal.scheduler.jobs.TimelineKind;
import io.lineal.scheduler.policy.BreakEvenRule;
import io.lineal.scheduler.policy.CopySpeeds;
import io.lineal.scheduler.replicas.ReplicaMap;
import io.lineal.scheduler.workers.Execution;
import io.lineal.scheduler.workers.FailureDetector;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@link BreakEvenRule} to running batches. The alternative to a long batch is to divide
 * its tasks among all workers. To any other it is a duplicate, and the first success is accepted.
 */
public final class Speculator {

  /** A batch without a step for this long hangs, even if no other batch shows what is normal. */
  private static final double HANG_MILLIS = 10_000;

  /** A batch is stalled after this many times the break-even delay without any progress. */
  private static final int STALL_FACTOR = 2;

  private final Timers timers;
  private final WorkerPool workers;
  private final FailureDetector detector;
  private final RunningJobs jobs;
  private final ReplicaMap replicas;
  private final CopySpeeds copySpeeds;
  private final Dispatcher dispatcher;

  private final Map<StageRuntime, ServerProbes> serverProbes = new WeakHashMap<>();

  public Speculator(
      Timers timers,
      WorkerPool workers,
      FailureDetector detector,
      RunningJobs jobs,
      ReplicaMap replicas,
      CopySpeeds copySpeeds,
      Dispatcher dispatcher) {
    this.timers = timers;
    this.workers = workers;
    this.detector = detector;
    this.jobs = jobs;
    this.replicas = replicas;
    this.copySpeeds = copySpeeds;
    this.dispatcher = dispatcher;
  }

  public void reviewBatches(JobRuntime job) {
    BreakEvenRule rule = detector.getRule();
    for (StageRuntime run : job.runnableStages) {
      measureProcessors(run, rule);
      reviewClaims(run, rule);
    }
  }

  /** A slow processor shows in all batches of its worker, long before one of them is late. */
  private void measureProcessors(StageRuntime run, BreakEvenRule rule) {
    Map<RegisteredWorker, Double> slowdowns = new HashMap<>();
    for (Execution execution : run.claims.listExecutions()) {
      double cpuMillis = execution.getCpuNanos() / 1e6;
      if (cpuMillis > 0 && execution.findReport() == null) {
        slowdowns.merge(
            execution.getWorker(),
            rule.computeSlowdown(cpuMillis, cpuMillis * run.computeEfficiency(execution)),
            Math::min);
      }
    }
    slowdowns.forEach(workers::raiseSlowdown);
  }

  private void reviewClaims(StageRuntime run, BreakEvenRule rule) {
    ServerProbes probes = serverProbes.computeIfAbsent(run, _ -> new ServerProbes());
    probes.reviewProbes(
        run.claims, execution -> getDelayMillis(run, execution), rule, timers.getNowMillis());
    Set<RegisteredWorker> stalledWorkers = findStalledWorkers(run, rule);
    boolean mayHaveIdleWorker = workers.getFreeSlotCount() > 0;
    double typicalMillis = -1;
    for (TaskClaims.Claim claim : List.copyOf(run.claims.getClaims())) {
      Execution execution = findSoleExecution(claim);
      if (execution == null) {
        reviewDuplicatedClaim(run, claim, probes, stalledWorkers);
        continue;
      }
      double delayMillis = getDelayMillis(run, execution);
      BatchProgress.StoreWait cause = ServerProbes.findCause(execution, delayMillis);
      ServerProbes.Admission admission = probes.getAdmission(cause, run.job.throttling);
      if (admission == ServerProbes.Admission.NONE) {
        continue;
      }
      if (!execution.getWorker().isServing() || workers.isSlow(execution.getWorker())) {
        if (tryRelieveWorker(run, claim, execution, rule)) {
          continue;
        }
      }
      double alternativeMillis = estimateAlternativeMillis(run, execution);
      if (rule.shouldStartAlternative(delayMillis, 0, alternativeMillis)) {
        typicalMillis = typicalMillis < 0 ? getTypicalDelayMillis(run) : typicalMillis;
        // A batch that waits for a server or a source may not be at fault, which a duplicate shows.
        boolean isProbe = admission == ServerProbes.Admission.PROBE;
        if (rule.shouldStartAlternative(delayMillis, typicalMillis, alternativeMillis)) {
          if (isProbe
              || !(execution.getWaits().isEmpty() && tryReassign(run, claim, execution, rule))) {
            RegisteredWorker worker =
                findOtherWorker(run, claim, createAccessFilter(execution, stalledWorkers));
            duplicateClaim(
                run, claim, execution, worker == null ? findOtherWorker(run, claim) : worker);
          }
        } else if (mayHaveIdleWorker && isStalled(run, execution, rule)) {
          // A fault of many workers makes its delay the typical one. An idle slot is free.
          mayHaveIdleWorker = tryDuplicateOnIdleSlot(run, claim, execution, stalledWorkers);
        }
        if (cause != null && isProbe && !claim.executions().getLast().equals(execution)) {
          probes.addProbe(cause.server(), claim.executions().getLast(), execution);
        }
      } else if (isLateOnNewWorker(run, execution)) {
        RegisteredWorker worker = findOtherWorker(run, claim);
        if (worker != null && worker.hasFreeSlot() && !workers.isWarmingUp(worker)) {
          duplicateClaim(run, claim, execution, worker);
        }
      }
    }
  }

  /**
   * A new process that has made no step in a batch's expected time is the likely cause, so at a
   * stage's end an idle slot does not wait for the reaction time.
   */
  private boolean isLateOnNewWorker(StageRuntime run, Execution execution) {
    return workers.isWarmingUp(execution.getWorker())
        && run.claims.pending.getCount() == 0
        && run.attempt.getAcceptedTaskCount() > 0
        && execution.findReport() == null
        && execution.getStepCount() == 0
        && execution.getWaits().isEmpty()
        && (double) execution.getAgeMillis(timers.getNowMillis())
            > run.estimateMillis(execution.getBatch().tasks())
                + SchedulerConfig.TICK_INTERVAL_MILLIS;
  }

  /** A duplicate can hang too. Each further one needs an idle slot and four times the delay. */
  private void reviewDuplicatedClaim(
      StageRuntime run,
      TaskClaims.Claim claim,
      ServerProbes probes,
      Set<RegisteredWorker> stalledWorkers) {
    double backoff = Math.pow(4, claim.executions().size() - 2);
    for (Execution execution : claim.executions()) {
      BatchProgress.StoreWait cause =
          ServerProbes.findCause(execution, getDelayMillis(run, execution));
      double timeoutMillis =
          execution.findReport() == null
              ? Math.max(HANG_MILLIS, run.estimateMillis(claim.tasks()))
              : computeStallTimeoutMillis(run, execution, detector.getRule());
      if (measureStallMillis(run, execution) <= backoff * timeoutMillis
          || probes.getAdmission(cause, run.job.throttling) == ServerProbes.Admission.NONE) {
        return;
      }
    }
    var _ = tryDuplicateOnIdleSlot(run, claim, claim.executions().getLast(), stalledWorkers);
  }

  private boolean tryDuplicateOnIdleSlot(
      StageRuntime run,
      TaskClaims.Claim claim,
      Execution delayed,
      Set<RegisteredWorker> stalledWorkers) {

    // An idle worker may have the same fault, least likely the one with the latest success.
    RegisteredWorker worker =
        workers.getWorkers().stream()
            .filter(RegisteredWorker::isEligible)
            .filter(
                createOtherWorkerFilter(
                    run,
                    claim,
                    createAccessFilter(delayed, stalledWorkers).and(Speculator::isIdle)))
            .max(Comparator.comparingLong(RegisteredWorker::getAcceptanceTimeMillis))
            .orElse(null);
    if (worker == null) {
      return false;
    }
    duplicateClaim(run, claim, delayed, worker);
    return true;
  }

  /**
   * Accepts the workers that are not known to share the fault of {@code delayed}. A worker without
   * the store is idle and succeeds in every stage that only reads shuffles, so after a wait for the
   * store only a success with the store counts: one since the wait began, or else a recent one.
   */
  private Predicate<RegisteredWorker> createAccessFilter(
      Execution delayed, Set<RegisteredWorker> stalledWorkers) {
    Predicate<RegisteredWorker> isNotStalled = worker -> !stalledWorkers.contains(worker);
    if (delayed.findStoreWait() == null && delayed.findReport() == null) {
      return isNotStalled;
    }
    long nowMillis = timers.getNowMillis();
    double latestSuccessMillis =
        workers.getWorkers().stream()
            .filter(isNotStalled.and(RegisteredWorker::isEligible))
            .mapToDouble(worker -> (double) worker.getStoreSuccessTimeMillis())
            .max()
            .orElse(0);
    double minMillis =
        Math.min(
            (double) (nowMillis - delayed.getTimeSinceStepMillis(nowMillis)),
            latestSuccessMillis - (double) detector.getRule().reactionMillis());
    return isNotStalled.and(worker -> (double) worker.getStoreSuccessTimeMillis() >= minMillis);
  }

  /** Behind a saturated store all slots are free, and a duplicate would only add another upload. */
  private static boolean isIdle(RegisteredWorker worker) {
    return worker.hasFreeSlot()
        && worker.getExecutions().values().stream()
            .allMatch(execution -> execution.findReport() == null);
  }

  /** Such a worker may look idle, because a batch that waits for its copy has no slot. */
  private Set<RegisteredWorker> findStalledWorkers(StageRuntime run, BreakEvenRule rule) {
    return run.claims.listExecutions().stream()
        .filter(execution -> measureStallMillis(run, execution) > (double) rule.reactionMillis())
        .map(Execution::getWorker)
        .collect(Collectors.toSet());
  }

  /**
   * A worker that still finishes batches has a saturated link rather than a cut one. If the store
   * explains the wait, a probe tells them apart instead.
   */
  private boolean isStalled(StageRuntime run, Execution execution, BreakEvenRule rule) {
    double timeoutMillis = computeStallTimeoutMillis(run, execution, rule);
    return measureStallMillis(run, execution) > timeoutMillis
        && (execution.findReport() != null
            || isWaitingForStore(run, execution)
            || (double) execution.getWorker().getAcceptanceTimeMillis()
                < (double) timers.getNowMillis() - timeoutMillis);
  }

  private boolean isWaitingForStore(StageRuntime run, Execution execution) {
    return ServerProbes.findCause(execution, getDelayMillis(run, execution)) != null;
  }

  private double computeStallTimeoutMillis(
      StageRuntime run, Execution execution, BreakEvenRule rule) {
    double repeatedMillis =
        execution.findReport() == null
            ? run.estimateComputationMillis(execution, execution.getCpuNanos())
            : estimateCopyMillis(run, execution);
    double timeoutMillis = STALL_FACTOR * (repeatedMillis + (double) rule.reactionMillis());
    boolean hasEvidence =
        run.attempt.getAcceptedTaskCount() > 0 || isWaitingForStore(run, execution);
    return hasEvidence ? timeoutMillis : Math.max(HANG_MILLIS, timeoutMillis);
  }

  /** Returns for how long an execution that waits for no other worker has made no progress. */
  private double measureStallMillis(StageRuntime run, Execution execution) {
    if (!execution.getWaits().isEmpty()) {
      return 0;
    }
    double delayMillis = getDelayMillis(run, execution);
    return execution.findReport() != null
        ? delayMillis
        : Math.min(delayMillis, (double) execution.getTimeSinceStepMillis(timers.getNowMillis()));
  }

  /**
   * Here the worker is known to be the cause. So its expected delay counts before it has occurred,
   * and the alternative costs only the batch's share of the time of all slots.
   */
  private boolean tryRelieveWorker(
      StageRuntime run, TaskClaims.Claim claim, Execution execution, BreakEvenRule rule) {
    RegisteredWorker worker = execution.getWorker();
    double batchMillis = run.estimateMillis(claim.tasks());
    double delayMillis =
        Math.max(
            Math.max(getDelayMillis(run, execution), (double) detector.getSilenceMillis(worker)),
            workers.getSlowdown(worker) * batchMillis - run.estimatePendingMillis() - batchMillis);
    double sharedMillis = batchMillis * worker.getSlotCount() / workers.getPlanningSlotCount();
    if (canReassign(run, claim, rule)) {
      return rule.shouldStartAlternative(delayMillis, 0, sharedMillis)
          && tryReassign(run, claim, execution, rule);
    }
    if (run.claims.pending.getCount() == 0) {
      duplicateClaim(run, claim, execution, findOtherWorker(run, claim));
      return true;
    }
    return false;
  }

  /**
   * Makes the tasks of a long batch pending again, because one slot would need as long for a
   * duplicate. A second delay gets a duplicate, so that some execution ends, and reports its error.
   */
  private boolean tryReassign(
      StageRuntime run, TaskClaims.Claim claim, Execution execution, BreakEvenRule rule) {
    RegisteredWorker worker = execution.getWorker();
    if (!canReassign(run, claim, rule)) {
      return false;
    }
    run.markReassigned(claim.tasks());
    workers.raiseSlowdown(
        worker,
        rule.computeSlowdown(
            (double) execution.getAgeMillis(timers.getNowMillis()),
            run.estimateComputationMillis(execution, execution.getCpuNanos())));
    run.claims.revokeExecution(execution);
    announceAlternative(
        run,
        execution,
        "Reassigned tasks %d to %d".formatted(claim.tasks().start(), claim.tasks().end() - 1));
    return true;
  }

  /**
   * Returns null if two executions are on serving workers, and otherwise the most promising one.
   */
  private static @Nullable Execution findSoleExecution(TaskClaims.Claim claim) {
    Execution serving = null;
    for (Execution execution : claim.executions()) {
      if (execution.getWorker().isServing()) {
        if (serving != null) {
          return null;
        }
        serving = execution;
      }
    }
    return serving == null ? claim.executions().getLast() : serving;
  }

  /** A batch that waits for its copy is delayed only while its worker finishes no copy at all. */
  private double getDelayMillis(StageRuntime run, Execution execution) {
    if (execution.findReport() != null) {
      return (double) replicas.getCopyDelayMillis(execution);
    }
    return execution.getAgeMillis(timers.getNowMillis())
        - run.estimateComputationMillis(execution, execution.getCpuNanos());
  }

  private double estimateAlternativeMillis(StageRuntime run, Execution execution) {
    double computationMillis = run.estimateComputationMillis(execution, execution.getCpuNanos());
    // A batch that receives nothing is overtaken as soon as a duplicate has done as much.
    if (execution.isWaitingForSilentSource()) {
      return computationMillis;
    }
    return Math.max(run.estimateMillis(execution.getBatch().tasks()), computationMillis)
        + estimateCopyMillis(run, execution);
  }

  /** Returns 0 unless the execution waits for its copy. */
  private double estimateCopyMillis(StageRuntime run, Execution execution) {
    WorkerMessage.BatchSucceeded report = execution.findReport();
    if (report == null) {
      return 0;
    }
    double byteCount = (double) report.partitionSizes().sumBytes();
    return Math.max(
        copySpeeds.estimateUploadMillis(run.getId(), byteCount).orElse(0),
        copySpeeds.estimatePeerCopyMillis(run.getId(), byteCount).orElse(0));
  }

  /**
   * Returns the typical delay of the workers, of which those without a batch of the stage have no
   * delay. Until a batch has finished, only a stage that runs on a single worker can gain from a
   * duplicate.
   */
  private double getTypicalDelayMillis(StageRuntime run) {
    Map<RegisteredWorker, Double> delays = new HashMap<>();
    run.claims
        .listExecutions()
        .forEach(
            execution ->
                delays.merge(execution.getWorker(), getDelayMillis(run, execution), Math::max));
    if (run.attempt.getAcceptedTaskCount() == 0 && delays.size() > 1) {
      return Double.POSITIVE_INFINITY;
    }
    return BreakEvenRule.getTypicalDelay(
        delays.values().stream().mapToDouble(Double::doubleValue).toArray(),
        Math.max(0, workers.getConnectedWorkerCount() - delays.size()));
  }

  private boolean canReassign(StageRuntime run, TaskClaims.Claim claim, BreakEvenRule rule) {
    return claim.tasks().getTaskCount() > 1
        && claim.executions().size() == 1
        && run.estimateMillis(claim.tasks()) > (double) rule.reactionMillis()
        && !run.wasReassigned(claim.tasks())
        && findOtherWorker(run, claim) != null;
  }

  private @Nullable RegisteredWorker findOtherWorker(StageRuntime run, TaskClaims.Claim claim) {
    return findOtherWorker(run, claim, _ -> true);
  }

  private @Nullable RegisteredWorker findOtherWorker(
      StageRuntime run, TaskClaims.Claim claim, Predicate<RegisteredWorker> filter) {
    return workers.findLeastLoadedWorker(createOtherWorkerFilter(run, claim, filter));
  }

  private Predicate<RegisteredWorker> createOtherWorkerFilter(
      StageRuntime run, TaskClaims.Claim claim, Predicate<RegisteredWorker> filter) {
    List<RegisteredWorker> busyWorkers =
        claim.executions().stream().map(Execution::getWorker).toList();
    return dispatcher.createWorkerFilter(
        run,
        claim.tasks().start(),
        candidate -> !busyWorkers.contains(candidate) && filter.test(candidate));
  }

  /** Queues are full until a stage's end, so a duplicate does not wait for room in one. */
  private void duplicateClaim(
      StageRuntime run,
      TaskClaims.Claim claim,
      Execution delayed,
      @Nullable RegisteredWorker worker) {
    boolean mustYield =
        jobs.getCount() > 1
            && delayed.replacesPreemptedDuplicate()
            && delayed.isAdvancing(timers.getNowMillis());
    if (worker != null && !mustYield) {
      dispatcher.assignBatch(run, claim.tasks(), worker, false);
      announceAlternative(
          run,
          delayed,
          "Duplicated tasks %d to %d on worker %s"
              .formatted(claim.tasks().start(), claim.tasks().end() - 1, worker.getId()));
    }
  }

  private static void announceAlternative(StageRuntime run, Execution delayed, String action) {
    RegisteredWorker worker = delayed.getWorker();
    run.job.counters.countSpeculativeBatch(run.stage.getId());
    run.job.addTimelineEvent(
        TimelineKind.SPECULATION,
        run.stage.getId(),
        "%s, because worker %s is %s."
            .formatted(action, worker.getId(), worker.isServing() ? "slow" : "suspected"));
  }
}
