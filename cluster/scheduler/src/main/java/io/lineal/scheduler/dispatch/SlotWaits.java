package io.lineal.scheduler.dispatch;

import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.jobs.TaskClaims;
import io.lineal.scheduler.workers.Execution;
import io.lineal.scheduler.workers.FailureDetector;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reviews the jobs that wait for slots which other jobs hold. */
public final class SlotWaits {
  /** Most duplicates end within this time, and the steps of the others can then be compared. */
  private static final long PREEMPTION_DELAY_MILLIS = 5000;

  private final Timers timers;
  private final WorkerPool workers;
  private final FailureDetector detector;
  private final RunningJobs jobs;
  private final CrashIsolation isolation;

  public SlotWaits(
      Timers timers,
      WorkerPool workers,
      FailureDetector detector,
      RunningJobs jobs,
      CrashIsolation isolation) {
    this.timers = timers;
    this.workers = workers;
    this.detector = detector;
    this.jobs = jobs;
    this.isolation = isolation;
  }

  /**
   * Takes back the queued batches that hold up their jobs, and records each job's wait.
   *
   * @return the jobs that may be waiting for a slot of another job
   */
  public Set<JobRuntime> reviewJobs(long intervalMillis) {
    Set<JobRuntime> waitingJobs = new HashSet<>();
    long longestWaitMillis = 0;
    Set<JobRuntime> activeJobs =
        jobs.getJobs().stream()
            .filter(job -> job.getRuns().stream().anyMatch(SlotWaits::hasStartedExecution))
            .collect(Collectors.toSet());
    for (JobRuntime job : jobs.getJobs()) {
      boolean otherJobRuns = activeJobs.size() > (activeJobs.contains(job) ? 1 : 0);
      if (otherJobRuns) {
        job.runnableStages.forEach(this::revokeDelayedBatches);
        // A queued reader counts toward the job's share, which the repair of its input needs.
        job.blockedStages.forEach(this::revokeDelayedBatches);
      }
      if (activeJobs.contains(job)) {
        job.endSlotWait();
        if (otherJobRuns) {
          // A worker may have died since its last message, and its batches then need other slots.
          job.progressTimeout.limitInterval(
              streamRunningWorkers(job)
                  .mapToLong(detector::getLastMessageMillis)
                  .max()
                  .orElseThrow());
          if (streamRunningWorkers(job)
              .allMatch(worker -> detector.getSilenceMillis(worker) > intervalMillis)) {
            waitingJobs.add(job);
          }
        }
      } else if (otherJobRuns && job.runnableStages.stream().anyMatch(this::lacksSlot)) {
        job.addSlotWait(intervalMillis);
        waitingJobs.add(job);
        longestWaitMillis = Math.max(longestWaitMillis, job.getSlotWaitMillis());
      }
    }
    if (longestWaitMillis >= PREEMPTION_DELAY_MILLIS) {
      jobs.getJobs().forEach(job -> job.getRuns().forEach(this::preemptDuplicates));
    }
    return waitingJobs;
  }

  /**
   * Of the executions of a batch that advance, only the one with the most steps keeps its slot. The
   * others could save its job some time, but would keep another job waiting for just as long. One
   * that is more than twice as fast stays, because it will soon have the most steps.
   */
  private void preemptDuplicates(StageRuntime run) {
    long nowMillis = timers.getNowMillis();
    for (TaskClaims.Claim claim : run.claims.getClaims()) {
      List<Execution> candidates =
          claim.executions().stream()
              .filter(execution -> execution.isAdvancing(nowMillis))
              .filter(execution -> execution.getAgeMillis(nowMillis) >= PREEMPTION_DELAY_MILLIS)
              .sorted(Comparator.comparingLong(Execution::getStepCount).reversed())
              .toList();
      for (Execution duplicate : candidates.stream().skip(1).toList()) {
        if (candidates.getFirst().canReplace(duplicate)) {
          candidates.getFirst().recordPreemption(duplicate);
          run.claims.revokeExecution(duplicate);
        }
      }
    }
  }

  private static Stream<RegisteredWorker> streamRunningWorkers(JobRuntime job) {
    return job.getRuns().stream()
        .flatMap(run -> run.claims.listExecutions().stream())
        .filter(Execution::hasStarted)
        .map(Execution::getWorker);
  }

  private static boolean hasStartedExecution(StageRuntime run) {
    return run.claims.listExecutions().stream().anyMatch(Execution::hasStarted);
  }

  /**
   * Other jobs refill every queue, so no slot is ever free to take over a batch that waits behind a
   * long one. A stage that advances on other tasks keeps such a batch and its prefetched input.
   */
  private void revokeDelayedBatches(StageRuntime run) {
    if (run.claims.pending.getCount() > 0 && hasStartedExecution(run)) {
      return;
    }
    long limitMillis = timers.getNowMillis() - detector.getRule().reactionMillis();
    for (Execution execution : run.claims.listExecutions()) {
      // A queued duplicate is no reason to keep a batch, and is taken back like it.
      if (execution.getAssignmentTimeMillis() < limitMillis
          && run.claims.getExecutions(execution.getBatch().tasks()).stream()
              .noneMatch(Execution::hasStarted)) {
        workers.closeQueue(execution.getWorker());
        run.claims.revokeExecution(execution);
        run.job.undoTurn();
      }
    }
  }

  /** Returns whether the stage has work for some worker, and only other jobs keep it from it. */
  private boolean lacksSlot(StageRuntime run) {
    if (run.claims.pending.getCount() == 0) {
      return !run.claims.getClaims().isEmpty();
    }
    int taskIndex = run.getNextTaskIndex();
    RegisteredWorker usable =
        workers.findLeastLoadedWorker(
            isolation.createWorkerFilter(run, taskIndex).and(worker -> !workers.isSlow(worker)));
    return (usable == null || !usable.hasFreeSlot())
        && workers.findLeastLoadedWorker(run.createWorkerFilter(taskIndex)) != null;
  }
}
