package io.lineal.simulator.model;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.SegmentSource;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.task.TaskRange;
import io.lineal.simulator.check.Violation;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A worker's copy of the segment list of one stage attempt. */
public final class SegmentList {
  public record Entry(BatchId id, @Nullable WorkerAddress worker, boolean checkpointed) {}

  private final NavigableMap<Integer, Entry> entries = new TreeMap<>();
  private int taskCount;

  public void applyUpdate(CoordinatorMessage.UpdateSegments update) {
    taskCount = update.taskCount();
    if (update.complete()) {
      entries.clear();
    }
    for (SegmentSource source : update.sources()) {
      for (SegmentSource.Segment segment : source.segments()) {
        TaskRange tasks = segment.tasks();
        Map.Entry<Integer, Entry> previous = entries.lowerEntry(tasks.start());
        if (previous != null && previous.getValue().id().tasks().overlaps(tasks)) {
          entries.remove(previous.getKey());
        }
        entries.subMap(tasks.start(), tasks.end()).clear();
        entries.put(
            tasks.start(),
            new Entry(
                new BatchId(update.stage(), segment.executionId(), tasks),
                source.worker(),
                segment.checkpointed()));
      }
    }
  }

  public TaskRange getAllTasks() {
    return new TaskRange(0, taskCount);
  }

  /** Returns the entries of a range, and checks that they cover each of its tasks once. */
  public Collection<Entry> getEntries(TaskRange range) {
    Collection<Entry> selected = entries.subMap(range.start(), range.end()).values();
    int nextTask = range.start();
    for (Entry entry : selected) {
      Violation.checkThat(
          entry.id().tasks().start() == nextTask, "Invariant 3: the list %s has a gap", selected);
      nextTask = entry.id().tasks().end();
    }
    Violation.checkThat(
        nextTask == range.end(), "Invariant 3: the list %s does not cover %s", selected, range);
    return selected;
  }
}
