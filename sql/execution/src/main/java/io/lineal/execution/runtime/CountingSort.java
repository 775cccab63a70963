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
    computeEnds(groupIds, rowCount, groupCount, offsets);
    for (int i = rowCount - 1; i >= 0; i--) {
      rows[--offsets[groupIds[i]]] = i;
    }
  }

  /**
   * Like {@link #sortRows}, but the rows of a group keep their order in {@code order}, a
   * permutation of all rows. There are {@code offsets.length - 1} groups.
   */
  public static void reorderRows(int[] groupIds, int[] order, int[] offsets, int[] rows) {
    computeEnds(groupIds, order.length, offsets.length - 1, offsets);
    for (int i = order.length - 1; i >= 0; i--) {
      rows[--offsets[groupIds[order[i]]]] = order[i];
    }
  }

  private static void computeEnds(int[] groupIds, int rowCount, int groupCount, int[] ends) {
    Arrays.fill(ends, 0, groupCount + 1, 0);
    for (int i = 0; i < rowCount; i++) {
      ends[groupIds[i]]++;
    }
    for (int i = 0; i < groupCount; i++) {
      ends[i + 1] += ends[i];
    }
  }
}
