package io.lineal.scheduler.jobs;

import io.lineal.core.task.TaskRange;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Counts one kind of failure per task. */
public final class RetryCounts {
  private final int taskCount;
  private byte @Nullable [] counts;

  public RetryCounts(int taskCount) {
    this.taskCount = taskCount;
  }

  /** Counts a failure of each task, and returns the highest count among them. */
  public int incrementCounts(TaskRange tasks) {
    if (counts == null) {
      counts = new byte[taskCount];
    }
    int highestCount = 0;
    for (int taskIndex = tasks.start(); taskIndex < tasks.end(); taskIndex++) {
      counts[taskIndex] = (byte) Math.min(counts[taskIndex] + 1, Byte.MAX_VALUE);
      highestCount = Math.max(highestCount, counts[taskIndex]);
    }
    return highestCount;
  }

  public void resetCounts(TaskRange tasks) {
    if (counts != null) {
      Arrays.fill(counts, tasks.start(), tasks.end(), (byte) 0);
    }
  }

  public int getCount(int taskIndex) {
    return counts == null ? 0 : counts[taskIndex];
  }
}
