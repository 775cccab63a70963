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
    // A finished search still reads the value after its range.
    starts = new long[rowCount + 1];
    maxEnds = new long[rowCount + 1];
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

  /**
   * Shrinks each range of positions {@code [firsts[i], limits[i])}, which is a group or empty, to
   * those that can overlap interval {@code i} of {@code probe}.
   */
  void narrowRanges(Intervals probe, int[] firsts, int[] limits) {
    int[] counts = new int[firsts.length];
    long[] predecessors = new long[firsts.length];
    for (int i = 0; i < firsts.length; i++) {
      counts[i] = probe.starts[i] == Long.MIN_VALUE ? 0 : limits[i] - firsts[i];
      predecessors[i] = probe.starts[i] - 1;
    }
    findUpperBounds(maxEnds, predecessors, firsts, counts);
    for (int i = 0; i < firsts.length; i++) {
      counts[i] = limits[i] - firsts[i];
      limits[i] = firsts[i];
    }
    findUpperBounds(starts, probe.ends, limits, counts);
  }

  /**
   * Advances {@code positions[i]} past those of the next {@code counts[i]} values that are at most
   * {@code keys[i]}. The binary searches take turns, so that their cache misses overlap.
   */
  private static void findUpperBounds(long[] values, long[] keys, int[] positions, int[] counts) {
    int remainingBits;
    do {
      remainingBits = 0;
      for (int i = 0; i < keys.length; i++) {
        int half = counts[i] >>> 1;
        positions[i] += values[positions[i] + half] <= keys[i] ? counts[i] - half : 0;
        counts[i] = half;
        remainingBits |= half;
      }
    } while (remainingBits != 0);
  }
}
