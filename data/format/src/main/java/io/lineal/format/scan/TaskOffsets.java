package io.lineal.format.scan;

import io.lineal.core.table.TableScan;

/** Divides the concatenated bytes of a scan's files among its tasks. */
final class TaskOffsets {
  private final long[] taskStarts;
  private final long totalBytes;
  private final int taskCount;

  TaskOffsets(TableScan scan, int taskCount) {
    this.taskCount = taskCount;
    taskStarts = scan.listTaskStarts();
    totalBytes = scan.splits().byteCount();
  }

  long getTaskStart(int taskIndex) {
    if (taskStarts.length == taskCount && taskIndex < taskCount) {
      return taskStarts[taskIndex];
    }
    // This is totalBytes * taskIndex / taskCount, whose product can exceed 64 bits.
    return totalBytes / taskCount * taskIndex + totalBytes % taskCount * taskIndex / taskCount;
  }
}
