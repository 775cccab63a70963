package io.lineal.shuffle.routing;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.SegmentSource;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.task.TaskRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A worker's view of the accepted segments of one stage attempt. Thread-safe. */
public final class SegmentList {
  private final NavigableMap<Integer, SegmentLocation> byFirstTask = new TreeMap<>();

  /** Every entry that was ever listed, so that a prefetch need not search the list for news. */
  private final List<SegmentLocation> changes = new ArrayList<>();

  private final Set<WorkerAddress> replacedWorkers = new HashSet<>();
  private final Set<WorkerAddress> producingWorkers = new HashSet<>();
  private final BitSet listedTasks = new BitSet();
  private final Set<Runnable> changeListeners = new HashSet<>();
  private Set<String> bypassedWorkerIds = Set.of();
  private int taskCount;
  private volatile boolean dropped;

  public synchronized void applyUpdate(CoordinatorMessage.UpdateSegments update) {
    taskCount = update.taskCount();
    if (update.complete()) {
      byFirstTask.clear();
      listedTasks.clear();
    }
    for (SegmentSource source : update.sources()) {
      WorkerAddress worker = source.worker();
      if (worker != null) {
        var _ = source.producing() ? producingWorkers.add(worker) : producingWorkers.remove(worker);
      }
      for (SegmentSource.Segment segment : source.segments()) {
        TaskRange tasks = segment.tasks();
        BatchId id = new BatchId(update.stage(), segment.executionId(), tasks);
        replaceEntries(new SegmentLocation(id, source.worker(), segment.checkpointed()));
      }
    }
    if (isSealed()) {
      producingWorkers.clear();
    }
    changeListeners.forEach(Runnable::run);
  }

  /** Returns whether a worker had further batches when its latest segment was listed. */
  public synchronized boolean isAnyProducing(Set<WorkerAddress> workers) {
    return !Collections.disjoint(producingWorkers, workers);
  }

  /** {@code listener} runs under this list's lock, so it must only wake a thread. */
  public synchronized void addChangeListener(Runnable listener) {
    changeListeners.add(listener);
  }

  public synchronized void removeChangeListener(Runnable listener) {
    changeListeners.remove(listener);
  }

  private void replaceEntries(SegmentLocation location) {
    TaskRange tasks = location.id().tasks();
    Map.Entry<Integer, SegmentLocation> previous = byFirstTask.lowerEntry(tasks.start());
    boolean overlapsPrevious = previous != null && previous.getValue().id().tasks().overlaps(tasks);
    Map<Integer, SegmentLocation> replaced =
        byFirstTask.subMap(
            previous != null && overlapsPrevious ? previous.getKey() : tasks.start(), tasks.end());
    for (SegmentLocation entry : replaced.values()) {
      if (entry.worker() != null && !entry.worker().equals(location.worker())) {
        replacedWorkers.add(entry.worker());
      }
    }
    replaced.clear();
    byFirstTask.put(tasks.start(), location);
    listedTasks.set(tasks.start(), tasks.end());
    changes.add(location);
  }

  /**
   * Records that the worker is about to delete the attempt's local files, so that no copy is added
   * later.
   */
  public void markDropped() {
    dropped = true;
  }

  public boolean isDropped() {
    return dropped;
  }

  public synchronized TaskRange getAllTasks() {
    return new TaskRange(0, taskCount);
  }

  /**
   * Widens {@code tasks} to the ends of the segments that contain them. The result stays valid for
   * {@link #listSegments}, because a recomputation divides segments but never merges them.
   */
  public synchronized TaskRange widenToSegments(TaskRange tasks) {
    Integer start = byFirstTask.floorKey(tasks.start());
    Integer end = byFirstTask.ceilingKey(tasks.end());
    return new TaskRange(start == null ? 0 : start, end == null ? taskCount : end);
  }

  /**
   * Returns the current segments of {@code tasks}, which cover each task exactly once (invariant
   * 3).
   */
  public synchronized List<SegmentLocation> listSegments(TaskRange tasks) {
    List<SegmentLocation> locations =
        List.copyOf(byFirstTask.subMap(tasks.start(), tasks.end()).values());
    checkCoverage(locations.stream().map(location -> location.id().tasks()).toList(), tasks);
    return locations;
  }

  /** Returns the entries that were listed after the first {@code count}, even if replaced since. */
  public synchronized List<SegmentLocation> listChanges(int count) {
    return List.copyOf(changes.subList(count, changes.size()));
  }

  /** Returns whether a segment has left the worker, which is then probably lost or slow. */
  public synchronized boolean wasReplaced(WorkerAddress worker) {
    return replacedWorkers.contains(worker);
  }

  /** When a worker answers again, the prefetches look at all segments once more. */
  public synchronized void setBypassedWorkers(List<String> workerIds) {
    Set<String> previousIds = bypassedWorkerIds;
    bypassedWorkerIds = Set.copyOf(workerIds);
    if (!bypassedWorkerIds.containsAll(previousIds)) {
      changes.addAll(byFirstTask.values());
      changeListeners.forEach(Runnable::run);
    }
  }

  public synchronized boolean isBypassed(WorkerAddress worker) {
    return bypassedWorkerIds.contains(worker.workerId());
  }

  /** Returns the segments so far of an attempt that may still be running. */
  public synchronized List<SegmentLocation> listAcceptedSegments() {
    return List.copyOf(byFirstTask.values());
  }

  public synchronized @Nullable SegmentLocation findSegment(int firstTask) {
    return byFirstTask.get(firstTask);
  }

  public synchronized int countListedTasks() {
    return listedTasks.cardinality();
  }

  public synchronized boolean isSealed() {
    return taskCount > 0 && listedTasks.nextClearBit(0) >= taskCount;
  }

  public static void checkCoverage(List<TaskRange> sortedRanges, TaskRange expected) {
    int nextTask = expected.start();
    boolean isContiguous = true;
    for (TaskRange range : sortedRanges) {
      isContiguous &= range.start() == nextTask;
      nextTask = range.end();
    }
    if (!isContiguous || nextTask != expected.end()) {
      throw new LinealException(
          ErrorCode.INTERNAL,
          "The "
              + sortedRanges.size()
              + " listed segments do not cover each producer task of "
              + expected
              + " exactly once");
    }
  }
}
