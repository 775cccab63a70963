package io.lineal.execution.join;

import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What is known about each row of the current probe page: no match, unknown or a match. */
final class MatchMarks {
  static final long NONE = 0;
  static final long MATCHED = 1;

  /** An IN comparison with NULL was found. A match overrides it. */
  static final long UNKNOWN = 2;

  private long[] marks = new long[0];
  private int rowCount;

  /** Starts a page, with the marks that {@link #toPage} saved in an earlier pass, if any. */
  void startPage(int pageRowCount, @Nullable Page saved) {
    rowCount = pageRowCount;
    if (marks.length < rowCount) {
      marks = new long[rowCount];
    }
    if (saved == null) {
      Arrays.fill(marks, 0, rowCount, NONE);
    } else {
      System.arraycopy(((LongColumn) saved.getColumn(0).flatten()).values(), 0, marks, 0, rowCount);
    }
  }

  boolean isMatched(int row) {
    return (marks[row] & MATCHED) != 0;
  }

  void addMark(int row, long mark) {
    marks[row] |= mark;
  }

  void markRowsWithGroup(int[] groupIds, long mark) {
    for (int row = 0; row < rowCount; row++) {
      marks[row] |= mark & ~(groupIds[row] >> 31);
    }
  }

  /** Writes the matched or the unmatched rows to {@code rows}, and returns their count. */
  int selectRows(boolean isMatched, int[] rows) {
    int inversion = isMatched ? 0 : 1;
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      rows[count] = row;
      count += (int) (marks[row] & MATCHED) ^ inversion;
    }
    return count;
  }

  LongColumn toBooleanColumn() {
    long[] values = new long[rowCount];
    long unknownBits = 0;
    for (int row = 0; row < rowCount; row++) {
      values[row] = marks[row] & MATCHED;
      unknownBits |= marks[row] & UNKNOWN;
    }
    boolean[] nulls = unknownBits == 0 ? null : new boolean[rowCount];
    for (int row = 0; nulls != null && row < rowCount; row++) {
      nulls[row] = marks[row] == UNKNOWN;
    }
    return new LongColumn(rowCount, values, nulls);
  }

  Page toPage() {
    return new Page(
        rowCount, new Column[] {new LongColumn(rowCount, Arrays.copyOf(marks, rowCount), null)});
  }
}
