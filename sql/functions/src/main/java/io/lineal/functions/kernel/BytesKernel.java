package io.lineal.functions.kernel;

import io.lineal.core.Heap;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.text.TextBuffer;
import io.lineal.functions.value.ColumnOperations;

/** Runs a row function that writes a string or binary value. */
record BytesKernel(Kernels.BytesFunction function) implements Kernel {
  @Override
  public Column computeColumn(Arguments row) {
    int rowCount = row.getRowCount();
    TextBuffer output = new TextBuffer(row.resultSizes.estimateByteCount(rowCount));
    int[] offsets = Heap.allocateInts(rowCount + 1);
    boolean[] skippedRows = row.getSkippedRows();
    boolean[] nullResults = null;
    for (int i = 0; i < rowCount; i++) {
      if (skippedRows == null || !skippedRows[i]) {
        row.rowIndex = i;
        try {
          function.writeResult(row, output);
        } catch (RuntimeException e) {
          RowErrors.handleFailure(row, e);
        }
        if (row.isResultNull) {
          output.truncateTo(offsets[i]);
          nullResults = Kernels.recordNullResult(row, nullResults);
        }
      }
      offsets[i + 1] = output.getLength();
    }

    return row.resultSizes.recordResult(
        new BytesColumn(
            rowCount,
            output.getBytes(),
            offsets,
            ColumnOperations.mergeNulls(skippedRows, nullResults, rowCount)));
  }
}
