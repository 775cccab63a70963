package io.lineal.execution.join;

import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Layout;
import io.lineal.execution.key.KeyFilter;
import io.lineal.execution.key.KeyLookup;
import io.lineal.execution.key.KeyTable;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.runtime.CountingSort;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Maps each distinct key to its build rows. Several threads may read a finished index. */
final class JoinIndex {
  /** An upper bound of the bytes per build row, without the key values. */
  static final int BYTES_PER_ROW = 36;

  private final List<DataType> keyTypes;
  private final boolean hasOneIntegerKey;
  private final DenseKeyIndex denseIndex = new DenseKeyIndex();
  private final KeyTable table;
  private final KeyLookup buildLookup;
  private final Map<Integer, KeyFilter> filtersByKey = new ConcurrentHashMap<>();
  private final boolean[] nullableKeys;

  /** Only decides when a filter is built, so threads may lose updates. */
  private long probedRowCount;

  private int[] rowGroups = new int[0];
  private int[] pageGroups = new int[0];
  private int[] offsets = new int[0];
  private int[] rows = new int[0];
  private int groupCount;
  private boolean isDense;
  private boolean isUnique;

  JoinIndex(List<DataType> keyTypes) {
    this.keyTypes = keyTypes;
    nullableKeys = new boolean[keyTypes.size()];
    hasOneIntegerKey =
        keyTypes.size() == 1
            && keyTypes.getFirst().getLayout() == Layout.LONG
            && !keyTypes.getFirst().isFloatingPoint();
    table = new KeyTable(keyTypes);
    buildLookup = new KeyLookup(keyTypes);
  }

  /** Replaces the contents by flat {@code keys}. */
  void indexRows(Page keys) {
    int rowCount = keys.rowCount();
    table.clear();
    filtersByKey.clear();
    probedRowCount = 0;
    for (int key = 0; key < nullableKeys.length; key++) {
      nullableKeys[key] = keys.getColumn(key).mayHaveNulls();
    }
    rowGroups = Columns.ensureLength(rowGroups, rowCount);
    isDense = hasOneIntegerKey && denseIndex.tryIndexKeys((LongColumn) keys.getColumn(0));
    if (isDense) {
      denseIndex.findGroups((LongColumn) keys.getColumn(0), rowGroups);
    } else if (rowCount <= 2 * Page.TARGET_ROW_COUNT) {
      buildLookup.addGroups(table, keys, rowGroups);
    } else {
      addGroupsInPages(keys);
    }
    groupCount = isDense ? denseIndex.getGroupCount() : table.getGroupCount();
    isUnique = groupCount == rowCount;
    offsets = Columns.ensureLength(offsets, groupCount + 1);
    rows = Columns.ensureLength(rows, rowCount);
    CountingSort.sortRows(rowGroups, rowCount, groupCount, offsets, rows);
  }

  /**
   * Writes the group of each row to {@code groupIds}, or -1. NULL equals NULL.
   *
   * @param lookup the calling thread's buffers
   */
  void findGroups(KeyLookup lookup, Page keys, int[] groupIds) {
    if (isDense) {
      denseIndex.findGroups((LongColumn) keys.getColumn(0).flatten(), groupIds);
    } else {
      lookup.findGroups(table, keys, groupIds);
    }
  }

  boolean mayHaveNullKey(int key) {
    return nullableKeys[key];
  }

  /**
   * Returns the filter of one key column, once more rows than groups have asked for it.
   *
   * @param rowCount the probe rows that the caller would filter
   */
  @Nullable KeyFilter findFilter(int key, int rowCount) {
    if (probedRowCount <= groupCount) {
      probedRowCount += rowCount;
    }
    return isDense || probedRowCount <= groupCount
        ? null
        : filtersByKey.computeIfAbsent(
            key, _ -> new KeyFilter(keyTypes.get(key), table.getKeys().getColumn(key)));
  }

  int getGroupCount() {
    return groupCount;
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
    return table.getRetainedBytes()
        + denseIndex.getRetainedBytes()
        + 4L * (rowGroups.length + offsets.length + rows.length);
  }

  private void addGroupsInPages(Page keys) {
    pageGroups = Columns.ensureLength(pageGroups, Page.TARGET_ROW_COUNT);
    for (int start = 0; start < keys.rowCount(); start += Page.TARGET_ROW_COUNT) {
      int count = Math.min(Page.TARGET_ROW_COUNT, keys.rowCount() - start);
      buildLookup.addGroups(table, keys.copyRange(start, count), pageGroups);
      System.arraycopy(pageGroups, 0, rowGroups, start, count);
    }
  }
}
