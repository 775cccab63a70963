package io.lineal.functions.nested;

import io.lineal.core.Heap;
import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.StructColumn;
import io.lineal.functions.expression.Selections;
import io.lineal.functions.value.ColumnOperations;
import java.util.Arrays;
import java.util.List;

/**
 * The elements of a column of arrays or maps, in order and without unreferenced ones.
 *
 * @param parentRows the row of {@code arrays} that holds each element
 */
record Elements(ArrayColumn arrays, int[] parentRows) {
  static Elements create(Column column) {
    int rowCount = column.rowCount();
    ArrayColumn arrays =
        (ArrayColumn) column.flatten().gatherRows(Selections.selectAll(rowCount), 0, rowCount);
    int[] parentRows = Heap.allocateInts(arrays.offsets()[rowCount]);
    for (int row = 0; row < rowCount; row++) {
      Arrays.fill(parentRows, arrays.offsets()[row], arrays.offsets()[row + 1], row);
    }
    return new Elements(arrays, parentRows);
  }

  int getLength(int row) {
    return arrays.offsets()[row + 1] - arrays.offsets()[row];
  }

  /** Returns the fields of the elements, which are structs. */
  List<Column> getFields() {
    return ((StructColumn) arrays.elements().flatten()).fields();
  }

  /** Returns each element's index in its array. */
  Column computeIndexes() {
    long[] indexes = Heap.allocateLongs(parentRows.length);
    Arrays.setAll(indexes, i -> i - arrays.offsets()[parentRows[i]]);
    return new LongColumn(indexes.length, indexes, null);
  }

  ArrayColumn replaceValues(Column values) {
    return new ArrayColumn(arrays.rowCount(), values, arrays.offsets(), arrays.nulls());
  }

  /** Returns the arrays with only the elements for which {@code conditions} is true. */
  ArrayColumn filterValues(Column conditions) {
    long[] flags = ColumnOperations.getLongs(conditions);
    int[] kept = Heap.allocateInts(parentRows.length);
    int[] offsets = Heap.allocateInts(arrays.rowCount() + 1);
    int count = 0;
    for (int row = 0; row < arrays.rowCount(); row++) {
      for (int i = arrays.offsets()[row]; i < arrays.offsets()[row + 1]; i++) {
        kept[count] = i;
        count += (int) flags[i];
      }
      offsets[row + 1] = count;
    }
    return new ArrayColumn(
        arrays.rowCount(), arrays.elements().gatherRows(kept, 0, count), offsets, arrays.nulls());
  }
}
