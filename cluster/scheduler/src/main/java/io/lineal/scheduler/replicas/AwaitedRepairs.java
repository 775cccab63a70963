package io.lineal.scheduler.replicas;

import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.jobs.TaskClaims;
import io.lineal.scheduler.workers.Execution;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.List;

/**
 * Decides whether readers wait for the recomputation of a silent or lost worker's segments, and so
 * keep what they have fetched from all others. They hold their slots meanwhile, so they wait only
 * while no other job runs and the repair needs no further slot. See journal/large-job-losses.md.
 */
final class AwaitedRepairs {
  private final WorkerPool workers;
  private final RunningJobs jobs;
  private final ReplicaMap replicas;

  AwaitedRepairs(WorkerPool workers, RunningJobs jobs, ReplicaMap replicas) {
    this.workers = workers;
    this.jobs = jobs;
    this.replicas = replicas;
  }

  /** Must follow an assignment of batches, which gives a repair all the slots that it can get. */
  void reviewRepairs() {
    for (JobRuntime job : jobs.getJobs()) {
      for (StageRuntime run : job.getRuns()) {
        StageReplicas stage = replicas.getStage(run);
        if (stage.mayListFormerHolders()
            && (jobs.getCount() > 1
                || !stage.isRepairAwaited()
                || !hasEnoughSlots(run)
                || hasServingFormerHolder(stage))) {
          stage.stopAwaitingRepair();
        }
      }
    }
  }

  /** The tasks that are still pending take over the slots of those that run. */
  private static boolean hasEnoughSlots(StageRuntime run) {
    return !run.claims.getClaims().isEmpty()
        && 2 * run.claims.pending.getCount() <= run.getMissingTaskCount()
        && run.claims.getClaims().stream().allMatch(AwaitedRepairs::hasSlots);
  }

  /** The original of a queued duplicate may never end, as on a worker without the store. */
  private static boolean hasSlots(TaskClaims.Claim claim) {
    List<Execution> executions =
        claim.executions().stream().filter(next -> next.getWorker().isServing()).toList();
    return !executions.isEmpty() && executions.stream().allMatch(Execution::hasStarted);
  }

  /** Such a worker is slow, or has returned and deleted a segment that is partly recomputed. */
  private boolean hasServingFormerHolder(StageReplicas stage) {
    return stage.getFormerHolders().stream()
        .map(holder -> workers.findWorker(holder.getId()))
        .anyMatch(worker -> worker != null && worker.isServing());
  }
}
