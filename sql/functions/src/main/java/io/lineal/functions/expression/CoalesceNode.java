package io.lineal.functions.expression;

import io.lineal.core.Heap;
import io.lineal.core.column.Column;
import io.lineal.core.type.DataType;
import io.lineal.functions.value.ColumnOperations;

/** COALESCE of two values. The fallback sees only the rows where the first value is null. */
public record CoalesceNode(Node first, Node fallback, DataType type) implements Node {
  @Override
  public Column evaluate(EvaluationFrame frame) {
    int rowCount = frame.getRowCount();
    Column values = first.evaluate(frame);
    boolean[] nulls = ColumnOperations.getNulls(values);
    if (nulls == null) {
      return values;
    }
    int[] nullRows = Heap.allocateInts(rowCount);
    int nullCount = Selections.selectFlags(nulls, true, rowCount, nullRows);
    if (nullCount == 0) {
      return values;
    }
    Column fallbackValues = fallback.evaluate(frame.createChild(nullRows, nullCount));
    if (nullCount == rowCount) {
      return fallbackValues;
    }
    BranchMerger merger = new BranchMerger(type, rowCount);
    merger.addBranch(values, Selections.selectAll(rowCount));
    merger.addBranch(fallbackValues, nullRows);
    return merger.buildColumn();
  }
}
