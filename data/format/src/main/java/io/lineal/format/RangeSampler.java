package io.lineal.format;

import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.Page;
import io.lineal.core.concurrent.ParallelTasks;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.Cancellation;
import io.lineal.core.task.TaskInput;
import io.lineal.core.task.TaskRange;
import io.lineal.format.scan.SampleMemory;
import io.lineal.storage.RangeReader;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Reads a few rows from evenly spaced ranges of a scan, for the planner's estimates. */
public final class RangeSampler {
  private static final int MAX_CONCURRENT_READS = 32;

  /** A read holds a page and a dictionary of each column, usually of 1 MiB each. */
  private static final long READ_BYTES_PER_COLUMN = 2 << 20;

  /** The scan is divided into tasks of this size, of which each range reads the start of one. */
  private static final long TASK_BYTES = 1 << 20;

  /** Bounds a column's sample if its values are very long. */
  private static final long MAX_RANGE_BYTES = 512 << 10;

  private RangeSampler() {}

  /** See {@code Catalog.sampleRanges}. A range with very long values may have fewer rows. */
  public static List<Page> sampleRanges(
      RangeReader store, TableScan scan, int rangeCount, int maxRowCount) {
    int tasksPerRange =
        Math.clamp(
            scan.splits().byteCount() / TASK_BYTES / rangeCount, 1, Integer.MAX_VALUE / rangeCount);
    // Tables often repeat with a period, which equal offsets could match.
    Random offsets = new Random(0);
    List<Integer> tasks =
        IntStream.range(0, rangeCount)
            .mapToObj(range -> range * tasksPerRange + offsets.nextInt(tasksPerRange))
            .toList();
    TableScan allRows = scan.skipDeletes().withSchema(scan.schema(), scan.columns(), null);
    Runnable check = Cancellation.getCheck();
    return ParallelTasks.mapAll(
        tasks,
        MAX_CONCURRENT_READS,
        task ->
            Cancellation.runWithCheck(
                check,
                () ->
                    SampleMemory.runRead(
                        () ->
                            readRange(
                                store, allRows, rangeCount * tasksPerRange, task, maxRowCount))));
  }

  private static Page readRange(
      RangeReader store, TableScan scan, int taskCount, int task, int maxRowCount) {
    SampleMemory.reserveBytes(READ_BYTES_PER_COLUMN * scan.columns().size());
    List<ColumnBuilder> builders =
        scan.columns().stream()
            .map(column -> ColumnBuilder.create(scan.schema().get(column).type()))
            .toList();
    int rowCount = 0;
    try (TaskInput input = FileScans.open(store, scan, taskCount, new TaskRange(task, task + 1))) {
      Page page = null;
      int offset = 0;
      while (rowCount < maxRowCount
          && builders.stream().allMatch(builder -> builder.getRetainedBytes() < MAX_RANGE_BYTES)) {
        if (page == null || offset == page.rowCount()) {
          page = input.readPage(task);
          offset = 0;
        }
        if (page == null) {
          break;
        }
        // The steps double, because a dictionary hides the size of a page's values.
        int count =
            Math.min(
                Math.max(rowCount, 1), Math.min(page.rowCount() - offset, maxRowCount - rowCount));
        for (int i = 0; i < builders.size(); i++) {
          builders.get(i).appendRange(page.getColumn(i), offset, count);
        }
        offset += count;
        rowCount += count;
      }
    } catch (RuntimeException _) {
      // The error belongs to the job, and only if a task reads these rows.
      Cancellation.checkCancelled();
      return new Page(0, new Column[0]);
    }
    return new Page(rowCount, builders.stream().map(ColumnBuilder::build).toArray(Column[]::new));
  }
}
