package io.lineal.functions.expression;

import io.lineal.core.Heap;
import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.StructColumn;
import io.lineal.core.column.ValueOrder;
import io.lineal.core.type.DataType;
import io.lineal.functions.value.ColumnOperations;
import org.jspecify.annotations.Nullable;

/** A comparison operator; greater-than swaps the operands of less-than. */
public enum Comparison {
  EQUAL,
  NOT_EQUAL,
  LESS,
  LESS_OR_EQUAL;

  /** Selects the rows where the comparison holds, comparing null rows by their stored values. */
  public int selectRows(DataType type, FlatColumn left, FlatColumn right, int[] rows) {
    int rowCount = left.rowCount();
    if (left instanceof BytesColumn leftBytes) {
      return selectBytes(leftBytes, (BytesColumn) right, rows);
    }
    long[] leftKeys = findSortKeys(type, left);
    long[] rightKeys = findSortKeys(type, right);
    if (leftKeys != null && rightKeys != null) {
      return this == EQUAL || this == NOT_EQUAL
          ? selectEqual(leftKeys, rightKeys, rowCount, this == EQUAL ? 0 : 1, rows)
          : this == LESS
              ? selectLess(leftKeys, rightKeys, rowCount, 0, rows)
              : selectLess(rightKeys, leftKeys, rowCount, 1, rows);
    }
    int count = 0;
    for (int i = 0; i < rowCount; i++) {
      rows[count] = i;
      count += isSatisfiedBy(ValueOrder.compareValues(type, left, i, right, i)) ? 1 : 0;
    }
    return count;
  }

  private boolean isSatisfiedBy(int order) {
    return switch (this) {
      case EQUAL -> order == 0;
      case NOT_EQUAL -> order != 0;
      case LESS -> order < 0;
      case LESS_OR_EQUAL -> order <= 0;
    };
  }

  private static long @Nullable [] findSortKeys(DataType type, FlatColumn column) {
    if (column instanceof ArrayColumn || column instanceof StructColumn) {
      return null;
    }
    if (!type.isFloatingPoint()) {
      return ColumnOperations.findNarrowValues(column);
    }
    long[] values = ((LongColumn) column).values();
    long[] keys = Heap.allocateLongs(column.rowCount());
    for (int i = 0; i < keys.length; i++) {
      keys[i] = ValueOrder.toSortKey(values[i]);
    }
    return keys;
  }

  // The two loops derive the flag arithmetically: C2 would compile a comparison to a branch when
  // the first pages are predictable, and that branch mispredicts on later pages.
  private static int selectEqual(
      long[] left, long[] right, int rowCount, int negation, int[] rows) {
    int count = 0;
    for (int i = 0; i < rowCount; i++) {
      long difference = left[i] ^ right[i];
      rows[count] = i;
      count += (int) (~(difference | -difference) >>> 63) ^ negation;
    }
    return count;
  }

  private static int selectLess(long[] left, long[] right, int rowCount, int negation, int[] rows) {
    int count = 0;
    for (int i = 0; i < rowCount; i++) {
      long difference = left[i] - right[i];
      rows[count] = i;
      count +=
          (int) ((difference ^ ((left[i] ^ right[i]) & (difference ^ left[i]))) >>> 63) ^ negation;
    }
    return count;
  }

  private int selectBytes(BytesColumn left, BytesColumn right, int[] rows) {
    boolean isEquality = this == EQUAL || this == NOT_EQUAL;
    int count = 0;
    for (int i = 0; i < left.rowCount(); i++) {
      int order =
          isEquality && left.getLength(i) != right.getLength(i)
              ? 1
              : ValueOrder.compareStrings(left, i, right, i);
      rows[count] = i;
      count += isSatisfiedBy(order) ? 1 : 0;
    }
    return count;
  }
}
