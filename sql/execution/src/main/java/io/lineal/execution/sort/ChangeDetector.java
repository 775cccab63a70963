package io.lineal.execution.sort;

import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.column.ValueOrder;
import io.lineal.core.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the rows of sorted, flat pages that differ from their predecessor in some columns. */
public final class ChangeDetector {
  private final List<DataType> types;
  private final List<Integer> columns;
  private @Nullable Page previous;

  public ChangeDetector(List<DataType> types, List<Integer> columns) {
    this.types = types;
    this.columns = columns;
  }

  /** Sets {@code isChanged[row]} for each such row, and for the first row of the first page. */
  public void markChanges(Page page, boolean[] isChanged) {
    isChanged[0] |= previous == null;
    for (int index : columns) {
      DataType type = types.get(index);
      Column column = page.getColumn(index);
      if (previous != null) {
        isChanged[0] |=
            ValueOrder.compareValues(
                    type, previous.getColumn(index), previous.rowCount() - 1, column, 0)
                != 0;
      }
      if (column instanceof LongColumn longs && !longs.mayHaveNulls() && !type.isFloatingPoint()) {
        markLongChanges(longs.values(), page.rowCount(), isChanged);
      } else {
        for (int row = 1; row < page.rowCount(); row++) {
          isChanged[row] =
              isChanged[row] || ValueOrder.compareValues(type, column, row - 1, column, row) != 0;
        }
      }
    }
    previous = page;
  }

  private static void markLongChanges(long[] values, int rowCount, boolean[] isChanged) {
    for (int row = 1; row < rowCount; row++) {
      isChanged[row] |= values[row] != values[row - 1];
    }
  }
}
