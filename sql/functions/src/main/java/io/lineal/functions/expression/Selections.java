package io.lineal.functions.expression;

import io.lineal.core.Heap;
import io.lineal.core.column.Column;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.LongColumn;
import org.jspecify.annotations.Nullable;

/** Operations on selection vectors, which are rising row indexes. The loops are branch-free. */
public final class Selections {
  private Selections() {}

  /** Selects the rows of a BOOLEAN column that are true; a null row stores zero. */
  static int selectNonZero(Column column, int[] rows) {
    int rowCount = column.rowCount();
    int count = 0;
    if (column instanceof DictionaryColumn encoded) {
      long[] values = ((LongColumn) encoded.dictionary()).values();
      int[] ids = encoded.ids();
      for (int i = 0; i < rowCount; i++) {
        rows[count] = i;
        count += (int) values[ids[i]];
      }
      return count;
    }
    long[] values = ((LongColumn) column.flatten()).values();
    for (int i = 0; i < rowCount; i++) {
      rows[count] = i;
      count += (int) values[i];
    }
    return count;
  }

  /** Returns the rows 0 to {@code rowCount - 1}. */
  public static int[] selectAll(int rowCount) {
    int[] rows = Heap.allocateInts(rowCount);
    for (int i = 0; i < rowCount; i++) {
      rows[i] = i;
    }
    return rows;
  }

  /** Selects the rows below {@code rowCount} whose flag equals {@code expected}. */
  public static int selectFlags(boolean[] flags, boolean expected, int rowCount, int[] rows) {
    int count = 0;
    for (int i = 0; i < rowCount; i++) {
      rows[count] = i;
      count += flags[i] == expected ? 1 : 0;
    }
    return count;
  }

  /** Removes the rows whose flag is set, in place; returns the remaining count. */
  public static int removeFlagged(int[] rows, int count, boolean @Nullable [] flags) {
    if (flags == null) {
      return count;
    }
    int remainingCount = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      rows[remainingCount] = row;
      remainingCount += flags[row] ? 0 : 1;
    }
    return remainingCount;
  }

  static boolean[] toFlags(int[] rows, int count, int rowCount) {
    boolean[] flags = Heap.allocateBooleans(rowCount);
    for (int i = 0; i < count; i++) {
      flags[rows[i]] = true;
    }
    return flags;
  }

  /** Replaces indexes into a child frame with the rows of its parent. */
  static void mapToParent(int[] rows, int count, int[] parentRows) {
    for (int i = 0; i < count; i++) {
      rows[i] = parentRows[rows[i]];
    }
  }
}
