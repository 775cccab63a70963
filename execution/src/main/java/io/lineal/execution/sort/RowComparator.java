package io.lineal.execution.sort;

import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Page;
import io.lineal.core.column.ValueOrder;
import io.lineal.core.plan.SortKey;
import io.lineal.core.type.DataType;
import java.util.List;

/** Compares single rows by sort keys. The key columns must be flat. */
public final class RowComparator {
  private final SortKey[] keys;
  private final DataType[] keyTypes;

  public RowComparator(List<DataType> types, List<SortKey> keys) {
    this.keys = keys.toArray(SortKey[]::new);
    keyTypes = keys.stream().map(key -> types.get(key.column())).toArray(DataType[]::new);
  }

  public int compareRows(Page left, int leftRow, Page right, int rightRow) {
    return compareFromKey(0, left, leftRow, right, rightRow);
  }

  /** Compares two values in the direction and null order of {@code key}. */
  public static int compareValues(
      SortKey key, DataType type, FlatColumn left, int leftRow, FlatColumn right, int rightRow) {
    boolean isLeftNull = left.isNull(leftRow);
    boolean isRightNull = right.isNull(rightRow);
    if (isLeftNull || isRightNull) {
      int nullsLastOrder = Boolean.compare(isLeftNull, isRightNull);
      return key.nullsFirst() ? -nullsLastOrder : nullsLastOrder;
    }
    int order = ValueOrder.compareNonNull(type, left, leftRow, right, rightRow);
    return key.descending() ? -order : order;
  }

  int compareFromKey(int firstKey, Page left, int leftRow, Page right, int rightRow) {
    for (int i = firstKey; i < keys.length; i++) {
      FlatColumn leftColumn = (FlatColumn) left.getColumn(keys[i].column());
      FlatColumn rightColumn = (FlatColumn) right.getColumn(keys[i].column());
      int order = compareValues(keys[i], keyTypes[i], leftColumn, leftRow, rightColumn, rightRow);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }
}
