package io.lineal.scheduler.dispatch;

import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.JobRun;
import io.lineal.scheduler.jobs.StageRun;
import io.lineal.scheduler.jobs.TaskOwners;
import io.lineal.scheduler.workers.Worker;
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
  final List<StageRun> reviewedRuns = new ArrayList<>();

  private final UserCodeTrials trials;
  private final Function<JobRun, Ownership> ownerships;
  private final long nowMillis;
  private final long reviewMillis;
  private final List<Worker> changedWorkers;
  private final Set<JobRun> visitedJobs = new HashSet<>();

  JobVisits(
      Timers timers,
      WorkerPool workers,
      UserCodeTrials trials,
      Function<JobRun, Ownership> ownerships) {
    this.trials = trials;
    this.ownerships = ownerships;
    nowMillis = timers.getNowMillis();
    reviewMillis = 1L + workers.getConnectedWorkerCount() / REVIEWED_WORKERS_PER_MILLI;
    changedWorkers = workers.takeChangedWorkers();
  }

  void visitJobs(Collection<JobRun> jobs) {
    List<JobRun> newJobs = new ArrayList<>(jobs);
    newJobs.removeIf(job -> !visitedJobs.add(job));
    trials.updateTrials(newJobs);
    for (JobRun job : newJobs) {
      ownerships.apply(job).updateOwners(nowMillis);
      for (StageRun run : job.blockedStages) {
        var _ = tryStartReview(run);
      }
      for (StageRun run : job.runnableStages) {
        if (tryStartReview(run)) {
          reviewedRuns.add(run);
        }
      }
    }
  }

  private boolean tryStartReview(StageRun run) {
    TaskOwners owners = run.claims.pending.owners;
    changedWorkers.forEach(owners::addCandidate);
    return owners.tryStartReview(nowMillis, reviewMillis);
  }
}
