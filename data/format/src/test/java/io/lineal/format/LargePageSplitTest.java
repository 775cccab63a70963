package io.lineal.format;

import static io.lineal.format.TestFiles.*;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.file.InputFile;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.TaskInput;
import io.lineal.core.task.TaskRange;
import io.lineal.core.text.TypeParser;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Divides one row group of DuckDB whose string column has a page of 100 MB and a smaller one. */
class LargePageSplitTest {
  private static final int ROW_COUNT = 16_000;

  /** The consecutive values of column {@code id} in one task, and the row id of the first. */
  private record TaskRows(long firstId, long firstRowId, int rowCount) {}

  @TempDir static Path directory;
  private static InputFile file;

  @BeforeAll
  static void writeFile() {
    String query = "SELECT range id, repeat('x', 10000) || range s FROM range(" + ROW_COUNT + ")";
    file = pinFile(writeWithDuckDb(directory.resolve("a.parquet"), query, "COMPRESSION zstd"));
  }

  @Test
  void startsTasksOnlyAtPageBoundaries() {
    List<TaskRows> tasks = readFirstTasks(createScan(40, 0), 400, 10, 10);

    assertThat(tasks).filteredOn(Objects::nonNull).hasSize(2);
    assertThat(tasks.getFirst()).isNull();
    List<TaskRows> pages = tasks.stream().filter(Objects::nonNull).toList();
    assertThat(pages.getFirst().rowCount()).isBetween(9_900, 10_500);
    assertThat(pages.getLast().firstId()).isEqualTo(pages.getFirst().rowCount());
    assertThat(pages.getLast().firstId() + pages.getLast().rowCount()).isEqualTo(ROW_COUNT);
  }

  @Test
  void dividesAPageThatIsMuchOfTheScan() {
    assertThat(readFirstTasks(createScan(1, 0), 10, 10, 10))
        .allSatisfy(task -> assertThat(task.rowCount()).isBetween(1500, 1700));
  }

  @Test
  void assignsTheSameRowsForAnyColumnsAndBatches() {
    for (int fileCount : new int[] {1, 40}) {
      List<TaskRows> expected = readFirstTasks(createScan(fileCount, 0), 5 * fileCount, 5, 5);

      assertThat(readFirstTasks(createScan(fileCount, 0), 5 * fileCount, 5, 1)).isEqualTo(expected);
      assertThat(readFirstTasks(createScan(fileCount, 0, 1), 5 * fileCount, 5, 2))
          .isEqualTo(expected);
    }
  }

  private static TableScan createScan(int fileCount, Integer... columns) {
    return createParquetScan(
            TypeParser.parseSchema("id BIGINT, s STRING"),
            Map.of(),
            Collections.nCopies(fileCount, file),
            null)
        .withRowIds(List.of(columns), List.of());
  }

  /** Returns the rows of tasks 0 to {@code endTask}, with null for an empty task. */
  private static List<TaskRows> readFirstTasks(
      TableScan scan, int taskCount, int endTask, int batchSize) {
    List<TaskRows> tasks = new ArrayList<>();
    for (int start = 0; start < endTask; start += batchSize) {
      TaskRange range = new TaskRange(start, Math.min(start + batchSize, endTask));
      try (TaskInput input = FileScans.open(STORE, scan, taskCount, range)) {
        for (int task = range.start(); task < range.end(); task++) {
          tasks.add(summarizeTask(input, task));
        }
      }
    }
    return tasks;
  }

  private static @Nullable TaskRows summarizeTask(TaskInput input, int task) {
    TaskRows rows = null;
    for (Page page = input.readPage(task); page != null; page = input.readPage(task)) {
      long id = ((LongColumn) page.getColumn(0)).values()[0];
      long rowId = ((LongColumn) page.getColumn(page.columns().length - 1)).values()[0];
      rows = rows == null ? new TaskRows(id, rowId, 0) : rows;
      assertThat(List.of(id - rows.firstId(), rowId - rows.firstRowId()))
          .containsOnly((long) rows.rowCount());
      rows = new TaskRows(rows.firstId(), rows.firstRowId(), rows.rowCount() + page.rowCount());
    }
    return rows;
  }
}
