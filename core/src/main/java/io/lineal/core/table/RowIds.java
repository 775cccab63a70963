package io.lineal.core.table;

/**
 * A row id names one row of a scan by its task and its position in that task's files. It does not
 * depend on the columns read or on the execution, so it survives a recomputation. The ids of a scan
 * rise in the order of its rows.
 */
public final class RowIds {
  private static final int POSITION_BITS = 43;

  /** The upper bits of a position are the index of its scan in a union. */
  private static final int SCAN_POSITION_BITS = 35;

  /** The positions of one further scan would include the default id. */
  public static final int MAX_SCAN_COUNT = (1 << (POSITION_BITS - SCAN_POSITION_BITS)) - 1;

  /** Selects the bits of an id that {@link #getScanOffset} sets. */
  public static final long SCAN_MASK = getScanOffset(MAX_SCAN_COUNT);

  private RowIds() {}

  /** Returns what a union adds to the ids of a scan, so that they are unique and still rise. */
  public static long getScanOffset(int scanIndex) {
    return (long) scanIndex << SCAN_POSITION_BITS;
  }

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
