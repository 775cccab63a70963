package io.lineal.execution.window;

import java.util.BitSet;

/** Divides a task's sorted rows into partitions or peer groups, with one bit per row. */
final class Boundaries {
  private final BitSet firstRows = new BitSet();
  private int rowCount;
  private int currentStart;
  private int currentEnd;

  void appendRows(boolean[] isFirstRow) {
    for (int i = 0; i < isFirstRow.length; i++) {
      if (isFirstRow[i]) {
        firstRows.set(rowCount + i);
      }
    }
    rowCount += isFirstRow.length;
  }

  /** Returns the range that contains each row. Calls must cover the rows in order. */
  RowRanges getRanges(int firstRow, int count) {
    RowRanges ranges = RowRanges.allocateRanges(count);
    for (int i = 0; i < count; i++) {
      if (firstRow + i == currentEnd) {
        currentStart = currentEnd;
        int nextStart = firstRows.nextSetBit(currentStart + 1);
        currentEnd = nextStart < 0 ? rowCount : nextStart;
      }
      ranges.starts()[i] = currentStart;
      ranges.ends()[i] = currentEnd;
    }
    return ranges;
  }
}
