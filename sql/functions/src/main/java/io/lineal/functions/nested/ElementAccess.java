package io.lineal.functions.nested;

import io.lineal.core.Heap;
import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.functions.expression.EvaluationFrame;
import io.lineal.functions.expression.Node;
import io.lineal.functions.kernel.CallSite;
import io.lineal.functions.value.ColumnOperations;

/**
 * Selects one element per row. The elements of a constant array become a dictionary.
 *
 * @param isOneBased whether indexes start at 1, and negative ones count from the end
 * @param requiresElement whether an index outside the array is an error instead of NULL
 */
record ElementAccess(CallSite site, boolean isOneBased, boolean requiresElement) implements Node {
  @Override
  public Column evaluate(EvaluationFrame frame) {
    int rowCount = frame.getRowCount();
    Column arrays = site.getNode(0).evaluate(frame);
    FlatColumn indexColumn = site.getNode(1).evaluate(frame).flatten();
    long[] indexes = ColumnOperations.getLongs(indexColumn);
    ArrayColumn base = (ArrayColumn) Column.getBase(arrays);
    int[] elementRows = Heap.allocateInts(rowCount);
    boolean hasNull = false;
    for (int i = 0; i < rowCount; i++) {
      int row = Column.getBaseRow(arrays, i);
      elementRows[i] =
          base.isNull(row) || indexColumn.isNull(i)
              ? -1
              : findElement(base.offsets()[row], base.offsets()[row + 1], indexes[i]);
      hasNull |= elementRows[i] < 0;
    }
    if (hasNull) {
      return gatherWithNulls(base.elements(), elementRows);
    }
    return arrays instanceof ConstantColumn && base.elements() instanceof BytesColumn strings
        ? new DictionaryColumn(rowCount, elementRows, strings)
        : base.elements().gatherRows(elementRows, 0, rowCount);
  }

  private int findElement(int start, int end, long index) {
    long element = !isOneBased ? start + index : index > 0 ? start + index - 1 : end + index;
    if (element >= start && element < end) {
      return (int) element;
    }
    if (requiresElement || (isOneBased && index == 0)) {
      throw new LinealException(
          ErrorCode.INVALID_FUNCTION_ARGUMENT,
          "The index %d is outside an array of %d elements, whose first index is %d. Use %s to get NULL for a missing element"
              .formatted(
                  index, end - start, isOneBased ? 1 : 0, isOneBased ? "try_element_at" : "get"));
    }
    return -1;
  }

  private Column gatherWithNulls(Column elements, int[] elementRows) {
    ColumnBuilder output = ColumnBuilder.create(site.resultType());
    output.reserveRows(elementRows.length);
    for (int elementRow : elementRows) {
      if (elementRow < 0) {
        output.appendNull();
      } else {
        output.appendRow(elements, elementRow);
      }
    }
    return output.build();
  }
}
