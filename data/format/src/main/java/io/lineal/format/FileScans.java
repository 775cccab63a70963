package io.lineal.format;

import io.lineal.core.file.InputFile;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.TaskInput;
import io.lineal.core.task.TaskRange;
import io.lineal.format.deletes.DeleteFilter;
import io.lineal.format.scan.FileRange;
import io.lineal.format.scan.ListingInput;
import io.lineal.format.scan.ScanInput;
import io.lineal.format.scan.ScanMemory;
import io.lineal.format.splits.SplitCursor;
import io.lineal.storage.RangeReader;
import java.util.function.BiConsumer;

/** Reads the files of a {@link TableScan}. */
public final class FileScans {
  private FileScans() {}

  /** Opens a scan that never spills. */
  public static TaskInput open(RangeReader store, TableScan scan, int taskCount, TaskRange tasks) {
    return open(store, scan, taskCount, tasks, ScanMemory.UNLIMITED);
  }

  /** Opens a scan that holds its files. */
  public static TaskInput open(
      RangeReader store, TableScan scan, int taskCount, TaskRange tasks, ScanMemory memory) {
    if (scan.deletes() == null && scan.getFileList().hasDeletes()) {
      throw new IllegalArgumentException("The scan of " + scan.tableName() + " lacks its deletes");
    }
    return open(store, scan, SplitCursor.openList(scan.getFileList()), taskCount, tasks, memory);
  }

  /**
   * Opens {@code tasks} of a scan of {@code taskCount} tasks. Any task count is valid, and the rows
   * of a task do not depend on the batch that reads it.
   */
  public static TaskInput open(
      RangeReader store,
      TableScan scan,
      SplitCursor splits,
      int taskCount,
      TaskRange tasks,
      ScanMemory memory) {
    if (scan.isListing()) {
      return new ListingInput(scan, splits, taskCount);
    }
    return !scan.appliesDeletes()
        ? openFiles(store, scan, splits, taskCount, tasks, memory)
        : new DeleteFilter(
            store,
            scan,
            splits,
            keyedScan -> openFiles(store, keyedScan, splits, taskCount, tasks, memory));
  }

  /**
   * Gives {@code visitor} the ranges that a scan of {@code tasks} would request from remote Parquet
   * files. Only their footers and indexes are read from {@code store}.
   */
  public static void visitRanges(
      RangeReader store,
      TableScan scan,
      SplitCursor splits,
      int taskCount,
      TaskRange tasks,
      BiConsumer<InputFile, FileRange> visitor) {
    ScanMemory withoutReadAhead =
        new ScanMemory(Long.MAX_VALUE, ScanMemory.UNLIMITED.spillFiles(), new MemoryBudget(0));
    try (ScanInput input = openFiles(store, scan, splits, taskCount, tasks, withoutReadAhead)) {
      input.visitRanges(visitor);
    }
  }

  private static ScanInput openFiles(
      RangeReader store,
      TableScan scan,
      SplitCursor splits,
      int taskCount,
      TaskRange tasks,
      ScanMemory memory) {
    return new ScanInput(
        InlineFile.selectReader(store, scan),
        scan,
        splits,
        taskCount,
        tasks,
        request -> FileFormats.getProvider(scan.format()).openFile(request, memory),
        memory.readAheadBudget());
  }
}
