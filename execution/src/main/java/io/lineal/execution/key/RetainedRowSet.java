package io.lineal.execution.key;

import io.lineal.core.column.Page;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Layout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A set of rows that copies nothing, for inputs in which duplicates are rare.
 *
 * <p>It retains the input pages, and hashes only their fixed-width columns if they have any. Rows
 * with equal hashes are compared one by one, which is slow, so the set refuses a page once that is
 * frequent. Its owner then moves {@link #getPages} to a {@link KeyTable}.
 */
public final class RetainedRowSet {
  private static final int MIN_ROWS_PER_COMPARISON = 8;
  private static final long FREE_COMPARISON_COUNT = 64;

  private final List<Integer> hashedColumns;
  private final RowHasher hasher;
  private final KeyMatcher matcher;
  private final HashSlots slots = new HashSlots();
  private final List<Page> pages = new ArrayList<>();
  private long[] groupAddresses = new long[0];
  private int[] firstSlots = new int[0];
  private long pageBytes;
  private long comparisonCount;

  public RetainedRowSet(List<DataType> types) {
    List<Integer> allColumns = IntStream.range(0, types.size()).boxed().toList();
    List<Integer> fixedWidthColumns =
        allColumns.stream().filter(i -> types.get(i).getLayout() == Layout.LONG).toList();
    hashedColumns = fixedWidthColumns.isEmpty() ? allColumns : fixedWidthColumns;
    hasher = new RowHasher(hashedColumns.stream().map(types::get).toList());
    matcher = new KeyMatcher(types);
  }

  /**
   * Adds a page's rows, and writes those that were absent to {@code newRows}.
   *
   * @return their count, or -1 if the page was refused; the set then accepts no further page
   */
  public int addRows(Page page, int[] newRows) {
    int rowCount = page.rowCount();
    reserveRows(rowCount);
    int[] hashes = hasher.computeTableHashes(page.selectColumns(hashedColumns));
    // This only loads the slots into the cache, which the loop below would do one at a time.
    slots.probeFirstSlots(hashes, rowCount, firstSlots);
    long maxComparisonCount =
        FREE_COMPARISON_COUNT + (slots.getGroupCount() + rowCount) / MIN_ROWS_PER_COMPARISON;
    long pageAddress = (long) pages.size() << Integer.SIZE;
    pages.add(page);
    int newCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int groupId = slots.findTag(hashes[row]);
      if (groupId >= 0) {
        groupId = findRow(page, row, hashes[row]);
        if (comparisonCount > maxComparisonCount) {
          pages.removeLast();
          return -1;
        }
      }
      if (groupId < 0) {
        groupAddresses[slots.addGroup(~groupId, hashes[row])] = pageAddress | row;
        newRows[newCount++] = row;
      }
    }
    pageBytes += page.getRetainedBytes();
    return newCount;
  }

  /** Returns the accepted pages, with their duplicates. */
  public List<Page> getPages() {
    return pages;
  }

  public long getRetainedBytes() {
    return pageBytes + slots.getRetainedBytes() + 8L * groupAddresses.length;
  }

  public void clear() {
    slots.clear();
    pages.clear();
    pageBytes = 0;
    comparisonCount = 0;
  }

  private void reserveRows(int rowCount) {
    slots.reserveGroups(rowCount);
    if (groupAddresses.length < slots.getGroupCount() + rowCount) {
      groupAddresses = Arrays.copyOf(groupAddresses, 2 * slots.getGroupCount() + rowCount);
    }
    if (firstSlots.length < rowCount) {
      firstSlots = new int[rowCount];
    }
  }

  private int findRow(Page page, int row, int hash) {
    return slots.findKey(
        hash,
        groupId -> {
          comparisonCount++;
          long address = groupAddresses[groupId];
          return matcher.isEqual(
              page, row, pages.get((int) (address >>> Integer.SIZE)), (int) address);
        });
  }
}
