package io.lineal.execution.window;

import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.WindowCall;

/**
 * A page of a task's sorted rows, with each row's partition and peer group.
 *
 * @param firstRow the index of the page's first row among the task's rows
 */
record WindowPage(Page page, int firstRow, RowRanges partitions, RowRanges peers) {
  int getRowCount() {
    return page.rowCount();
  }

  long[] getLongs(int column) {
    return ((LongColumn) page.getColumn(column)).values();
  }

  /** Returns the values of an argument that must be positive, such as a bucket count. */
  long[] getPositiveArgument(WindowCall call, int argumentIndex) {
    int column = call.arguments().get(argumentIndex);
    long[] values = getLongs(column);
    for (int i = 0; i < getRowCount(); i++) {
      if (values[i] <= 0) {
        throw new LinealException(
            ErrorCode.INVALID_FUNCTION_ARGUMENT,
            "Argument %d of %s is %s; it must be a positive integer"
                .formatted(
                    argumentIndex + 1,
                    call.function(),
                    page.getColumn(column).isNull(i) ? "NULL" : values[i]));
      }
    }
    return values;
  }
}
