package io.lineal.scheduler.dispatch;

import io.lineal.core.task.TaskRange;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.jobs.TaskOwners;
import io.lineal.scheduler.policy.StealRule;
import io.lineal.scheduler.workers.Execution;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Moves the last tasks of the owners that would finish last to workers that have none left, if
 * those would finish them sooner.
 */
final class WorkStealer {
  private record Victim(RegisteredWorker worker, double finishMillis) {}

  private final Timers timers;
  private final WorkerPool workers;
  private final RunningJobs jobs;
  private final BatchSelector selector;

  WorkStealer(Timers timers, WorkerPool workers, RunningJobs jobs, BatchSelector selector) {
    this.timers = timers;
    this.workers = workers;
    this.jobs = jobs;
    this.selector = selector;
  }

  /**
   * @param permitted the workers that may run the stage. Any other owner never finishes.
   * @param assignment starts a batch of pending tasks
   */
  void stealTasks(
      StageRuntime run,
      Predicate<RegisteredWorker> permitted,
      boolean queueable,
      BiConsumer<TaskRange, RegisteredWorker> assignment) {
    Predicate<RegisteredWorker> hasRoom =
        queueable ? RegisteredWorker::hasQueueCapacity : RegisteredWorker::hasFreeSlot;
    TaskOwners owners = run.claims.pending.owners;
    List<RegisteredWorker> thieves =
        workers.getWorkers().stream()
            .filter(worker -> worker.isEligible() && hasRoom.test(worker))
            .filter(worker -> !owners.isOwner(worker) && permitted.test(worker))
            .sorted(
                Comparator.<RegisteredWorker, Boolean>comparing(worker -> !worker.hasFreeSlot())
                    .thenComparingDouble(worker -> -workers.getSpeed(worker)))
            .toList();
    if (thieves.isEmpty()) {
      return;
    }
    PriorityQueue<Victim> victims = findOwnerVictims(run, permitted);
    run.executingWorkers.stream()
        .filter(worker -> !owners.isOwner(worker))
        .forEach(worker -> addVictim(run, worker, permitted, victims));
    for (RegisteredWorker thief : thieves) {
      while (!victims.isEmpty() && hasRoom.test(thief)) {
        Victim victim = victims.element();
        TaskRange tasks =
            owners.isOwner(victim.worker())
                ? selectTasks(run, thief, victim)
                : revokeQueuedBatch(run, thief, victim);
        if (tasks == null) {
          break;
        }
        assignment.accept(tasks, thief);
        addVictim(run, victims.remove().worker(), permitted, victims);
      }
    }
  }

  /** Returns a batch for {@code thief} from the owner that would finish last, whatever it gains. */
  TaskRange selectLatestTasks(
      StageRuntime run, Predicate<RegisteredWorker> permitted, RegisteredWorker thief) {
    TaskOwners owners = run.claims.pending.owners;
    PriorityQueue<Victim> victims = findOwnerVictims(run, permitted);
    return selectLastTasks(
        run,
        owners.getLastRange(victims.element().worker()),
        selector.getTargetWeight(run, thief, run.claims.pending.getWeight()));
  }

  private PriorityQueue<Victim> findOwnerVictims(
      StageRuntime run, Predicate<RegisteredWorker> permitted) {
    PriorityQueue<Victim> victims =
        new PriorityQueue<>(Comparator.comparingDouble(victim -> -victim.finishMillis()));
    run.claims
        .pending
        .owners
        .getOwners()
        .forEach(owner -> addVictim(run, owner, permitted, victims));
    return victims;
  }

  private void addVictim(
      StageRuntime run,
      RegisteredWorker worker,
      Predicate<RegisteredWorker> permitted,
      PriorityQueue<Victim> victims) {
    if (run.claims.pending.owners.isOwner(worker) || findQueuedExecution(run, worker) != null) {
      victims.add(
          new Victim(
              worker,
              worker.isEligible() && permitted.test(worker)
                  ? estimateFinishMillis(run, worker)
                  : Double.POSITIVE_INFINITY));
    }
  }

  private @Nullable TaskRange selectTasks(StageRuntime run, RegisteredWorker thief, Victim victim) {
    TaskOwners owners = run.claims.pending.owners;
    RegisteredWorker owner = victim.worker();
    TaskRange range = owners.getLastRange(owner);
    long targetWeight = selector.getTargetWeight(run, thief, run.claims.pending.getWeight());
    long minWeight = selector.getMinWeight(run);
    if (run.sizer.getNanosPerWeight() == 0) {
      long halfWeight = Math.max(minWeight / 4, owners.getWeight(owner) / 2);
      return thief.hasFreeSlot()
          ? selectLastTasks(run, range, Math.min(targetWeight, halfWeight))
          : null;
    }
    StealRule rule = createRule(run, thief);
    long balancedWeight =
        rule.getBalancedWeight(
            victim.finishMillis(), owner.getSlotCount() * workers.getSpeed(owner));
    // A busy worker's estimate is less certain, and it can steal again when it is free.
    if (!thief.hasFreeSlot() && balancedWeight < minWeight) {
      return null;
    }
    TaskRange tasks =
        selectLastTasks(
            run, range, Math.min(targetWeight, Math.max(balancedWeight, minWeight / 4)));
    return rule.estimateFinishMillis(run.weights.getWeight(tasks)) < victim.finishMillis()
        ? tasks
        : null;
  }

  private @Nullable TaskRange revokeQueuedBatch(
      StageRuntime run, RegisteredWorker thief, Victim victim) {
    Execution queued = findQueuedExecution(run, victim.worker());
    if (queued == null || !thief.hasFreeSlot()) {
      return null;
    }
    StealRule rule = createRule(run, thief);
    TaskRange tasks = queued.getBatch().tasks();
    if (rule.estimateFinishMillis(run.weights.getWeight(tasks)) >= victim.finishMillis()) {
      // One slot would be too slow, but all idle ones get the remainder.
      long share = run.weights.getWeight(tasks) / Math.max(1, workers.getFreeSlotCount());
      tasks = selectLastTasks(run, tasks, Math.max(share, selector.getMinWeight(run) / 4));
    }
    if (rule.estimateFinishMillis(run.weights.getWeight(tasks)) >= victim.finishMillis()
        || run.isSuspectedOfCrashes(tasks.start())
        || !run.createWorkerFilter(tasks.start()).test(thief)) {
      return null;
    }
    run.claims.revokeExecution(queued);
    return tasks;
  }

  /**
   * A duplicate is left alone, because its tasks would not be pending without it. So is a batch
   * that has started beside the uploads of an earlier one, unless a cancelled batch has yet to end:
   * its upload may hang, and a batch in the queue has no age for the {@link Speculator} to judge.
   */
  private static @Nullable Execution findQueuedExecution(
      StageRuntime run, RegisteredWorker worker) {
    for (Execution execution : worker.getQueuedExecutions().reversed()) {
      if ((execution.getStepCount() == 0
              || worker.getExecutions().values().stream().anyMatch(Execution::isCancelled))
          && run.claims.getExecutions(execution.getBatch().tasks()).equals(List.of(execution))) {
        return execution;
      }
    }
    return null;
  }

  private StealRule createRule(StageRuntime run, RegisteredWorker thief) {
    return new StealRule(
        run.sizer.getNanosPerWeight() / 1e6,
        thief.hasFreeSlot() ? 0 : estimateFinishMillis(run, thief),
        workers.getSpeed(thief),
        workers.getConnectedWorkerCount(),
        run.weights.getShuffleShare(),
        run.sizer.getWaitShare());
  }

  private static TaskRange selectLastTasks(StageRuntime run, TaskRange range, long targetWeight) {
    int start = range.end() - 1;
    long remainingWeight = targetWeight - run.weights.getWeight(start);
    while (start > range.start() && 2 * remainingWeight >= run.weights.getWeight(start - 1)) {
      remainingWeight -= run.weights.getWeight(--start);
    }
    return new TaskRange(start, range.end());
  }

  /**
   * Returns the time until a worker has finished its batches and its own tasks. An overdue batch is
   * expected to take as long again, so a stalled owner loses its tasks in the end.
   */
  private double estimateFinishMillis(StageRuntime run, RegisteredWorker worker) {
    double speed = workers.getSpeed(worker);
    double ownMillis =
        run.sizer.getNanosPerWeight() / 1e6 * (double) run.claims.pending.owners.getWeight(worker);
    double totalMillis = ownMillis / speed;
    for (Execution execution : worker.getExecutions().values()) {
      if (execution.findReport() == null) {
        StageRuntime executionRun = jobs.findCurrentRun(execution.getBatch().stage());
        double expectedMillis =
            executionRun == null || execution.isCancelled()
                ? 0
                : executionRun.estimateMillis(execution.getBatch().tasks());
        totalMillis +=
            Math.abs(
                expectedMillis / speed - (double) execution.getAgeMillis(timers.getNowMillis()));
      }
    }
    return totalMillis / worker.getSlotCount();
  }
}
