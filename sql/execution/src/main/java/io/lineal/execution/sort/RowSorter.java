package io.lineal.execution.sort;

import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Page;
import io.lineal.core.column.StructColumn;
import io.lineal.core.plan.SortKey;
import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.CountingSort;
import io.lineal.functions.expression.Selections;
import java.util.Arrays;
import java.util.List;

/**
 * Sorts row indexes of a flat page, one key prefix at a time.
 *
 * <p>Each step packs the varying high bits of a prefix and the row index into one long, sorts the
 * longs with the JDK's vectorized sort, and then refines each run of ties by the next prefix.
 */
public final class RowSorter {
  public static final int BYTES_PER_ROW = Long.BYTES + Integer.BYTES;

  private static final int MAX_INSERTION_SORT_ROWS = 4;

  /** Bounds the arrays of a counting sort, which are not reserved and must stay in the cache. */
  private static final int MAX_COUNTING_SORT_ROWS = 1 << 18;

  /** Bounds the recursion on very long strings. */
  private static final int MAX_PREFIX_DEPTH = 64;

  private final List<DataType> types;
  private final List<SortKey> keys;
  private final RowComparator comparator;

  public RowSorter(List<DataType> types, List<SortKey> keys) {
    this.types = types;
    this.keys = keys;
    comparator = new RowComparator(types, keys);
  }

  /** Returns the page's row indexes in sorted order. */
  public int[] sortRows(Page page) {
    int[] rows = Selections.selectAll(page.rowCount());
    sortGroups(page, rows, new int[] {0, rows.length}, 1);
    return rows;
  }

  /** Sorts {@code rows[offsets[g] .. offsets[g + 1])} for each group {@code g}. */
  public void sortGroups(Page page, int[] rows, int[] offsets, int groupCount) {
    Run run = new Run(page, rows, offsets[groupCount]);
    for (int i = 0; i < groupCount; i++) {
      run.sortRange(offsets[i], offsets[i + 1], 0, 0);
    }
  }

  /**
   * Returns whether a counting sort suits {@code count} prefixes from {@code min} to {@code max}.
   */
  private static boolean isDense(long min, long max, int count) {
    return min != max
        && count <= MAX_COUNTING_SORT_ROWS
        && Long.compareUnsigned(max - min, 2L * count) < 0;
  }

  /** The state of one sort. */
  private final class Run {
    private final Page page;
    private final int[] rows;
    private final long[] prefixes;
    private final int rowBits;

    Run(Page page, int[] rows, int count) {
      this.page = page;
      this.rows = rows;
      prefixes = new long[count];
      rowBits = Integer.SIZE - Integer.numberOfLeadingZeros(page.rowCount());
    }

    /** Sorts rows that are equal in all earlier keys, and in {@code depth} prefixes of this key. */
    void sortRange(int start, int end, int keyIndex, int depth) {
      if (end - start < 2) {
        return;
      }
      if (keyIndex == keys.size()) {
        if (comparator.haveMixedZeroSigns(page, rows, start, end)) {
          mergeSort(start, end, keyIndex);
        }
        return;
      }
      SortKey key = keys.get(keyIndex);
      FlatColumn column = (FlatColumn) page.getColumn(key.column());
      boolean isNested = column instanceof ArrayColumn || column instanceof StructColumn;
      if (end - start <= MAX_INSERTION_SORT_ROWS || isNested || depth > MAX_PREFIX_DEPTH) {
        mergeSort(start, end, keyIndex);
      } else if (depth > 0 || !column.mayHaveNulls()) {
        sortByPrefix(start, end, keyIndex, depth);
      } else if (key.nullsFirst()) {
        int split = moveToFront(column, true, start, end);
        sortRange(start, split, keyIndex + 1, 0);
        sortByPrefix(split, end, keyIndex, 0);
      } else {
        int split = moveToFront(column, false, start, end);
        sortByPrefix(start, split, keyIndex, 0);
        sortRange(split, end, keyIndex + 1, 0);
      }
    }

    private void sortByPrefix(int start, int end, int keyIndex, int depth) {
      SortKey key = keys.get(keyIndex);
      FlatColumn column = (FlatColumn) page.getColumn(key.column());
      SortPrefixes.encodePrefixes(
          key, types.get(key.column()), column, depth, rows, start, end, prefixes);
      boolean isTruncated = packAndSort(start, end);
      int tieStart = start;
      while (tieStart < end) {
        int tieEnd = findTieEnd(tieStart, end);
        if (tieEnd - tieStart > 1) {
          if (isTruncated) {
            sortRange(tieStart, tieEnd, keyIndex, depth);
          } else if (SortPrefixes.isLastPrefix(column, rows[tieStart], depth)) {
            sortRange(tieStart, tieEnd, keyIndex + 1, 0);
          } else {
            sortRange(tieStart, tieEnd, keyIndex, depth + 1);
          }
        }
        tieStart = tieEnd;
      }
    }

    /** Returns whether low bits of the prefixes were dropped to make room for the row index. */
    private boolean packAndSort(int start, int end) {
      long min = Long.MAX_VALUE;
      long max = Long.MIN_VALUE;
      for (int i = start; i < end; i++) {
        min = Math.min(min, prefixes[i]);
        max = Math.max(max, prefixes[i]);
      }
      if (end - start == page.rowCount() && isDense(min, max, end - start)) {
        sortByCounting(min, (int) (max - min) + 1);
        return false;
      }
      int droppedBits = Math.max(0, rowBits + 1 - Long.numberOfLeadingZeros(max - min));
      for (int i = start; i < end; i++) {
        prefixes[i] = ((prefixes[i] - min) >>> droppedBits) << rowBits | rows[i];
      }
      if (min != max) {
        Arrays.sort(prefixes, start, end);
        long rowMask = (1L << rowBits) - 1;
        for (int i = start; i < end; i++) {
          rows[i] = (int) (prefixes[i] & rowMask);
        }
      }
      return droppedBits > 0;
    }

    /** Sorts all rows of the page, and leaves their prefixes as {@link #packAndSort} does. */
    private void sortByCounting(long min, int keyCount) {
      int count = page.rowCount();
      int[] keysByRow = new int[count];
      for (int i = 0; i < count; i++) {
        keysByRow[rows[i]] = (int) (prefixes[i] - min);
      }
      CountingSort.sortRows(keysByRow, count, keyCount, new int[keyCount + 1], rows);
      for (int i = 0; i < count; i++) {
        prefixes[i] = (long) keysByRow[rows[i]] << rowBits;
      }
    }

    private int findTieEnd(int tieStart, int end) {
      long prefix = prefixes[tieStart] >>> rowBits;
      int tieEnd = tieStart + 1;
      while (tieEnd < end && prefixes[tieEnd] >>> rowBits == prefix) {
        tieEnd++;
      }
      return tieEnd;
    }

    /** Moves the rows whose null flag is {@code isNull} to the front, and returns their end. */
    private int moveToFront(FlatColumn column, boolean isNull, int start, int end) {
      int split = start;
      for (int i = start; i < end; i++) {
        int row = rows[i];
        if (column.isNull(row) == isNull) {
          rows[i] = rows[split];
          rows[split++] = row;
        }
      }
      return split;
    }

    /** Uses the range's part of {@code prefixes} as its buffer. */
    private void mergeSort(int start, int end, int keyIndex) {
      if (end - start < 2) {
        return;
      }
      int middle = (start + end) >>> 1;
      mergeSort(start, middle, keyIndex);
      mergeSort(middle, end, keyIndex);
      for (int i = start; i < middle; i++) {
        prefixes[i] = rows[i];
      }
      int right = middle;
      for (int left = start, target = start; left < middle; target++) {
        int leftRow = (int) prefixes[left];
        if (right < end
            && comparator.compareFromKey(keyIndex, page, rows[right], page, leftRow) < 0) {
          rows[target] = rows[right++];
        } else {
          rows[target] = leftRow;
          left++;
        }
      }
    }
  }
}
