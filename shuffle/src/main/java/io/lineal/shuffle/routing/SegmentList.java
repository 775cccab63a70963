package io.lineal.shuffle.routing;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.SegmentSource;
import io.lineal.core.task.TaskRange;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A worker's view of the accepted segments of one stage attempt. Thread-safe. */
public final class SegmentList {
  private final NavigableMap<Integer, SegmentLocation> byFirstTask = new TreeMap<>();

  private int taskCount;
  private long version;
  private volatile boolean dropped;

  public synchronized void applyUpdate(CoordinatorMessage.UpdateSegments update) {
    taskCount = update.taskCount();
    version++;
    if (update.complete()) {
      byFirstTask.clear();
    }
    for (SegmentSource source : update.sources()) {
      for (SegmentSource.Segment segment : source.segments()) {
        TaskRange tasks = segment.tasks();
        Map.Entry<Integer, SegmentLocation> previous = byFirstTask.lowerEntry(tasks.start());
        if (previous != null && previous.getValue().id().tasks().overlaps(tasks)) {
          byFirstTask.remove(previous.getKey());
        }
        byFirstTask.subMap(tasks.start(), tasks.end()).clear();
        BatchId id = new BatchId(update.stage(), segment.executionId(), tasks);
        byFirstTask.put(
            tasks.start(), new SegmentLocation(id, source.worker(), segment.checkpointed()));
      }
    }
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
   * Returns the current segments of {@code tasks}, which cover each task exactly once (invariant
   * 3).
   */
  public synchronized List<SegmentLocation> listSegments(TaskRange tasks) {
    List<SegmentLocation> locations =
        List.copyOf(byFirstTask.subMap(tasks.start(), tasks.end()).values());
    checkCoverage(locations.stream().map(location -> location.id().tasks()).toList(), tasks);
    return locations;
  }

  /** Returns a number that changes with every update. */
  public synchronized long getVersion() {
    return version;
  }

  /** Returns the segments so far of an attempt that may still be running. */
  public synchronized List<SegmentLocation> listAcceptedSegments() {
    return List.copyOf(byFirstTask.values());
  }

  public synchronized @Nullable SegmentLocation findSegment(int firstTask) {
    return byFirstTask.get(firstTask);
  }

  public synchronized boolean isSealed() {
    return version > 0
        && byFirstTask.values().stream().mapToInt(entry -> entry.id().tasks().getTaskCount()).sum()
            == taskCount;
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
