package io.lineal.format.scan;

import io.lineal.core.column.Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.file.InputFile;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.TaskInput;
import io.lineal.format.splits.SplitCursor;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The input of a scan for which {@link TableScan#isListing} holds. A task emits one row of
 * partition values for each file of which {@link ScanInput} would read a part, and opens no file.
 */
public final class ListingInput implements TaskInput {
  private final TableScan scan;
  private final SplitCursor splits;
  private final TaskOffsets offsets;
  private int currentTask = -1;
  private int fileIndex;
  private long fileStart;

  public ListingInput(TableScan scan, SplitCursor splits, int taskCount) {
    this.scan = scan;
    this.splits = splits;
    offsets = new TaskOffsets(scan, taskCount);
  }

  @Override
  public @Nullable Page readPage(int taskIndex) {
    long taskStart = offsets.getTaskStart(taskIndex);
    long taskEnd = offsets.getTaskStart(taskIndex + 1);
    if (taskStart == taskEnd) {
      return null;
    }
    if (taskIndex != currentTask) {
      currentTask = taskIndex;
      SplitCursor.Position blockStart = splits.findBlockStart(taskStart);
      fileIndex = blockStart.fileIndex();
      fileStart = blockStart.byteOffset();
    }
    while (fileStart < taskEnd) {
      splits.releaseFilesBefore(fileIndex);
      InputFile file = splits.getFile(fileIndex++);
      fileStart += file.size();
      if (fileStart > taskStart) {
        return createRow(file.partitionValues());
      }
    }
    return null;
  }

  private Page createRow(Map<String, Literal> values) {
    return new Page(
        1,
        scan.columns().stream()
            .map(column -> Objects.requireNonNull(values.get(scan.schema().get(column).name())))
            .map(JavaValues::createColumn)
            .toArray(Column[]::new));
  }

  @Override
  public void close() {}
}
