package io.lineal.execution.join;

import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.plan.SortKey;
import io.lineal.core.type.DataType;
import io.lineal.execution.join.IntervalEncoder.Intervals;
import io.lineal.execution.sort.RowSorter;
import java.util.Arrays;
import java.util.List;

/**
 * The groups of a {@link JoinIndex}, each sorted by the starts of its intervals. The starts and the
 * running maximum of the ends both rise, so two binary searches enclose all overlapping intervals.
 * Immutable.
 */
final class IntervalIndex {
  /** Includes the unsorted intervals and the sort's buffer. */
  static final int BYTES_PER_ROW = 4 * Long.BYTES + RowSorter.BYTES_PER_ROW;

  private final int[] rows;
  private final long[] starts;
  private final long[] maxEnds;

  IntervalIndex(JoinIndex index, Intervals intervals) {
    int rowCount = intervals.starts.length;
    int[] offsets = index.getOffsets();
    rows = Arrays.copyOf(index.getRows(), rowCount);
    Column[] bounds = {
      new LongColumn(rowCount, intervals.starts, null),
      new LongColumn(rowCount, intervals.ends, null)
    };
    new RowSorter(
            List.of(DataType.BIGINT, DataType.BIGINT),
            List.of(new SortKey(0, false, true), new SortKey(1, false, true)))
        .sortGroups(new Page(rowCount, bounds), rows, offsets, index.getGroupCount());
    starts = new long[rowCount];
    maxEnds = new long[rowCount];
    for (int group = 0; group < index.getGroupCount(); group++) {
      long maxEnd = Long.MIN_VALUE;
      for (int i = offsets[group]; i < offsets[group + 1]; i++) {
        maxEnd = Math.max(maxEnd, intervals.ends[rows[i]]);
        starts[i] = intervals.starts[rows[i]];
        maxEnds[i] = maxEnd;
      }
    }
  }

  /** Returns the build row at each position. A group has the same positions as in its index. */
  int[] getRows() {
    return rows;
  }

  /** Skips the leading positions of {@code [from, to)} whose intervals end before {@code start}. */
  int findFirstPosition(int from, int to, long start) {
    return start == Long.MIN_VALUE ? from : findUpperBound(maxEnds, from, to, start - 1);
  }

  /**
   * Returns the first position of {@code [from, to)} that starts after {@code end}, or {@code to}.
   */
  int findEndPosition(int from, int to, long end) {
    return findUpperBound(starts, from, to, end);
  }

  private static int findUpperBound(long[] values, int from, int to, long value) {
    if (from == to) {
      return to;
    }
    int position = from;
    for (int count = to - from; count > 1; count -= count / 2) {
      position += values[position + count / 2] <= value ? count / 2 : 0;
    }
    return values[position] <= value ? position + 1 : position;
  }
}
