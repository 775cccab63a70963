package io.lineal.core.table;

/**
 * A row id names one row of a scan by its task and its position in that task's files. It does not
 * depend on the columns read or on the execution, so it survives a recomputation. The ids of a scan
 * rise in the order of its rows.
 */
public final class RowIds {
  private static final int POSITION_BITS = 43;

  private RowIds() {}

  public static long createId(int taskIndex, long position) {
    return ((long) taskIndex << POSITION_BITS) + position;
  }

  /** Returns an id that no row has. It stands for all rows of the task that are no exceptions. */
  public static long createDefaultId(int taskIndex) {
    return createId(taskIndex, (1L << POSITION_BITS) - 1);
  }

  public static int getTaskIndex(long rowId) {
    return (int) (rowId >>> POSITION_BITS);
  }
}
