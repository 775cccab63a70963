package io.lineal.format.scan;

import io.lineal.core.expression.Expression;
import io.lineal.core.table.TableScan;
import java.util.List;
import java.util.Map;

/**
 * What one batch reads from one file.
 *
 * @param partitionValues the values of the columns that the file does not store, by name
 * @param columns the indexes in the scan's schema of the columns to read from the file
 * @param startOffset the start of the batch's first range
 * @param endOffset the end of the batch's last range, which limits read-ahead
 * @param taskBytes the size of a task's range, which is the same for all batches of the scan
 * @param taskCount the number of tasks of the scan
 */
public record FileRequest(
    TableScan scan,
    PinnedFile file,
    Map<String, Expression.Literal> partitionValues,
    List<Integer> columns,
    long startOffset,
    long endOffset,
    long taskBytes,
    int taskCount) {
  public FileRequest withColumns(List<Integer> newColumns) {
    return new FileRequest(
        scan, file, partitionValues, newColumns, startOffset, endOffset, taskBytes, taskCount);
  }

  /**
   * Returns whether dropping a value that has no column would lose data unnoticed, as in {@code
   * SELECT *}.
   */
  public boolean requiresAllValues() {
    ReadOptions options = new ReadOptions(scan.options());
    return !options.hasDeclaredSchema()
        && options.getFlag("check_columns", scan.coversSchema(options::isOmittedField));
  }
}
