package io.lineal.execution.key;

import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The group keys of an aggregation on one thread. A string column that arrives with a small
 * dictionary is stored as codes, which are cheaper to compare and to copy, and leaves with a
 * dictionary again.
 */
public final class GroupKeys {
  private final List<DataType> types;
  private final Map<Integer, StringInterner> interners = new HashMap<>();
  private KeyTable table;
  private KeyLookup lookup;
  private boolean isEncodingChosen;

  public GroupKeys(List<DataType> types) {
    this.types = types;
    table = new KeyTable(types);
    lookup = new KeyLookup(types);
  }

  /** Without a key column, there is always one group. */
  public int getGroupCount() {
    return types.isEmpty() ? 1 : table.getGroupCount();
  }

  /** See {@link KeyLookup#addGroups}. */
  public void addGroups(Page keys, int[] groupIds) {
    if (types.isEmpty()) {
      Arrays.fill(groupIds, 0, keys.rowCount(), 0);
      return;
    }
    if (!isEncodingChosen) {
      chooseEncoding(keys);
    }
    lookup.addGroups(table, encodeKeys(keys), groupIds);
  }

  /** See {@link KeyLookup#findGroups}. */
  public void findGroups(Page keys, int[] groupIds) {
    if (types.isEmpty()) {
      Arrays.fill(groupIds, 0, keys.rowCount(), 0);
    } else {
      lookup.findGroups(table, encodeKeys(keys), groupIds);
    }
  }

  /** Returns the keys of some groups, in a page that stays valid after {@link #clear}. */
  public Page copyKeys(int firstGroup, int count) {
    Column[] columns = table.getKeys().copyRange(firstGroup, count).columns();
    interners.forEach(
        (index, interner) -> columns[index] = interner.decodeStrings((LongColumn) columns[index]));
    return new Page(count, columns);
  }

  public long getRetainedBytes() {
    long byteCount = table.getRetainedBytes();
    for (StringInterner interner : interners.values()) {
      byteCount += interner.getRetainedBytes();
    }
    return byteCount;
  }

  public void clear(boolean keepBuffers) {
    if (interners.values().removeIf(interner -> !interner.isSmall()) || !keepBuffers) {
      createTable();
    } else {
      table.clear();
    }
  }

  /** A single key needs no codes, because its dictionary ids already avoid the table. */
  private void chooseEncoding(Page keys) {
    isEncodingChosen = true;
    for (int i = 0; i < types.size() && types.size() > 1; i++) {
      if (StringInterner.isWorthInterning(keys.getColumn(i))) {
        interners.put(i, new StringInterner());
      }
    }
    createTable();
  }

  private void createTable() {
    List<DataType> storedTypes = new ArrayList<>(types);
    interners.keySet().forEach(index -> storedTypes.set(index, DataType.BIGINT));
    table = new KeyTable(storedTypes);
    lookup = new KeyLookup(storedTypes);
  }

  private Page encodeKeys(Page keys) {
    Column[] columns = keys.columns().clone();
    interners.forEach((index, interner) -> columns[index] = interner.encodeStrings(columns[index]));
    return new Page(keys.rowCount(), columns);
  }
}
