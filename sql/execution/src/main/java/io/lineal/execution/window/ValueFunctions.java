package io.lineal.execution.window;

import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.ColumnViews;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.plan.WindowCall;

/**
 * The window functions that return their first argument from another row, for one call and task.
 */
final class ValueFunctions {
  private final WindowCall call;
  private final RowStore rows;
  private final RowNumbering numbering;

  ValueFunctions(WindowCall call, RowStore rows, WindowMemory memory) {
    this.call = call;
    this.rows = rows;
    numbering =
        call.ignoreNulls()
            ? new NonNullRows(rows, call.arguments().getFirst(), memory)
            : RowNumbering.ALL_ROWS;
  }

  /** Computes LEAD for a {@code direction} of 1, and LAG for -1. */
  Column computeOffsetValues(WindowPage page, int direction) {
    long[] offsets = page.getLongs(call.arguments().get(1));
    int[] sourceRows = new int[page.getRowCount()];
    for (int i = 0; i < sourceRows.length; i++) {
      int row = page.firstRow() + i;
      long offset =
          (long) direction * Math.clamp(offsets[i], -Integer.MAX_VALUE, Integer.MAX_VALUE);
      long number =
          offset > 0
              ? numbering.countRowsBefore(row + 1) + offset - 1
              : numbering.countRowsBefore(row) + offset;
      sourceRows[i] = offset == 0 ? row : findRowInRange(number, page.partitions(), i);
    }
    return gatherValues(sourceRows, page.page().getColumn(call.arguments().get(2)));
  }

  /** Computes NTH_VALUE, or FIRST_VALUE if the call has one argument. */
  Column computeNthValues(WindowPage page, RowRanges frames) {
    long[] positions = call.arguments().size() > 1 ? page.getPositiveArgument(call, 1) : null;
    int[] sourceRows = new int[page.getRowCount()];
    for (int i = 0; i < sourceRows.length; i++) {
      long skippedCount = positions == null ? 0 : Math.min(positions[i] - 1, Integer.MAX_VALUE);
      sourceRows[i] =
          findRowInRange(numbering.countRowsBefore(frames.starts()[i]) + skippedCount, frames, i);
    }
    return gatherValues(sourceRows, ConstantColumn.createNulls(call.type(), sourceRows.length));
  }

  Column computeLastValues(RowRanges frames) {
    int[] sourceRows = new int[frames.ends().length];
    for (int i = 0; i < sourceRows.length; i++) {
      sourceRows[i] = findRowInRange(numbering.countRowsBefore(frames.ends()[i]) - 1L, frames, i);
    }
    return gatherValues(sourceRows, ConstantColumn.createNulls(call.type(), sourceRows.length));
  }

  /** Returns the counted row with {@code number}, or -1 if it is outside range {@code index}. */
  private int findRowInRange(long number, RowRanges ranges, int index) {
    boolean isInRange =
        number >= numbering.countRowsBefore(ranges.starts()[index])
            && number < numbering.countRowsBefore(ranges.ends()[index]);
    return isInRange ? numbering.findRow((int) number) : -1;
  }

  /** Returns the value of each source row, or the row's default where the source row is -1. */
  private Column gatherValues(int[] sourceRows, Column defaults) {
    int rowCount = sourceRows.length;
    int[] missingRows = new int[rowCount];
    int[] positions = new int[rowCount];
    int missingCount = 0;
    int foundCount = 0;
    for (int i = 0; i < rowCount; i++) {
      if (sourceRows[i] < 0) {
        positions[i] = missingCount;
        missingRows[missingCount++] = i;
      } else {
        // A value that many rows repeat may be long, so it is copied once.
        if (foundCount == 0 || sourceRows[foundCount - 1] != sourceRows[i]) {
          sourceRows[foundCount++] = sourceRows[i];
        }
        positions[i] = ~(foundCount - 1);
      }
    }
    Column found =
        rows.gatherRows(call.arguments().subList(0, 1), sourceRows, foundCount).getColumn(0);
    if (foundCount == rowCount) {
      return found;
    }
    ColumnBuilder values = ColumnBuilder.create(call.type());
    values.reserveRows(rowCount);
    values.appendRows(defaults, missingRows, 0, missingCount);
    values.appendRange(found, 0, found.rowCount());
    for (int i = 0; i < rowCount; i++) {
      positions[i] = positions[i] >= 0 ? positions[i] : missingCount + ~positions[i];
    }
    return ColumnViews.createView(values.build(), positions, rowCount);
  }
}
