package io.lineal.scheduler.dispatch;

import io.lineal.core.task.TaskRange;
import io.lineal.scheduler.jobs.JobRun;
import io.lineal.scheduler.jobs.StageRun;
import io.lineal.scheduler.jobs.TaskOwners.OwnedRange;
import io.lineal.scheduler.state.StageState;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Gives the tasks of one job's stage attempts their owners. */
final class Ownership {
  private final JobRun job;
  private final OwnerPlanner planner;

  /** The attempts that have started, by stage id. */
  private final Map<Integer, StageRun> startedRuns = new HashMap<>();

  Ownership(WorkerPool workers, JobRun job) {
    this.job = job;
    planner = new OwnerPlanner(workers, job);
  }

  /** Follows the attempts that have started or been rolled back since the last call. */
  void updateOwners() {
    for (StageState stage : job.state.getStages()) {
      StageRun run = job.findRun(stage.getId());
      StageRun previous = startedRuns.get(stage.getId());
      if (previous != null && !previous.equals(run)) {
        startedRuns.remove(stage.getId());
        planner.forgetPlan(stage.getId());
      }
      if (run != null && startedRuns.putIfAbsent(stage.getId(), run) == null) {
        assignOwners(run);
      }
    }
  }

  /** An attempt that an earlier leader began has no owners. */
  private void assignOwners(StageRun run) {
    if (job.isAwaitingAdoption() || run.claims.pending.getCount() < run.attempt.getTaskCount()) {
      return;
    }
    List<OwnedRange> plan = planner.findPlan(run.stage.getPlan());
    if (plan != null) {
      plan.forEach(range -> run.claims.pending.assignOwner(range.tasks(), range.owner()));
      run.attempt
          .getSkewSplits()
          .keySet()
          .forEach(task -> run.claims.pending.owners.removeTasks(new TaskRange(task, task + 1)));
    }
  }
}
