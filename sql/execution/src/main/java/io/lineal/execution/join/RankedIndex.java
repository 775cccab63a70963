package io.lineal.execution.join;

import io.lineal.core.Heap;
import io.lineal.core.column.Page;
import io.lineal.execution.join.IntervalEncoder.Intervals;
import io.lineal.execution.sort.RowSorter;
import java.util.Arrays;

/**
 * The groups of a {@link JoinIndex}, each sorted by the keys of an as-of join. Running extremes of
 * the rows' intervals, from both ends of a group, let binary searches enclose all overlapping rows.
 * The enclosure is tight if the intervals rise or fall with the first key. Immutable.
 */
final class RankedIndex {
  /** Includes the unsorted intervals and the sort's buffer. */
  static final int BYTES_PER_ROW = 6 * Long.BYTES + RowSorter.BYTES_PER_ROW;

  private final int[] rows;

  /** Inverted, so that "start <= probe end" is also a lower bound. */
  private final RunningMaximums invertedStarts;

  private final RunningMaximums ends;

  RankedIndex(JoinLayout layout, JoinIndex index, Page buildRows, Intervals intervals) {
    rows = Arrays.copyOf(index.getRows(), intervals.starts.length);
    layout.getRankSorter().sortGroups(buildRows, rows, index.getOffsets(), index.getGroupCount());
    invertedStarts = new RunningMaximums(index, rows, intervals.starts, -1);
    ends = new RunningMaximums(index, rows, intervals.ends, 0);
  }

  /** Returns the build row at each position. A group has the same positions as in its index. */
  int[] getRows() {
    return rows;
  }

  /** See {@link IntervalIndex#narrowRanges}. */
  void narrowRanges(Intervals probe, int[] firsts, int[] limits) {
    for (int i = 0; i < firsts.length; i++) {
      firsts[i] = ends.findFirst(probe.starts[i], firsts[i], limits[i]);
      firsts[i] = invertedStarts.findFirst(~probe.ends[i], firsts[i], limits[i]);
      limits[i] = ends.findLimit(probe.starts[i], firsts[i], limits[i]);
      limits[i] = invertedStarts.findLimit(~probe.ends[i], firsts[i], limits[i]);
    }
  }

  private static final class RunningMaximums {
    private final long[] prefixMaximums;
    private final long[] suffixMaximums;

    RunningMaximums(JoinIndex index, int[] rows, long[] values, long inversionMask) {
      prefixMaximums = Heap.allocateLongs(rows.length);
      Arrays.setAll(prefixMaximums, i -> values[rows[i]] ^ inversionMask);
      suffixMaximums = Heap.copyArray(prefixMaximums, rows.length);
      int[] offsets = index.getOffsets();
      for (int group = 0; group < index.getGroupCount(); group++) {
        for (int i = offsets[group] + 1; i < offsets[group + 1]; i++) {
          prefixMaximums[i] = Math.max(prefixMaximums[i], prefixMaximums[i - 1]);
        }
        for (int i = offsets[group + 1] - 2; i >= offsets[group]; i--) {
          suffixMaximums[i] = Math.max(suffixMaximums[i], suffixMaximums[i + 1]);
        }
      }
    }

    /** Returns a position in {@code [low, high]} before which no value reaches {@code minimum}. */
    int findFirst(long minimum, int low, int high) {
      return findPosition(prefixMaximums, minimum, true, low, high);
    }

    /** Returns a position in {@code [low, high]} from which no value reaches {@code minimum}. */
    int findLimit(long minimum, int low, int high) {
      return findPosition(suffixMaximums, minimum, false, low, high);
    }

    private static int findPosition(
        long[] values, long minimum, boolean ascending, int start, int end) {
      int low = start;
      int high = end;
      while (low < high) {
        int middle = (low + high) >>> 1;
        if ((values[middle] >= minimum) == ascending) {
          high = middle;
        } else {
          low = middle + 1;
        }
      }
      return low;
    }
  }
}
