package io.lineal.scheduler.jobs;

import io.lineal.core.task.TaskRange;
import java.util.HashMap;
import java.util.Map;

/**
 * What failed batches had written, as a lower bound of the output of a stage's unaccepted tasks.
 */
public final class IncompleteSegments {
  /** The ranges are disjoint, so that no retry counts twice. */
  private final Map<TaskRange, Long> byteCounts = new HashMap<>();

  public void addSegment(TaskRange tasks, long byteCount) {
    long knownBytes =
        byteCounts.entrySet().stream()
            .filter(entry -> entry.getKey().overlaps(tasks))
            .mapToLong(Map.Entry::getValue)
            .sum();
    if (byteCount > knownBytes) {
      removeSegments(tasks);
      byteCounts.put(tasks, byteCount);
    }
  }

  public boolean containsSegment(TaskRange tasks) {
    return byteCounts.keySet().stream().anyMatch(tasks::overlaps);
  }

  void removeSegments(TaskRange tasks) {
    byteCounts.keySet().removeIf(tasks::overlaps);
  }

  public long sumBytes() {
    return byteCounts.values().stream().mapToLong(Long::longValue).sum();
  }
}
