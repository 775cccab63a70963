package io.lineal.scheduler.jobs;

import io.lineal.core.task.TaskRange;
import io.lineal.scheduler.policy.TaskWeights;
import io.lineal.scheduler.workers.RegisteredWorker;
import java.util.BitSet;

/** The tasks of a stage attempt that have neither readable output nor a running batch. */
public final class PendingTasks {
  public final TaskOwners owners;

  private final TaskWeights weights;
  private final BitSet tasks = new BitSet();
  private final int[] heavyTasks;
  private int nextHeavyIndex;

  /** No task below this index is pending without an owner. */
  private int lowerBound;

  private int count;
  private long weight;

  public PendingTasks(TaskWeights weights) {
    this.weights = weights;
    this.owners = new TaskOwners(weights);
    this.heavyTasks = weights.findHeavyTasks();
  }

  /** Adds tasks, none of which is pending. */
  public void addTasks(TaskRange range) {
    tasks.set(range.start(), range.end());
    count += range.getTaskCount();
    weight += weights.getWeight(range);
    lowerBound = Math.min(lowerBound, range.start());
  }

  /** Removes those of the tasks that are pending. */
  public void removeTasks(TaskRange range) {
    for (int taskIndex = range.start(); taskIndex < range.end(); taskIndex++) {
      if (tasks.get(taskIndex)) {
        count--;
        weight -= weights.getWeight(taskIndex);
      }
    }
    tasks.clear(range.start(), range.end());
    owners.removeTasks(range);
  }

  /** Gives an owner to those of the tasks that are pending. None has one yet. */
  public void assignOwner(TaskRange range, RegisteredWorker owner) {
    for (int start = tasks.nextSetBit(range.start()); start >= 0 && start < range.end(); ) {
      int end = Math.min(range.end(), tasks.nextClearBit(start));
      owners.addRange(new TaskRange(start, end), owner);
      start = tasks.nextSetBit(end);
    }
  }

  public boolean hasUnownedTasks() {
    return count > owners.getTaskCount();
  }

  public boolean containsAll(TaskRange range) {
    return tasks.get(range.start(), range.end()).cardinality() == range.getTaskCount();
  }

  /**
   * Returns the heaviest pending task without an owner if it weighs at least {@code minWeight}, or
   * else -1. Such a task starts first, so that it does not end last.
   */
  public int findHeavyTask(long minWeight) {
    while (nextHeavyIndex < heavyTasks.length
        && (!tasks.get(heavyTasks[nextHeavyIndex])
            || owners.findRange(heavyTasks[nextHeavyIndex]) != null)) {
      nextHeavyIndex++;
    }
    return nextHeavyIndex < heavyTasks.length
            && weights.getWeight(heavyTasks[nextHeavyIndex]) >= minWeight
        ? heavyTasks[nextHeavyIndex]
        : -1;
  }

  /** Returns the heaviest task of {@code owner} that weighs at least {@code minWeight}, or -1. */
  public int findHeavyTask(long minWeight, RegisteredWorker owner) {
    for (int index = 0;
        index < heavyTasks.length && weights.getWeight(heavyTasks[index]) >= minWeight;
        index++) {
      TaskOwners.OwnedRange range = owners.findRange(heavyTasks[index]);
      if (range != null && range.owner().equals(owner)) {
        return heavyTasks[index];
      }
    }
    return -1;
  }

  /** Returns the lowest pending task, of those without an owner if there are any. */
  public int getFirstTask() {
    if (!hasUnownedTasks()) {
      return tasks.nextSetBit(0);
    }
    lowerBound = tasks.nextSetBit(lowerBound);
    for (TaskOwners.OwnedRange range = owners.findRange(lowerBound);
        range != null;
        range = owners.findRange(lowerBound)) {
      lowerBound = tasks.nextSetBit(range.tasks().end());
    }
    return lowerBound;
  }

  /**
   * Like {@link #getFirstTask}, for tasks that are divided into equal stripes: returns the pending
   * task nearest to the start of its stripe.
   */
  public int getNextTask(int stripeCount) {
    int nextTask = getFirstTask();
    if (nextTask < 0 || stripeCount == 1 || owners.getTaskCount() > 0) {
      return nextTask;
    }
    int stripeLength = Math.ceilDiv(weights.getTaskCount(), stripeCount);
    for (int task = nextTask;
        task >= 0;
        task = tasks.nextSetBit((task / stripeLength + 1) * stripeLength)) {
      nextTask = task % stripeLength < nextTask % stripeLength ? task : nextTask;
    }
    return nextTask;
  }

  /** Returns a heavy task with the empty ones after it, which would otherwise be a batch. */
  public TaskRange selectHeavyRange(int heavyTask, int limit) {
    int maxEnd = Math.min(limit, owners.getNextOwnedTask(heavyTask));
    int end = heavyTask + 1;
    while (end < maxEnd && tasks.get(end) && weights.getWeight(end) == 1) {
      end++;
    }
    return new TaskRange(heavyTask, end);
  }

  /** Returns the pending run from {@code start}, below {@code limit}, nearest to a weight. */
  public TaskRange selectRange(int start, int limit, long targetWeight) {
    long remainingWeight = targetWeight - weights.getWeight(start);
    int maxEnd = Math.min(limit, owners.getNextOwnedTask(start));
    int end = start + 1;
    while (end < maxEnd && tasks.get(end) && 2 * remainingWeight >= weights.getWeight(end)) {
      remainingWeight -= weights.getWeight(end++);
    }
    return new TaskRange(start, end);
  }

  public int getCount() {
    return count;
  }

  public long getWeight() {
    return weight;
  }
}
