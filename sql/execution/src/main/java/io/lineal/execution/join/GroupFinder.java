package io.lineal.execution.join;

import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnViews;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.Page;
import io.lineal.core.type.DataType;
import io.lineal.execution.key.KeyFilter;
import io.lineal.execution.key.KeyLookup;
import io.lineal.execution.runtime.Columns;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Maps probe keys to the groups of a {@link JoinIndex}. It first excludes the rows that a {@link
 * KeyFilter} rejects, for as long as that is at least half of them. It holds one thread's buffers.
 */
final class GroupFinder {
  private static final int PAGES_BETWEEN_FILTER_TRIALS = 32;

  /** Below this, a page's fixed costs exceed what the filter saves. */
  private static final int MIN_FILTERED_ROW_COUNT = 64;

  private final List<DataType> keyTypes;
  private final int[] strictKeys;
  private final KeyLookup lookup;
  private final KeyFilter.@Nullable Selector[] selectors;
  private int[] rows = new int[0];
  private int[] selectedGroupIds = new int[0];
  private int unfilteredPageCount;

  /**
   * @param strictKeys the indexes of the keys whose NULL matches nothing
   */
  GroupFinder(List<DataType> keyTypes, int[] strictKeys) {
    this.keyTypes = keyTypes;
    this.strictKeys = strictKeys;
    lookup = KeyLookup.createForProbe(keyTypes);
    selectors = new KeyFilter.Selector[keyTypes.size()];
  }

  /** Writes the group of each row to {@code groupIds}, or -1. */
  void findGroups(JoinIndex index, Page keys, int[] groupIds) {
    int rowCount = keys.rowCount();
    rows = Columns.ensureLength(rows, rowCount);
    int count = filterRows(index, keys);
    if (count == rowCount) {
      index.findGroups(lookup, keys, groupIds);
    } else {
      findSelectedGroups(index, keys, count, groupIds);
    }
    for (int key : strictKeys) {
      if (index.mayHaveNullKey(key)) {
        removeNullRows(keys.getColumn(key), groupIds);
      }
    }
  }

  /** Returns the page's row count, or the count of the candidates that {@code rows} lists. */
  private int filterRows(JoinIndex index, Page keys) {
    int rowCount = keys.rowCount();
    int key = rowCount < MIN_FILTERED_ROW_COUNT ? -1 : chooseFilteredKey(keys);
    if (key < 0) {
      return rowCount;
    }
    if (unfilteredPageCount > 0) {
      unfilteredPageCount--;
      return rowCount;
    }
    KeyFilter filter = index.findFilter(key, rowCount);
    if (filter == null) {
      return rowCount;
    }
    KeyFilter.Selector selector = selectors[key];
    if (selector == null) {
      selector = new KeyFilter.Selector(keyTypes.get(key));
      selectors[key] = selector;
    }
    int count = selector.selectRows(filter, keys.getColumn(key), rows);
    if (count <= rowCount / 2) {
      return count;
    }
    unfilteredPageCount = PAGES_BETWEEN_FILTER_TRIALS;
    return rowCount;
  }

  /** Returns the first column with many values, or -1. A small dictionary has a faster lookup. */
  private int chooseFilteredKey(Page keys) {
    for (int key = 0; key < keyTypes.size(); key++) {
      Column column = keys.getColumn(key);
      if (Column.getBase(column).rowCount() >= keys.rowCount()
          && !(column instanceof ConstantColumn)
          && !keyTypes.get(key).containsFloatingPoint()) {
        return key;
      }
    }
    return -1;
  }

  private void findSelectedGroups(JoinIndex index, Page keys, int count, int[] groupIds) {
    selectedGroupIds = Columns.ensureLength(selectedGroupIds, count);
    if (count > 0) {
      index.findGroups(lookup, ColumnViews.selectRows(keys, rows, count), selectedGroupIds);
    }
    Arrays.fill(groupIds, 0, keys.rowCount(), -1);
    for (int i = 0; i < count; i++) {
      groupIds[rows[i]] = selectedGroupIds[i];
    }
  }

  private static void removeNullRows(Column column, int[] groupIds) {
    boolean[] nulls = Column.getBase(column).nulls();
    for (int row = 0; nulls != null && row < column.rowCount(); row++) {
      groupIds[row] |= nulls[Column.getBaseRow(column, row)] ? -1 : 0;
    }
  }
}
