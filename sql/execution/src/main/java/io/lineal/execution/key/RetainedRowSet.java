package io.lineal.execution.key;

import io.lineal.core.column.Column;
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

  private final List<DataType> types;
  private final List<Integer> hashedColumns;
  private final RowHasher hasher;
  private final KeyMatcher matcher;

  /** Has one group per retained row, duplicates included. */
  private final HashSlots slots = new HashSlots();

  private final List<RetainedPage> pages = new ArrayList<>();
  private int[] groupPages = new int[0];
  private int[] candidateRows = new int[0];
  private int[] candidateGroups = new int[0];
  private long pageBytes;
  private long comparisonCount;

  private record RetainedPage(Page page, int firstGroup) {}

  public RetainedRowSet(List<DataType> types) {
    this.types = types;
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
    int firstGroup = retainPage(page);
    int[] hashes = hasher.computeTableHashes(page.selectColumns(hashedColumns));
    int candidateCount =
        findCandidates(hashes, firstGroup, slots.addGroups(hashes, rowCount, candidateRows));
    comparisonCount += candidateCount;
    Arrays.fill(newRows, 0, rowCount, 0);
    if (hasTooManyComparisons() || !markDuplicates(page, hashes, candidateCount, newRows)) {
      pages.removeLast();
      return -1;
    }
    pageBytes += page.getRetainedBytes();
    return RowSelections.selectNonNegative(newRows, rowCount, newRows);
  }

  /** Returns the accepted pages, with their duplicates. */
  public List<Page> getPages() {
    return pages.stream().map(RetainedPage::page).toList();
  }

  public long getRetainedBytes() {
    return pageBytes + slots.getRetainedBytes() + 4L * groupPages.length;
  }

  public void clear() {
    slots.clear();
    pages.clear();
    pageBytes = 0;
    comparisonCount = 0;
  }

  /** Returns the group of the page's first row. */
  private int retainPage(Page page) {
    int rowCount = page.rowCount();
    int firstGroup = slots.getGroupCount();
    slots.reserveGroups(rowCount);
    if (groupPages.length < firstGroup + rowCount) {
      groupPages = Arrays.copyOf(groupPages, 2 * firstGroup + rowCount);
    }
    if (candidateRows.length < rowCount) {
      candidateRows = new int[rowCount];
      candidateGroups = new int[rowCount];
    }
    Arrays.fill(groupPages, firstGroup, firstGroup + rowCount, pages.size());
    pages.add(new RetainedPage(page, firstGroup));
    return firstGroup;
  }

  private boolean hasTooManyComparisons() {
    return comparisonCount
        > FREE_COMPARISON_COUNT + slots.getGroupCount() / MIN_ROWS_PER_COMPARISON;
  }

  /** Places each pending row whose tag is new, and returns the number of the others. */
  private int findCandidates(int[] hashes, int firstGroup, int pendingCount) {
    int count = 0;
    for (int i = 0; i < pendingCount; i++) {
      int row = candidateRows[i];
      int groupId = slots.findTag(hashes[row]);
      if (groupId < 0) {
        slots.placeGroup(~groupId, firstGroup + row);
      } else {
        candidateRows[count] = row;
        candidateGroups[count++] = groupId;
      }
    }
    return count;
  }

  /** Sets the marks of duplicates to -1, and returns false if it gave up. */
  private boolean markDuplicates(Page page, int[] hashes, int candidateCount, int[] marks) {
    for (int column = 0; column < types.size(); column++) {
      rejectCandidates(page, column, candidateCount);
    }
    int firstGroup = pages.getLast().firstGroup();
    for (int i = 0; i < candidateCount && !hasTooManyComparisons(); i++) {
      int row = candidateRows[i];
      int groupId = candidateGroups[i] >= 0 ? candidateGroups[i] : findRow(page, row, hashes[row]);
      if (groupId < 0) {
        slots.placeGroup(~groupId, firstGroup + row);
      } else {
        slots.discardGroup(firstGroup + row);
        marks[row] = -1;
      }
    }
    return !hasTooManyComparisons();
  }

  /** Compares one column of all candidates, so that their cache misses overlap. */
  private void rejectCandidates(Page page, int column, int candidateCount) {
    DataType type = types.get(column);
    Column values = page.getColumn(column);
    for (int i = 0; i < candidateCount; i++) {
      int groupId = candidateGroups[i];
      if (groupId >= 0) {
        RetainedPage stored = pages.get(groupPages[groupId]);
        Column storedValues = stored.page().getColumn(column);
        if (!KeyMatcher.isEqual(
            type, values, candidateRows[i], storedValues, groupId - stored.firstGroup())) {
          candidateGroups[i] = -1;
        }
      }
    }
  }

  private int findRow(Page page, int row, int hash) {
    return slots.findKey(
        hash,
        groupId -> {
          comparisonCount++;
          RetainedPage stored = pages.get(groupPages[groupId]);
          return matcher.isEqual(page, row, stored.page(), groupId - stored.firstGroup());
        });
  }
}
