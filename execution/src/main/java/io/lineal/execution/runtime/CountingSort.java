package io.lineal.execution.runtime;

import java.util.Arrays;

/** Orders rows by dense group ids. */
public final class CountingSort {
  private CountingSort() {}

  /**
   * Writes the rows of group {@code g}, in rising order, to {@code rows[offsets[g] .. offsets[g +
   * 1])}.
   */
  public static void sortRows(
      int[] groupIds, int rowCount, int groupCount, int[] offsets, int[] rows) {
    Arrays.fill(offsets, 0, groupCount + 1, 0);
    for (int i = 0; i < rowCount; i++) {
      offsets[groupIds[i]]++;
    }
    for (int i = 0; i < groupCount; i++) {
      offsets[i + 1] += offsets[i];
    }
    for (int i = rowCount - 1; i >= 0; i--) {
      rows[--offsets[groupIds[i]]] = i;
    }
  }
}
