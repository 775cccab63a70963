package io.lineal.scheduler.dispatch;

import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.jobs.TaskOwners;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Updates the trials and owners of a job before it gets batches, at most once per event. */
final class JobVisits {
  /** A review of a stage's owners visits every worker, so larger clusters have fewer. */
  private static final int REVIEWED_WORKERS_PER_MILLI = 20;

  /** The runnable attempts whose owners are due for work stealing. */
  final List<StageRuntime> reviewedRuns = new ArrayList<>();

  private final UserCodeTrials trials;
  private final Function<JobRuntime, Ownership> ownerships;
  private final long nowMillis;
  private final long reviewMillis;
  private final List<RegisteredWorker> changedWorkers;
  private final Set<JobRuntime> visitedJobs = new HashSet<>();

  JobVisits(
      Timers timers,
      WorkerPool workers,
      UserCodeTrials trials,
      Function<JobRuntime, Ownership> ownerships) {
    this.trials = trials;
    this.ownerships = ownerships;
    nowMillis = timers.getNowMillis();
    reviewMillis = 1L + workers.getConnectedWorkerCount() / REVIEWED_WORKERS_PER_MILLI;
    changedWorkers = workers.takeChangedWorkers();
  }

  void visitJobs(Collection<JobRuntime> jobs) {
    List<JobRuntime> newJobs = new ArrayList<>(jobs);
    newJobs.removeIf(job -> !visitedJobs.add(job));
    trials.updateTrials(newJobs);
    for (JobRuntime job : newJobs) {
      ownerships.apply(job).updateOwners(nowMillis);
      for (StageRuntime run : job.blockedStages) {
        var _ = tryStartReview(run);
      }
      for (StageRuntime run : job.runnableStages) {
        if (tryStartReview(run)) {
          reviewedRuns.add(run);
        }
      }
    }
  }

  private boolean tryStartReview(StageRuntime run) {
    TaskOwners owners = run.claims.pending.owners;
    changedWorkers.forEach(owners::addCandidate);
    return owners.tryStartReview(nowMillis, reviewMillis);
  }
}
