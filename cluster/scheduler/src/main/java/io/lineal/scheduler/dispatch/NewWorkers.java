package io.lineal.scheduler.dispatch;

import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.function.Predicate;

/**
 * Decides which batches a new process gets. Its first batch of each stage is late by the time that
 * it needs to load the code, so it starts in a long stage, where that delays nothing. See
 * journal/burst-cost.md.
 */
final class NewWorkers {
  /** What a new process on one core adds to its first batch. */
  private static final double CODE_LOADING_MILLIS = 2000;

  private final Timers timers;
  private final WorkerPool workers;
  private final RunningJobs jobs;

  NewWorkers(Timers timers, WorkerPool workers, RunningJobs jobs) {
    this.timers = timers;
    this.workers = workers;
    this.jobs = jobs;
  }

  /** Returns a filter that rejects the new processes without which {@code run} ends sooner. */
  Predicate<RegisteredWorker> createWorkerFilter(StageRuntime run) {
    int newSlotCount = workers.countWarmingUpSlots();
    // Other jobs may hold every slot of the older workers for long.
    if (newSlotCount == 0 || jobs.getCount() > 1) {
      return _ -> true;
    }
    double maxSlotMillis = CODE_LOADING_MILLIS * (workers.getPlanningSlotCount() - newSlotCount);
    // A repair spreads over all slots at once, so only the time that the new ones save counts.
    if (run.attempt.isSealed()) {
      return run.estimatePendingMillis() * newSlotCount < maxSlotMillis
          ? worker -> !workers.isWarmingUp(worker)
          : _ -> true;
    }
    // The estimate holds only while batches finish; it is 0 before the first one.
    boolean endsSoon =
        run.estimatePendingMillis() * workers.getPlanningSlotCount() < maxSlotMillis
            && (double) (timers.getNowMillis() - run.getLastAcceptanceMillis())
                < CODE_LOADING_MILLIS;
    long submitTimeMillis = run.job.state.getSubmission().submitTimeMillis();
    return endsSoon ? worker -> !workers.isWarmingUpSince(worker, submitTimeMillis) : _ -> true;
  }
}
