package io.lineal.scheduler.dispatch;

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
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@link BreakEvenRule} to running batches. The alternative is a duplicate on another
 * worker; the first success of a claim is accepted and the others are cancelled.
 */
public final class Speculator {
  private final Timers timers;
  private final WorkerPool workers;
  private final FailureDetector detector;
  private final ReplicaMap replicas;
  private final CopySpeeds copySpeeds;
  private final Dispatcher dispatcher;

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

  /**
   * @param reported whether every worker has had time to report since the last such call. Without
   *     new reports, only the end of a stage is worth a review.
   */
  public void duplicateSlowBatches(JobRun job, boolean reported) {
    for (StageRun run : job.runnableStages) {
      if (reported
          || (run.claims.pending.getCount() == 0
              && 2 * workers.getFreeSlotCount() >= workers.getSlotCount())) {
        reviewClaims(run, detector.getRule());
      }
    }
  }

  private void reviewClaims(StageRun run, BreakEvenRule rule) {
    double typicalMillis = -1;
    for (TaskClaims.Claim claim : run.claims.getClaims()) {
      Execution execution = findSoleExecution(claim);
      if (execution == null) {
        continue;
      }
      double delayMillis = getDelayMillis(run, execution);
      if (!execution.getWorker().isServing() && run.claims.pending.getCount() == 0) {
        duplicateClaim(run, claim, execution, "is suspected", _ -> true);
      } else if (rule.shouldStartAlternative(
          delayMillis, 0, estimateAlternativeMillis(run, execution))) {
        typicalMillis = typicalMillis < 0 ? getTypicalDelayMillis(run) : typicalMillis;
        if (rule.shouldStartAlternative(
            delayMillis, typicalMillis, estimateAlternativeMillis(run, execution))) {
          duplicateClaim(run, claim, execution, "is slow", _ -> true);
        }
      } else if (isLateWhileWarmingUp(run, execution)) {
        duplicateClaim(
            run,
            claim,
            execution,
            "has just started",
            worker -> worker.hasFreeSlot() && !run.isWarmingUp(worker));
      }
    }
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

  /** A batch that waits for its copy is delayed only while its worker finishes no upload at all. */
  private double getDelayMillis(StageRun run, Execution execution) {
    long nowMillis = timers.getNowMillis();
    if (execution.findReport() != null) {
      return (double)
          (nowMillis
              - Math.max(
                  execution.getReportTimeMillis(),
                  replicas.getLastUploadMillis(execution.getWorker())));
    }
    return execution.getAgeMillis(nowMillis)
        - run.estimateComputationMillis(execution, execution.getCpuNanos());
  }

  private double estimateAlternativeMillis(StageRun run, Execution execution) {
    double millis =
        Math.max(
            run.estimateMillis(execution.getBatch().tasks()),
            run.estimateComputationMillis(execution, execution.getCpuNanos()));
    if (execution.findReport() != null) {
      long byteCount = Objects.requireNonNull(execution.findReport()).partitionSizes().sumBytes();
      return millis + copySpeeds.estimateUploadMillis(run.getId(), (double) byteCount).orElse(0);
    }
    // A second reader must show whether the reader or the source is cut off before the lease ends.
    return execution.isWaitingForSilentSource()
        ? Math.min(millis, detector.getLeaseMillis() / 2.0)
        : millis;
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

  /** Here the worker explains the delay, so an idle slot need not wait for its reports. */
  private boolean isLateWhileWarmingUp(StageRun run, Execution execution) {
    if (workers.getFreeSlotCount() == 0
        || execution.findReport() != null
        || !run.isWarmingUp(execution.getWorker())) {
      return false;
    }
    long expectedMillis =
        run.sizer.estimateMillis(run.weights.getWeight(execution.getBatch().tasks()));
    return expectedMillis >= 0
        && execution.getAgeMillis(timers.getNowMillis())
            > expectedMillis + SchedulerConfig.TICK_INTERVAL_MILLIS;
  }

  /** Queues are full until a stage's end, so a duplicate does not wait for room in one. */
  private void duplicateClaim(
      StageRun run,
      TaskClaims.Claim claim,
      Execution delayed,
      String reason,
      Predicate<Worker> filter) {
    List<Worker> busyWorkers = claim.executions().stream().map(Execution::getWorker).toList();
    Worker worker =
        workers.findLeastLoadedWorker(
            dispatcher.createWorkerFilter(
                run,
                claim.tasks().start(),
                filter.and(candidate -> !busyWorkers.contains(candidate))));
    if (worker == null) {
      return;
    }
    dispatcher.assignBatch(run, claim.tasks(), worker, false);
    run.job.countSpeculativeBatch(run.stage.getId());
    run.job.addTimelineEvent(
        TimelineKind.SPECULATION,
        run.stage.getId(),
        "Duplicated tasks %d to %d on worker %s, because worker %s %s."
            .formatted(
                claim.tasks().start(),
                claim.tasks().end() - 1,
                worker.getId(),
                delayed.getWorker().getId(),
                reason));
  }
}
