package io.lineal.execution.window;

import io.lineal.core.column.Column;
import java.util.List;

/** A bit set of a column's non-null rows, with a cumulative count per word. */
final class NonNullRows implements RowNumbering {
  private final long[] words;
  private final int[] countsBefore;

  NonNullRows(RowStore rows, int column, WindowMemory memory) {
    words = new long[rows.getRowCount() / Long.SIZE + 1];
    countsBefore = new int[words.length];
    memory.forceReserve((long) (Long.BYTES + Integer.BYTES) * words.length);
    for (int pageIndex = 0; pageIndex < rows.getPageCount(); pageIndex++) {
      Column values = rows.getColumns(pageIndex, List.of(column)).getColumn(0);
      for (int i = 0, row = rows.getPageStart(pageIndex); i < values.rowCount(); i++, row++) {
        words[row / Long.SIZE] |= values.isNull(i) ? 0 : 1L << row;
      }
    }
    for (int i = 1; i < words.length; i++) {
      countsBefore[i] = countsBefore[i - 1] + Long.bitCount(words[i - 1]);
    }
  }

  @Override
  public int countRowsBefore(int row) {
    return countsBefore[row / Long.SIZE]
        + Long.bitCount(words[row / Long.SIZE] & ((1L << row) - 1));
  }

  @Override
  public int findRow(int number) {
    int low = 0;
    int high = words.length - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (countsBefore[middle] <= number) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    long selectedBit = Long.expand(1L << (number - countsBefore[low]), words[low]);
    return low * Long.SIZE + Long.numberOfTrailingZeros(selectedBit);
  }
}
