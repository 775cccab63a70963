package io.lineal.scheduler.jobs;

import io.lineal.core.task.TaskRange;
import io.lineal.scheduler.policy.TaskWeights;
import io.lineal.scheduler.workers.RegisteredWorker;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The pending tasks that have a preferred worker. A task loses its owner when it is first assigned,
 * so a retry or a repair may run anywhere. Nothing here is logged, and no result depends on it.
 */
public final class TaskOwners {
  public record OwnedRange(TaskRange tasks, RegisteredWorker owner) {}

  private static final class Share {
    final NavigableSet<Integer> rangeStarts = new TreeSet<>();
    long weight;
  }

  private final TaskWeights weights;
  private final NavigableMap<Integer, OwnedRange> ranges = new TreeMap<>();
  private final Map<RegisteredWorker, Share> shares = new LinkedHashMap<>();
  private int taskCount;
  private boolean assigned;
  private long nextReviewMillis = Long.MIN_VALUE;

  /** The owners that may be able to take a batch. */
  private final SequencedSet<RegisteredWorker> candidates = new LinkedHashSet<>();

  TaskOwners(TaskWeights weights) {
    this.weights = weights;
  }

  /** Adds pending tasks, none of which has an owner. */
  void addRange(TaskRange tasks, RegisteredWorker owner) {
    if (tasks.getTaskCount() > 0) {
      ranges.put(tasks.start(), new OwnedRange(tasks, owner));
      Share share = shares.computeIfAbsent(owner, _ -> new Share());
      share.rangeStarts.add(tasks.start());
      share.weight += weights.getWeight(tasks);
      taskCount += tasks.getTaskCount();
      assigned = true;
    }
  }

  /** Leaves these tasks without an owner. */
  public void removeTasks(TaskRange tasks) {
    OwnedRange first = findRange(tasks.start());
    int start = first == null ? tasks.start() : first.tasks().start();
    for (OwnedRange range : List.copyOf(ranges.subMap(start, tasks.end()).values())) {
      TaskRange owned = range.tasks();
      Share share = getShare(range.owner());
      ranges.remove(owned.start());
      share.rangeStarts.remove(owned.start());
      share.weight -= weights.getWeight(owned);
      taskCount -= owned.getTaskCount();
      addRange(new TaskRange(owned.start(), tasks.start()), range.owner());
      addRange(new TaskRange(tasks.end(), owned.end()), range.owner());
      if (share.rangeStarts.isEmpty()) {
        shares.remove(range.owner());
      }
    }
  }

  public @Nullable OwnedRange findRange(int taskIndex) {
    Map.Entry<Integer, OwnedRange> entry = ranges.floorEntry(taskIndex);
    return entry != null && taskIndex < entry.getValue().tasks().end() ? entry.getValue() : null;
  }

  /** Returns the first owned task after {@code taskIndex}, or the stage's task count. */
  int getNextOwnedTask(int taskIndex) {
    return Objects.requireNonNullElse(ranges.higherKey(taskIndex), weights.getTaskCount());
  }

  public boolean isOwner(RegisteredWorker worker) {
    return shares.containsKey(worker);
  }

  /** Returns the workers that own at least one pending task. */
  public Set<RegisteredWorker> getOwners() {
    return shares.keySet();
  }

  /** Batches do not span ranges, so the small ranges are left for the end of the stage. */
  public TaskRange getLargestRange(RegisteredWorker owner) {
    return getShare(owner).rangeStarts.stream()
        .map(start -> Objects.requireNonNull(ranges.get(start)).tasks())
        .max(Comparator.comparingLong(weights::getWeight))
        .orElseThrow();
  }

  public TaskRange getLastRange(RegisteredWorker owner) {
    return Objects.requireNonNull(ranges.get(getShare(owner).rangeStarts.last())).tasks();
  }

  public long getWeight(RegisteredWorker worker) {
    Share share = shares.get(worker);
    return share == null ? 0 : share.weight;
  }

  public void addCandidate(RegisteredWorker worker) {
    if (isOwner(worker)) {
      candidates.add(worker);
    }
  }

  public @Nullable RegisteredWorker takeCandidate() {
    return candidates.isEmpty() ? null : candidates.removeFirst();
  }

  /** Makes every owner a candidate, unless that was done within the last interval. */
  public boolean tryStartReview(long nowMillis, long intervalMillis) {
    if (!assigned || nowMillis < nextReviewMillis) {
      return false;
    }
    nextReviewMillis = nowMillis + intervalMillis;
    candidates.addAll(getOwners());
    return true;
  }

  int getTaskCount() {
    return taskCount;
  }

  private Share getShare(RegisteredWorker owner) {
    return Objects.requireNonNull(shares.get(owner));
  }
}
