package io.lineal.execution.join;

import io.lineal.core.column.Page;
import io.lineal.core.type.DataType;
import io.lineal.execution.key.KeyLookup;
import io.lineal.execution.key.KeyTable;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.runtime.CountingSort;
import java.util.List;

/** Maps each distinct key to its build rows. Several threads may read a finished index. */
final class JoinIndex {
  /** An upper bound of the bytes per build row, without the key values. */
  static final int BYTES_PER_ROW = 32;

  private final KeyTable table;
  private final KeyLookup lookup;
  private int[] rowGroups = new int[0];
  private int[] pageGroups = new int[0];
  private int[] offsets = new int[0];
  private int[] rows = new int[0];
  private boolean isUnique;

  JoinIndex(List<DataType> keyTypes) {
    table = new KeyTable(keyTypes);
    lookup = new KeyLookup(keyTypes);
  }

  /** Replaces the contents. */
  void indexRows(Page keys) {
    int rowCount = keys.rowCount();
    table.clear();
    rowGroups = Columns.ensureLength(rowGroups, rowCount);
    if (rowCount <= 2 * Page.TARGET_ROW_COUNT) {
      lookup.addGroups(table, keys, rowGroups);
    } else {
      addGroupsInPages(keys);
    }
    int groupCount = table.getGroupCount();
    isUnique = groupCount == rowCount;
    offsets = Columns.ensureLength(offsets, groupCount + 1);
    rows = Columns.ensureLength(rows, rowCount);
    CountingSort.sortRows(rowGroups, rowCount, groupCount, offsets, rows);
  }

  KeyTable getTable() {
    return table;
  }

  boolean isUnique() {
    return isUnique;
  }

  /** The rows of group {@code g} are {@code getRows()[offsets[g] .. offsets[g + 1])}. */
  int[] getOffsets() {
    return offsets;
  }

  int[] getRows() {
    return rows;
  }

  long getRetainedBytes() {
    return table.getRetainedBytes() + 4L * (rowGroups.length + offsets.length + rows.length);
  }

  private void addGroupsInPages(Page keys) {
    pageGroups = Columns.ensureLength(pageGroups, Page.TARGET_ROW_COUNT);
    for (int start = 0; start < keys.rowCount(); start += Page.TARGET_ROW_COUNT) {
      int count = Math.min(Page.TARGET_ROW_COUNT, keys.rowCount() - start);
      lookup.addGroups(table, keys.copyRange(start, count), pageGroups);
      System.arraycopy(pageGroups, 0, rowGroups, start, count);
    }
  }
}
