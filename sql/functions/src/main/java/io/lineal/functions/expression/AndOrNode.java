package io.lineal.functions.expression;

import io.lineal.core.Heap;
import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.functions.value.ColumnOperations;

/** Three-valued AND or OR. The right side sees only the rows that the left side left undecided. */
public record AndOrNode(boolean isAnd, Node left, Node right) implements Node {
  @Override
  public Column evaluate(EvaluationFrame frame) {
    int rowCount = frame.getRowCount();
    LongColumn leftColumn = (LongColumn) left.evaluate(frame).flatten();
    long decisiveValue = isAnd ? 0 : 1;
    long[] values = Heap.copyArray(leftColumn.values(), rowCount);
    int[] undecided = Heap.allocateInts(rowCount);
    int count = 0;
    for (int i = 0; i < rowCount; i++) {
      undecided[count] = i;
      count += values[i] != decisiveValue || leftColumn.isNull(i) ? 1 : 0;
    }
    if (count == 0) {
      return leftColumn;
    }
    LongColumn rightColumn =
        (LongColumn) right.evaluate(frame.createChild(undecided, count)).flatten();
    long[] rightValues = rightColumn.values();
    for (int i = 0; i < count; i++) {
      values[undecided[i]] = rightValues[i];
    }
    if (!leftColumn.mayHaveNulls() && !rightColumn.mayHaveNulls()) {
      return new LongColumn(rowCount, values, null);
    }
    boolean[] nulls = Heap.allocateBooleans(rowCount);
    for (int i = 0; i < count; i++) {
      nulls[undecided[i]] =
          rightColumn.isNull(i)
              || (leftColumn.isNull(undecided[i]) && rightValues[i] != decisiveValue);
    }
    return ColumnOperations.createLongs(rowCount, values, nulls);
  }

  @Override
  public int selectRows(EvaluationFrame frame, int[] rows) {
    int leftCount = left.selectRows(frame, rows);
    if (leftCount == (isAnd ? 0 : frame.getRowCount())) {
      return leftCount;
    }
    return isAnd
        ? selectAmong(frame, Heap.copyArray(rows, leftCount), leftCount, rows)
        : selectUnion(frame, rows, leftCount);
  }

  private int selectUnion(EvaluationFrame frame, int[] rows, int leftCount) {
    int rowCount = frame.getRowCount();
    boolean[] isSelected = Selections.toFlags(rows, leftCount, rowCount);
    int[] undecided = Heap.allocateInts(rowCount);
    int rightCount =
        selectAmong(
            frame, undecided, Selections.selectFlags(isSelected, false, rowCount, undecided), rows);
    for (int i = 0; i < rightCount; i++) {
      isSelected[rows[i]] = true;
    }
    return Selections.selectFlags(isSelected, true, rowCount, rows);
  }

  private int selectAmong(EvaluationFrame frame, int[] candidates, int candidateCount, int[] rows) {
    int count = right.selectRows(frame.createChild(candidates, candidateCount), rows);
    Selections.mapToParent(rows, count, candidates);
    return count;
  }
}
