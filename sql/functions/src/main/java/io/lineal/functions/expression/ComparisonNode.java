package io.lineal.functions.expression;

import io.lineal.core.Heap;
import io.lineal.core.column.Column;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.LongColumn;
import io.lineal.core.type.DataType;
import io.lineal.functions.value.ColumnOperations;

/** Compares two values of one type. As a predicate it writes the selection vector directly. */
public final class ComparisonNode implements Node {
  private final Comparison comparison;
  private final DataType type;
  private final Node left;
  private final Node right;
  private final Flattener leftFlattener = new Flattener();
  private final Flattener rightFlattener = new Flattener();

  public ComparisonNode(Comparison comparison, DataType type, Node left, Node right) {
    this.comparison = comparison;
    this.type = type;
    this.left = left;
    this.right = right;
  }

  @Override
  public Column evaluate(EvaluationFrame frame) {
    int rowCount = frame.getRowCount();
    FlatColumn leftColumn = leftFlattener.flattenColumn(left.evaluate(frame));
    FlatColumn rightColumn = rightFlattener.flattenColumn(right.evaluate(frame));
    int[] rows = Heap.allocateInts(rowCount);
    int count = selectNonNull(leftColumn, rightColumn, rows);
    long[] values = Heap.allocateLongs(rowCount);
    for (int i = 0; i < count; i++) {
      values[rows[i]] = 1;
    }
    return new LongColumn(
        rowCount,
        values,
        ColumnOperations.mergeNulls(leftColumn.nulls(), rightColumn.nulls(), rowCount));
  }

  @Override
  public int selectRows(EvaluationFrame frame, int[] rows) {
    return selectNonNull(
        leftFlattener.flattenColumn(left.evaluate(frame)),
        rightFlattener.flattenColumn(right.evaluate(frame)),
        rows);
  }

  private int selectNonNull(FlatColumn leftColumn, FlatColumn rightColumn, int[] rows) {
    int count = comparison.selectRows(type, leftColumn, rightColumn, rows);
    count = Selections.removeFlagged(rows, count, leftColumn.nulls());
    return Selections.removeFlagged(rows, count, rightColumn.nulls());
  }
}
