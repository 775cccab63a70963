package io.lineal.execution.key;

import io.lineal.core.column.Page;
import io.lineal.core.column.PageBuilder;
import io.lineal.core.type.DataType;
import java.util.List;

/**
 * Assigns the dense group ids 0, 1, ... to distinct keys; NULL equals NULL. A {@link KeyLookup}
 * reads and fills it. Several threads may read a table that no longer changes.
 */
public final class KeyTable {
  private final HashSlots slots = new HashSlots();
  private final PageBuilder keyBuilder;
  private Page keys;
  private Object version = new Object();

  public KeyTable(List<DataType> keyTypes) {
    keyBuilder = PageBuilder.createPacking(keyTypes);
    keys = keyBuilder.build();
  }

  public int getGroupCount() {
    return slots.getGroupCount();
  }

  /** Returns the key of each group. The page is overwritten after {@link #clear}. */
  public Page getKeys() {
    return keys;
  }

  /** Removes all groups, in time proportional to their count, and keeps the arrays. */
  public void clear() {
    slots.clear();
    version = new Object();
    keyBuilder.clear();
    keys = keyBuilder.build();
  }

  public long getRetainedBytes() {
    return slots.getRetainedBytes() + keys.getRetainedBytes();
  }

  HashSlots getSlots() {
    return slots;
  }

  /** Returns a token that is unique to this table until it is cleared. */
  Object getVersion() {
    return version;
  }

  /** Stores the keys of the groups that were added to the slots since the last call. */
  void appendKeys(Page page, int[] rows, int count) {
    keyBuilder.appendRows(page, rows, 0, count);
    keys = keyBuilder.build();
  }
}
