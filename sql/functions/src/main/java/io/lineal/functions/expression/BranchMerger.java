package io.lineal.functions.expression;

import io.lineal.core.Heap;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.Int128Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.type.DataType;

/** Combines the results of branches, which cover disjoint rows, into one column. */
final class BranchMerger {
  private final int rowCount;
  private final ColumnBuilder branchValues;
  private final int[] ids;

  BranchMerger(DataType type, int rowCount) {
    this.rowCount = rowCount;
    branchValues = ColumnBuilder.create(type);
    ids = Heap.allocateInts(rowCount);
  }

  /** Assigns row {@code i} of {@code values} to {@code rows[i]}, replacing an earlier value. */
  void addBranch(Column values, int[] rows) {
    int count = values.rowCount();
    int firstId = branchValues.getRowCount();
    int step = values instanceof ConstantColumn ? 0 : 1;
    branchValues.appendRange(values, 0, step == 0 ? 1 : count);
    for (int i = 0; i < count; i++) {
      ids[rows[i]] = firstId + i * step;
    }
  }

  Column buildColumn() {
    DictionaryColumn view = new DictionaryColumn(rowCount, ids, branchValues.build());
    return view.dictionary() instanceof LongColumn || view.dictionary() instanceof Int128Column
        ? view.flatten()
        : view;
  }
}
