package io.lineal.functions.expression;

import io.lineal.core.Heap;
import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.functions.value.ColumnOperations;

/** IS NULL or IS NOT NULL. It reads only the null flags. */
public record NullTestNode(Node value, boolean expectsNull) implements Node {
  @Override
  public Column evaluate(EvaluationFrame frame) {
    int rowCount = frame.getRowCount();
    boolean[] nulls = ColumnOperations.getNulls(value.evaluate(frame));
    if (nulls == null) {
      return ColumnOperations.createConstant(expectsNull ? 0 : 1, rowCount);
    }
    long[] values = Heap.allocateLongs(rowCount);
    for (int i = 0; i < rowCount; i++) {
      values[i] = nulls[i] == expectsNull ? 1 : 0;
    }
    return new LongColumn(rowCount, values, null);
  }

  @Override
  public int selectRows(EvaluationFrame frame, int[] rows) {
    int rowCount = frame.getRowCount();
    boolean[] nulls = ColumnOperations.getNulls(value.evaluate(frame));
    if (nulls == null && expectsNull) {
      return 0;
    }
    return Selections.selectFlags(
        nulls == null ? Heap.allocateBooleans(rowCount) : nulls, expectsNull, rowCount, rows);
  }
}
