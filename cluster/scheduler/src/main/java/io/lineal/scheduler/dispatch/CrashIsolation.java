package io.lineal.scheduler.dispatch;

import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.jobs.TimelineKind;
import io.lineal.scheduler.replicas.ReplicaMap;
import io.lineal.scheduler.workers.Execution;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reserves one worker for each job whose tasks may be killing workers. Those tasks run only there,
 * and other jobs do not, so a further crash has one possible cause and costs the other jobs little.
 */
public final class CrashIsolation {
  private static final long MIN_LONG_BATCH_MILLIS = 5000;
  private static final long MAX_TURN_MILLIS = 5000;

  private final Timers timers;
  private final WorkerPool workers;
  private final RunningJobs jobs;
  private final ReplicaMap replicas;
  private final ExposedSegments exposed;
  private final UserCodeTrials trials;
  private final Map<RegisteredWorker, JobRuntime> reservations = new HashMap<>();

  /** The reserved workers that get no further isolated batch, so that their reservation ends. */
  private final Set<RegisteredWorker> yieldingWorkers = new HashSet<>();

  public CrashIsolation(
      Timers timers,
      WorkerPool workers,
      RunningJobs jobs,
      ReplicaMap replicas,
      UserCodeTrials trials) {
    this.trials = trials;
    this.timers = timers;
    this.workers = workers;
    this.jobs = jobs;
    this.replicas = replicas;
    exposed = new ExposedSegments(jobs, replicas);
  }

  /** Returns the workers that may run a batch of {@code run} that starts at {@code taskIndex}. */
  public Predicate<RegisteredWorker> createWorkerFilter(StageRuntime run, int taskIndex) {
    if (run.isBackingOff(taskIndex)) {
      return _ -> false;
    }
    Predicate<RegisteredWorker> permitted =
        needsIsolation(run, taskIndex)
            ? worker ->
                run.job.equals(reservations.get(worker))
                    && isReady(worker, run.job)
                    && !yieldingWorkers.contains(worker)
            : trials
                .createWorkerFilter(run)
                .and(worker -> run.job.equals(reservations.getOrDefault(worker, run.job)));
    return run.createWorkerFilter(taskIndex)
        .and(permitted.or(worker -> isAwaitedRepair(run, worker)));
  }

  /**
   * A reservation waits for the worker's batches of other jobs, and those may wait for a repair. If
   * every worker is reserved, that repair can run nowhere else. Only a batch of a later stage can
   * wait for it: if the repair's own batches counted, it would keep the worker until its end.
   */
  private boolean isAwaitedRepair(StageRuntime run, RegisteredWorker worker) {
    return run.attempt.isSealed()
        && !run.job.equals(reservations.getOrDefault(worker, run.job))
        && worker.getExecutions().values().stream()
            .map(execution -> execution.getBatch().stage())
            .anyMatch(
                stage ->
                    stage.jobId().equals(run.job.getId()) && stage.stageId() > run.stage.getId())
        && workers.findLeastLoadedWorker(other -> !reservations.containsKey(other)) == null;
  }

  /**
   * With no other worker left, the jobs that have waited much longer take their turns on this one.
   * They go first, or {@code job} would also wait for the batches of all others.
   */
  private boolean tryYield(JobRuntime job, RegisteredWorker worker) {
    if (workers.findLeastLoadedWorker(
            other -> !other.equals(worker) && !reservations.containsKey(other))
        != null) {
      return false;
    }
    List<JobRuntime> waitingJobs =
        jobs.getJobs().stream()
            .filter(other -> !reservations.containsValue(other))
            .filter(other -> other.getSlotWaitMillis() > job.getSlotWaitMillis() + MAX_TURN_MILLIS)
            .toList();
    waitingJobs.forEach(JobRuntime::markOverdue);
    return !waitingJobs.isEmpty();
  }

  private boolean needsIsolation(StageRuntime run, int taskIndex) {
    return jobs.getCount() > 1 && run.isSuspectedOfCrashes(taskIndex);
  }

  /** Returns whether the worker's crash would cause no other job a retry or a rollback. */
  private boolean isReady(RegisteredWorker worker, JobRuntime job) {
    return countOtherExecutions(worker, job) == 0 && exposed.countSegments(worker, job) == 0;
  }

  private static long countOtherExecutions(RegisteredWorker worker, JobRuntime job) {
    return streamOtherExecutions(worker, job).count();
  }

  private static Stream<Execution> streamOtherExecutions(RegisteredWorker worker, JobRuntime job) {
    return worker.getExecutions().values().stream()
        .filter(execution -> !execution.getBatch().stage().jobId().equals(job.getId()));
  }

  /** Chooses again for each job that runs nothing in isolation, because a new worker is best. */
  public void updateReservations() {
    Map<RegisteredWorker, JobRuntime> previous = Map.copyOf(reservations);
    reservations.entrySet().removeIf(entry -> !isInUse(entry.getKey(), entry.getValue()));
    Map<RegisteredWorker, JobRuntime> inUse = Map.copyOf(reservations);
    for (JobRuntime job :
        jobs.getJobs().stream()
            .sorted(Comparator.comparingLong(JobRuntime::getSlotWaitMillis).reversed())
            .toList()) {
      RegisteredWorker worker =
          reservations.containsValue(job) ? null : findWorkerToReserve(job, previous);
      if (worker != null) {
        reservations.put(worker, job);
        if (!job.equals(previous.get(worker))) {
          job.addTimelineEvent(
              TimelineKind.JOB_ISOLATED,
              null,
              "Workers died while they ran tasks of this job, so those tasks run on worker %s, apart from other jobs."
                  .formatted(worker.getAddress()));
        }
        if (countOtherExecutions(worker, job) == 0) {
          replicas.requireIrreplaceableUploads(worker);
        }
      }
    }
    yieldingWorkers.clear();
    inUse.forEach(
        (worker, job) -> {
          if (tryYield(job, worker)) {
            yieldingWorkers.add(worker);
          }
        });
  }

  /**
   * The limit grows with the job's wait, so the reservation leaves a worker with an endless batch,
   * and in the end stays on one long enough for its batches to finish.
   */
  private boolean hasLongBatch(RegisteredWorker worker, JobRuntime job) {
    long limitMillis = Math.max(MIN_LONG_BATCH_MILLIS, job.getSlotWaitMillis() / 2);
    return streamOtherExecutions(worker, job)
        .anyMatch(execution -> execution.getAgeMillis(timers.getNowMillis()) > limitMillis);
  }

  private boolean isInUse(RegisteredWorker worker, JobRuntime job) {
    return worker.isServing()
        && worker.getExecutions().values().stream()
            .anyMatch(execution -> execution.hasStarted() && isIsolated(execution, job));
  }

  private boolean isIsolated(Execution execution, JobRuntime job) {
    StageRuntime run = jobs.findCurrentRun(execution.getBatch().stage());
    return run != null
        && run.job.equals(job)
        && needsIsolation(run, execution.getBatch().tasks().start());
  }

  private @Nullable RegisteredWorker findWorkerToReserve(
      JobRuntime job, Map<RegisteredWorker, JobRuntime> previous) {
    StageRuntime run = job.findPendingRun();
    if (run == null || !needsIsolation(run, run.getNextTaskIndex())) {
      return null;
    }
    return workers.getWorkers().stream()
        .filter(worker -> worker.isEligible() && !reservations.containsKey(worker))
        .filter(worker -> !tryYield(job, worker))
        .filter(run.createWorkerFilter(run.getNextTaskIndex()))
        .min(
            Comparator.<RegisteredWorker, Boolean>comparing(worker -> hasLongBatch(worker, job))
                .thenComparingLong(worker -> countOtherExecutions(worker, job))
                .thenComparing(worker -> !replicas.getSegments(worker).isEmpty())
                .thenComparing(worker -> !job.equals(previous.get(worker)))
                .thenComparingInt(worker -> replicas.getSegments(worker).size()))
        .orElse(null);
  }
}
