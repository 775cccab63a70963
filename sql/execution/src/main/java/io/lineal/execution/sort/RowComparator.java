package io.lineal.execution.sort;

import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Page;
import io.lineal.core.column.ValueOrder;
import io.lineal.core.plan.SortKey;
import io.lineal.core.type.DataType;
import java.util.List;

/**
 * Compares single rows by sort keys. The key columns must be flat.
 *
 * <p>Rows that SQL finds equal in all keys are ordered by the signs of the zeros in those keys.
 * That keeps peers adjacent, and rows that still tie have identical keys.
 */
public final class RowComparator {
  private final SortKey[] keys;
  private final DataType[] keyTypes;
  private final List<DataType> types;

  /** Ascending, so that the order of the signs does not depend on the order of the keys. */
  private final int[] floatColumns;

  public RowComparator(List<DataType> types, List<SortKey> keys) {
    this.keys = keys.toArray(SortKey[]::new);
    keyTypes = keys.stream().map(key -> types.get(key.column())).toArray(DataType[]::new);
    this.types = types;
    floatColumns =
        keys.stream()
            .mapToInt(SortKey::column)
            .filter(column -> types.get(column).containsFloatingPoint())
            .sorted()
            .toArray();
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
    int order = compareKeys(firstKey, left, leftRow, right, rightRow);
    return order != 0 ? order : compareZeroSigns(left, leftRow, right, rightRow);
  }

  /** Compares by the keys from {@code firstKey} on as SQL does, so -0.0 equals 0.0. */
  public int compareKeys(int firstKey, Page left, int leftRow, Page right, int rightRow) {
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

  private int compareZeroSigns(Page left, int leftRow, Page right, int rightRow) {
    for (int column : floatColumns) {
      int order =
          ValueOrder.compareZeroSigns(
              types.get(column),
              left.getColumn(column),
              leftRow,
              right.getColumn(column),
              rightRow);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  /**
   * Returns whether {@code rows[start .. end)}, equal in all keys, differ in the sign of a zero.
   */
  boolean haveMixedZeroSigns(Page page, int[] rows, int start, int end) {
    for (int i = start + 1; floatColumns.length > 0 && i < end; i++) {
      if (compareZeroSigns(page, rows[start], page, rows[i]) != 0) {
        return true;
      }
    }
    return false;
  }
}
