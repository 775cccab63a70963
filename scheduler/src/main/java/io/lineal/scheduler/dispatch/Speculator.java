package io.lineal.scheduler.dispatch;

import io.lineal.core.message.BatchProgress;
import io.lineal.core.message.WorkerMessage;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.JobRun;
import io.lineal.scheduler.jobs.StageRun;
import io.lineal.scheduler.jobs.TaskClaims;
import io.lineal.scheduler.jobs.TimelineKind;
import io.lineal.scheduler.policy.BreakEvenRule;
import io.lineal.scheduler.policy.CopySpeeds;
import io.lineal.scheduler.replicas.ReplicaMap;
import io.lineal.scheduler.workers.Execution;
import io.lineal.scheduler.workers.FailureDetector;
import io.lineal.scheduler.workers.Worker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@link BreakEvenRule} to running batches. The alternative to a long batch is to divide
 * its tasks among all workers. To any other it is a duplicate, and the first success is accepted.
 */
public final class Speculator {
  private record Step(long count, long timeMillis) {}

  private static final double SECOND_DUPLICATE_DELAY_MILLIS = 10_000;

  private final Timers timers;
  private final WorkerPool workers;
  private final FailureDetector detector;
  private final ReplicaMap replicas;
  private final CopySpeeds copySpeeds;
  private final Dispatcher dispatcher;
  private final Map<Execution, Step> lastSteps = new WeakHashMap<>();
  private final Map<StageRun, ServerProbes> serverProbes = new WeakHashMap<>();

  public Speculator(
      Timers timers,
      WorkerPool workers,
      FailureDetector detector,
      ReplicaMap replicas,
      CopySpeeds copySpeeds,
      Dispatcher dispatcher) {
    this.timers = timers;
    this.workers = workers;
    this.detector = detector;
    this.replicas = replicas;
    this.copySpeeds = copySpeeds;
    this.dispatcher = dispatcher;
  }

  public void reviewBatches(JobRun job) {
    BreakEvenRule rule = detector.getRule();
    for (StageRun run : job.runnableStages) {
      measureProcessors(run, rule);
      reviewClaims(run, rule);
    }
  }

  /** A slow processor shows in all batches of its worker, long before one of them is late. */
  private void measureProcessors(StageRun run, BreakEvenRule rule) {
    Map<Worker, Double> slowdowns = new HashMap<>();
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

  private void reviewClaims(StageRun run, BreakEvenRule rule) {
    ServerProbes probes = serverProbes.computeIfAbsent(run, _ -> new ServerProbes());
    probes.reviewProbes(
        run.claims, execution -> getDelayMillis(run, execution), rule, timers.getNowMillis());
    double typicalMillis = -1;
    for (TaskClaims.Claim claim : List.copyOf(run.claims.getClaims())) {
      Execution execution = findSoleExecution(claim);
      if (execution == null) {
        reviewDuplicatedClaim(run, claim);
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
        if (!rule.shouldStartAlternative(delayMillis, typicalMillis, alternativeMillis)) {
          continue;
        }
        // A batch that waits for a server or a source may not be at fault, which a duplicate shows.
        if (cause != null && admission == ServerProbes.Admission.PROBE) {
          duplicateClaim(run, claim, execution);
          if (!claim.executions().getLast().equals(execution)) {
            probes.addProbe(cause.server(), claim.executions().getLast(), execution);
          }
        } else if (!(execution.getWaits().isEmpty() && tryReassign(run, claim, execution, rule))) {
          duplicateClaim(run, claim, execution);
        }
      } else if (isLateOnNewWorker(run, execution)) {
        Worker worker = findOtherWorker(run, claim);
        if (worker != null && worker.hasFreeSlot() && !workers.isWarmingUp(worker)) {
          duplicateClaim(run, claim, execution);
        }
      }
    }
  }

  /**
   * A new process that has made no step in a batch's expected time is the likely cause, so at a
   * stage's end an idle slot does not wait for the reaction time.
   */
  private boolean isLateOnNewWorker(StageRun run, Execution execution) {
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
  private void reviewDuplicatedClaim(StageRun run, TaskClaims.Claim claim) {
    double minDelayMillis =
        Math.max(SECOND_DUPLICATE_DELAY_MILLIS, run.estimateMillis(claim.tasks()))
            * Math.pow(4, claim.executions().size() - 2);
    if (claim.executions().stream()
            .mapToDouble(execution -> measureHangMillis(run, execution))
            .min()
            .orElseThrow()
        > minDelayMillis) {
      Worker worker = findOtherWorker(run, claim);
      if (worker != null && worker.hasFreeSlot()) {
        duplicateClaim(run, claim, claim.executions().getLast());
      }
    }
  }

  /** Returns for how long an execution that waits for no other process has made no step. */
  private double measureHangMillis(StageRun run, Execution execution) {
    Step step =
        lastSteps.merge(
            execution,
            new Step(execution.getStepCount(), timers.getNowMillis()),
            (last, current) -> last.count() == current.count() ? last : current);
    double delayMillis = getDelayMillis(run, execution);
    return execution.findReport() == null
            && execution.getWaits().isEmpty()
            && ServerProbes.findCause(execution, delayMillis) == null
        ? Math.min(delayMillis, (double) (timers.getNowMillis() - step.timeMillis()))
        : 0;
  }

  /**
   * Here the worker is known to be the cause. So its expected delay counts before it has occurred,
   * and the alternative costs only the batch's share of the time of all slots.
   */
  private boolean tryRelieveWorker(
      StageRun run, TaskClaims.Claim claim, Execution execution, BreakEvenRule rule) {
    Worker worker = execution.getWorker();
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
      duplicateClaim(run, claim, execution);
      return true;
    }
    return false;
  }

  /**
   * Makes the tasks of a long batch pending again, because one slot would need as long for a
   * duplicate. A second delay gets a duplicate, so that some execution ends, and reports its error.
   */
  private boolean tryReassign(
      StageRun run, TaskClaims.Claim claim, Execution execution, BreakEvenRule rule) {
    Worker worker = execution.getWorker();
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
  private double getDelayMillis(StageRun run, Execution execution) {
    long nowMillis = timers.getNowMillis();
    if (execution.findReport() != null) {
      return (double)
          (nowMillis
              - Math.max(
                  execution.getReportTimeMillis(),
                  replicas.getLastCopyMillis(execution.getWorker())));
    }
    return execution.getAgeMillis(nowMillis)
        - run.estimateComputationMillis(execution, execution.getCpuNanos());
  }

  private double estimateAlternativeMillis(StageRun run, Execution execution) {
    double computationMillis = run.estimateComputationMillis(execution, execution.getCpuNanos());
    // A batch that receives nothing is overtaken as soon as a duplicate has done as much.
    if (execution.isWaitingForSilentSource()) {
      return computationMillis;
    }
    double millis = Math.max(run.estimateMillis(execution.getBatch().tasks()), computationMillis);
    WorkerMessage.BatchSucceeded report = execution.findReport();
    if (report == null) {
      return millis;
    }
    double byteCount = (double) report.partitionSizes().sumBytes();
    return millis
        + Math.max(
            copySpeeds.estimateUploadMillis(run.getId(), byteCount).orElse(0),
            copySpeeds.estimatePeerCopyMillis(run.getId(), byteCount).orElse(0));
  }

  /**
   * Returns the typical delay of the workers, of which those without a batch of the stage have no
   * delay. Until a batch has finished, only a stage that runs on a single worker can gain from a
   * duplicate.
   */
  private double getTypicalDelayMillis(StageRun run) {
    Map<Worker, Double> delays = new HashMap<>();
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

  private boolean canReassign(StageRun run, TaskClaims.Claim claim, BreakEvenRule rule) {
    return claim.tasks().getTaskCount() > 1
        && claim.executions().size() == 1
        && run.estimateMillis(claim.tasks()) > (double) rule.reactionMillis()
        && !run.wasReassigned(claim.tasks())
        && findOtherWorker(run, claim) != null;
  }

  private @Nullable Worker findOtherWorker(StageRun run, TaskClaims.Claim claim) {
    List<Worker> busyWorkers = claim.executions().stream().map(Execution::getWorker).toList();
    return workers.findLeastLoadedWorker(
        dispatcher.createWorkerFilter(
            run, claim.tasks().start(), candidate -> !busyWorkers.contains(candidate)));
  }

  /** Queues are full until a stage's end, so a duplicate does not wait for room in one. */
  private void duplicateClaim(StageRun run, TaskClaims.Claim claim, Execution delayed) {
    Worker worker = findOtherWorker(run, claim);
    if (worker != null) {
      dispatcher.assignBatch(run, claim.tasks(), worker, false);
      announceAlternative(
          run,
          delayed,
          "Duplicated tasks %d to %d on worker %s"
              .formatted(claim.tasks().start(), claim.tasks().end() - 1, worker.getId()));
    }
  }

  private static void announceAlternative(StageRun run, Execution delayed, String action) {
    Worker worker = delayed.getWorker();
    run.job.counters.countSpeculativeBatch(run.stage.getId());
    run.job.addTimelineEvent(
        TimelineKind.SPECULATION,
        run.stage.getId(),
        "%s, because worker %s is %s."
            .formatted(action, worker.getId(), worker.isServing() ? "slow" : "suspected"));
  }
}
