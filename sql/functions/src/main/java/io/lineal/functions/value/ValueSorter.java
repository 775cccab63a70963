package io.lineal.functions.value;

import io.lineal.core.Heap;
import io.lineal.core.column.Column;
import io.lineal.core.column.ValueOrder;
import io.lineal.core.type.DataType;

/** Sorts row indexes by the values of one column. */
public final class ValueSorter {
  private ValueSorter() {}

  /** Sorts {@code rows[start .. end)} in ascending order of their values; the sort is stable. */
  public static void sortRows(DataType type, Column values, int[] rows, int start, int end) {
    if (end - start > 1) {
      mergeSort(type, values, rows, start, end, Heap.allocateInts((end - start) / 2));
    }
  }

  private static void mergeSort(
      DataType type, Column values, int[] rows, int start, int end, int[] buffer) {
    if (end - start < 2) {
      return;
    }
    int leftCount = (end - start) / 2;
    int right = start + leftCount;
    mergeSort(type, values, rows, start, right, buffer);
    mergeSort(type, values, rows, right, end, buffer);
    System.arraycopy(rows, start, buffer, 0, leftCount);
    for (int left = 0, target = start; left < leftCount; target++) {
      boolean takesRight =
          right < end
              && ValueOrder.compareValues(type, values, rows[right], values, buffer[left]) < 0;
      rows[target] = takesRight ? rows[right++] : buffer[left++];
    }
  }
}
