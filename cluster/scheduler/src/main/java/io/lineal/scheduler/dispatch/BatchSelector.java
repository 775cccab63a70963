package io.lineal.scheduler.dispatch;

import io.lineal.core.plan.PlanScans;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.task.TaskRange;
import io.lineal.scheduler.jobs.PendingTasks;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.policy.BatchSizer;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;

/** Chooses the tasks of a worker's next batch: its own, or those without an owner. */
final class BatchSelector {
  private final WorkerPool workers;

  BatchSelector(WorkerPool workers) {
    this.workers = workers;
  }

  /** Some pending task must have no owner. */
  TaskRange selectUnownedTasks(StageRuntime run, RegisteredWorker worker) {
    PendingTasks pending = run.claims.pending;
    int heavyTask = pending.findHeavyTask(getMinWeight(run));
    if (heavyTask >= 0) {
      boolean hasFailed =
          run.failureCounts.getCount(heavyTask) + run.crashCounts.getCount(heavyTask) > 0;
      return pending.selectHeavyRange(
          heavyTask, hasFailed ? heavyTask + 1 : run.attempt.getBatchLimit(heavyTask));
    }
    long targetWeight = getTargetWeight(run, worker, pending.getWeight());
    int start = run.getNextTaskIndex();
    // Halving after repeated failures narrows down the task that causes them.
    int halvingCount =
        run.failureCounts.getCount(start) + Math.max(0, run.crashCounts.getCount(start) - 1);
    int limit = run.attempt.getBatchLimit(start);
    TaskRange tasks = pending.selectRange(start, limit, targetWeight >> halvingCount);
    if (halvingCount == 0 && isLimitedByRequests(run)) {
      // A small remainder would start a second wave, with requests of its own.
      TaskRange extended = pending.selectRange(start, limit, targetWeight * 3 / 2);
      if (run.weights.getWeight(extended) == pending.getWeight()) {
        return extended;
      }
    }
    return run.sizer.alignBatch(
        tasks, targetWeight, pending.getWeight(), workers.getPlanningSlotCount());
  }

  /**
   * Takes tasks from the start of the owner's largest range, as if all workers had as much left.
   */
  TaskRange selectOwnTasks(StageRuntime run, RegisteredWorker owner) {
    PendingTasks pending = run.claims.pending;
    int heavyTask = pending.findHeavyTask(getMinWeight(run), owner);
    if (heavyTask >= 0) {
      return new TaskRange(heavyTask, heavyTask + 1);
    }
    double share = owner.getSlotCount() * workers.getSpeed(owner) / workers.getPlanningSlotCount();
    long pendingWeight = (long) ((double) pending.owners.getWeight(owner) / share);
    if (workers.isWarmingUp(owner)) {
      // It may have the range of a lost worker that was three times as fast.
      pendingWeight = Math.min(pendingWeight, pending.getWeight());
    }
    long targetWeight = getTargetWeight(run, owner, pendingWeight);
    TaskRange range = pending.owners.getLargestRange(owner);
    int limit = Math.min(range.end(), run.attempt.getBatchLimit(range.start()));
    TaskRange tasks = pending.selectRange(range.start(), limit, targetWeight);
    // A small remainder would be a segment of its own, which every reader must visit.
    return 2 * run.weights.getWeight(new TaskRange(tasks.end(), limit)) < targetWeight
        ? new TaskRange(range.start(), limit)
        : tasks;
  }

  /** A batch takes the same time on every worker, within the limits of memory. */
  long getTargetWeight(StageRuntime run, RegisteredWorker worker, long pendingWeight) {
    return run.sizer.getTargetWeight(
        isLimitedByRequests(run) ? 2 * run.weights.getTotalWeight() : pendingWeight,
        new BatchSizer.Slots(
            workers.getPlanningSlotCount(),
            workers.getFreeSlotCount(),
            workers.getSlotMemoryBytes()),
        run.attempt.isSealed(),
        workers.getSpeed(worker));
  }

  /**
   * Each batch needs its own footers, column ranges and output files. Where requests are the
   * bottleneck, batches therefore keep the size of one wave, as if twice the stage were pending. An
   * idle slot costs nothing then, since the others get its requests.
   */
  private static boolean isLimitedByRequests(StageRuntime run) {
    StagePlan plan = run.stage.getPlan();
    return run.job.throttling.isActive()
        && !run.attempt.isSealed()
        && (plan.output() instanceof StageOutput.TableWrite
            || !PlanScans.listScans(plan).isEmpty());
  }

  long getMinWeight(StageRuntime run) {
    return run.sizer.getMinWeight(workers.getPlanningSlotCount());
  }
}
