package io.lineal.execution.key;

/**
 * Branch-free loops that write the rising indexes of some of {@code values[0 .. count)} to {@code
 * rows} and return their count. Both arrays may be the same one.
 */
public final class RowSelections {
  private RowSelections() {}

  public static boolean hasNegative(int[] values, int count) {
    for (int i = 0; i < count; i++) {
      if (values[i] < 0) {
        return true;
      }
    }
    return false;
  }

  public static int selectNegative(int[] values, int count, int[] rows) {
    return selectBelow(values, 0, count, rows);
  }

  /** No difference of a value and {@code bound} may overflow. */
  public static int selectBelow(int[] values, int bound, int count, int[] rows) {
    int selectedCount = 0;
    for (int i = 0; i < count; i++) {
      int increment = (values[i] - bound) >>> 31;
      rows[selectedCount] = i;
      selectedCount += increment;
    }
    return selectedCount;
  }

  public static int selectNonNegative(int[] values, int count, int[] rows) {
    int selectedCount = 0;
    for (int i = 0; i < count; i++) {
      int increment = ~values[i] >>> 31;
      rows[selectedCount] = i;
      selectedCount += increment;
    }
    return selectedCount;
  }
}
