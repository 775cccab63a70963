package io.lineal.format.scan;

import io.lineal.core.column.Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.plan.Expression.Literal;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.TaskInput;
import io.lineal.format.splits.SplitCursor;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The input of a scan for which {@link TableScan#isListing} holds. It emits the partition values of
 * each file as one row, and opens no file.
 */
public final class ListingInput implements TaskInput {
  private final TableScan scan;
  private final SplitCursor splits;
  private final int taskCount;
  private int fileIndex;

  public ListingInput(TableScan scan, SplitCursor splits, int taskCount) {
    this.scan = scan;
    this.splits = splits;
    this.taskCount = taskCount;
  }

  @Override
  public @Nullable Page readPage(int taskIndex) {
    fileIndex = Math.max(fileIndex, getFirstFileIndex(taskIndex));
    if (fileIndex >= getFirstFileIndex(taskIndex + 1)) {
      return null;
    }
    splits.releaseFilesBefore(fileIndex);
    Map<String, Literal> values = splits.getFile(fileIndex++).partitionValues();
    return new Page(
        1,
        scan.columns().stream()
            .map(column -> Objects.requireNonNull(values.get(scan.schema().get(column).name())))
            .map(JavaValues::createColumn)
            .toArray(Column[]::new));
  }

  private int getFirstFileIndex(int taskIndex) {
    return (int) ((long) scan.splits().fileCount() * taskIndex / taskCount);
  }

  @Override
  public void close() {}
}
