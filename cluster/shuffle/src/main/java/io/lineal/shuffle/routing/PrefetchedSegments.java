package io.lineal.shuffle.routing;

import io.lineal.core.message.BatchId;
import io.lineal.core.task.TaskRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The segments of one stage attempt whose slices an owner has. A segment stays valid when it is
 * lost or recomputed, because the accepted rows of a task never change within an attempt (invariant
 * 4). No two segments share a task. Thread-safe.
 *
 * @param <T> the slices of one segment
 */
public final class PrefetchedSegments<T> {
  public record Entry<T>(BatchId id, T slices) {}

  /** Together, the two lists cover the same tasks as the divided one, each once. */
  public record Division<T>(List<Entry<T>> prefetched, List<SegmentLocation> remaining) {}

  private final NavigableMap<Integer, Entry<T>> byFirstTask = new TreeMap<>();

  /** Ignores a segment that shares a task with an earlier one. */
  public synchronized void addSegment(BatchId id, T slices) {
    if (!overlaps(id.tasks())) {
      byFirstTask.put(id.tasks().start(), new Entry<>(id, slices));
    }
  }

  /** Returns the segment of exactly this execution, or null. */
  public synchronized @Nullable Entry<T> findSegment(BatchId id) {
    Entry<T> entry = byFirstTask.get(id.tasks().start());
    return entry != null && entry.id().equals(id) ? entry : null;
  }

  public synchronized boolean overlaps(TaskRange tasks) {
    Map.Entry<Integer, Entry<T>> entry = byFirstTask.lowerEntry(tasks.end());
    return entry != null && entry.getValue().id().tasks().overlaps(tasks);
  }

  /**
   * Replaces listed segments by prefetched ones. Slices do not say which task wrote a row, so a
   * prefetched segment is used only in place of adjacent entries with exactly its tasks.
   */
  public synchronized Division<T> divideSegments(List<SegmentLocation> locations) {
    Division<T> division = new Division<>(new ArrayList<>(), new ArrayList<>());
    for (int index = 0; index < locations.size(); ) {
      Entry<T> entry = byFirstTask.get(locations.get(index).id().tasks().start());
      int count = entry == null ? 0 : countParts(entry.id().tasks(), locations, index);
      if (entry != null && count > 0) {
        division.prefetched().add(entry);
        index += count;
      } else {
        division.remaining().add(locations.get(index++));
      }
    }
    return division;
  }

  /** Returns how many locations from {@code firstIndex} make up {@code tasks}, or 0 if none do. */
  private static int countParts(TaskRange tasks, List<SegmentLocation> locations, int firstIndex) {
    int nextTask = tasks.start();
    int index = firstIndex;
    while (nextTask < tasks.end()
        && index < locations.size()
        && locations.get(index).id().tasks().start() == nextTask) {
      nextTask = locations.get(index++).id().tasks().end();
    }
    return nextTask == tasks.end() ? index - firstIndex : 0;
  }
}
