package io.lineal.execution.key;

import io.lineal.core.column.FloatNormalizer;
import io.lineal.core.column.Page;
import io.lineal.core.type.DataType;
import io.lineal.functions.expression.Selections;
import java.util.Arrays;
import java.util.List;

/**
 * Maps pages of keys to the groups of a {@link KeyTable}. It holds one thread's buffers.
 *
 * <p>A page takes three steps: hash, find a candidate group by tag, and compare the keys. The rare
 * rows whose candidate differs are then resolved one by one.
 */
public final class KeyLookup {
  private final FloatNormalizer normalizer;
  private final RowHasher hasher;
  private final KeyMatcher matcher;
  private final KeyCodeCache findCache;
  private final KeyCodeCache addCache;
  private int[] allRows = new int[0];
  private int[] candidateRows = new int[0];
  private int[] pendingRows = new int[0];

  public KeyLookup(List<DataType> keyTypes) {
    this(keyTypes, new RowHasher(keyTypes));
  }

  /** Returns a lookup for a join's probe rows, whose keys later operators may hash again. */
  public static KeyLookup createForProbe(List<DataType> keyTypes) {
    return new KeyLookup(keyTypes, RowHasher.createCaching(keyTypes));
  }

  private KeyLookup(List<DataType> keyTypes, RowHasher hasher) {
    normalizer = FloatNormalizer.createForKeys(keyTypes);
    this.hasher = hasher;
    matcher = new KeyMatcher(keyTypes);
    findCache = new KeyCodeCache(keyTypes.size(), this::findByHash);
    addCache = new KeyCodeCache(keyTypes.size(), this::addByHash);
  }

  /**
   * Writes the group of each row to {@code groupIds}, or -1 if the table lacks its key. After this
   * call, the table must gain no group until it is cleared.
   */
  public void findGroups(KeyTable table, Page keys, int[] groupIds) {
    findCache.resolveGroups(table, keys, groupIds);
  }

  /** Writes the group of each row to {@code groupIds}, and adds a group for each new key. */
  public void addGroups(KeyTable table, Page keys, int[] groupIds) {
    addCache.resolveGroups(table, keys, groupIds);
  }

  private void findByHash(KeyTable table, Page keys, int[] groupIds) {
    Page normalized = normalizer.normalizePage(keys);
    int rowCount = keys.rowCount();
    int[] hashes = probeFirstSlots(table, normalized, groupIds);
    resolveCollisions(table.getSlots(), hashes, rowCount, groupIds);
    int mismatchCount =
        RowSelections.hasNegative(groupIds, rowCount)
            ? matcher.findMismatches(
                normalized,
                table.getKeys(),
                candidateRows,
                RowSelections.selectNonNegative(groupIds, rowCount, candidateRows),
                groupIds)
            : matcher.findMismatches(normalized, table.getKeys(), allRows, rowCount, groupIds);
    for (int i = 0; i < mismatchCount; i++) {
      int row = matcher.getMismatch(i);
      groupIds[row] = Math.max(-1, findKey(table, normalized, row, hashes[row]));
    }
  }

  private void addByHash(KeyTable table, Page keys, int[] groupIds) {
    Page normalized = normalizer.normalizePage(keys);
    int rowCount = keys.rowCount();
    int firstNewGroup = table.getGroupCount();
    table.getSlots().reserveGroups(rowCount);
    int[] hashes = probeFirstSlots(table, normalized, groupIds);
    if (RowSelections.hasNegative(groupIds, rowCount)) {
      insertRows(
          table.getSlots(),
          hashes,
          RowSelections.selectNegative(groupIds, rowCount, pendingRows),
          groupIds);
    }
    int newCount = table.getGroupCount() - firstNewGroup;
    // Even without a new key, this turns the stored keys into text if the page's are.
    table.appendKeys(normalized, pendingRows, newCount);
    // Comparing a few new keys with themselves costs less than excluding them.
    int mismatchCount =
        newCount < rowCount / 8
            ? matcher.findMismatches(normalized, table.getKeys(), allRows, rowCount, groupIds)
            : matcher.findMismatches(
                normalized,
                table.getKeys(),
                candidateRows,
                selectOldRows(rowCount, newCount),
                groupIds);
    for (int i = 0; i < mismatchCount; i++) {
      int row = matcher.getMismatch(i);
      int groupId = findKey(table, normalized, row, hashes[row]);
      if (groupId < 0) {
        groupId = table.getSlots().addGroup(~groupId, hashes[row]);
        table.appendKeys(normalized, new int[] {row}, 1);
      }
      groupIds[row] = groupId;
    }
  }

  /** Returns the table hash of each row. */
  private int[] probeFirstSlots(KeyTable table, Page keys, int[] groupIds) {
    if (allRows.length < keys.rowCount()) {
      allRows = Selections.selectAll(keys.rowCount());
      candidateRows = new int[keys.rowCount()];
      pendingRows = new int[keys.rowCount()];
    }
    int[] hashes = hasher.computeTableHashes(keys);
    table.getSlots().probeFirstSlots(hashes, keys.rowCount(), groupIds);
    return hashes;
  }

  private void resolveCollisions(HashSlots slots, int[] hashes, int rowCount, int[] groupIds) {
    int count = RowSelections.selectBelow(groupIds, HashSlots.COLLISION + 1, rowCount, pendingRows);
    for (int i = 0; i < count; i++) {
      int row = pendingRows[i];
      groupIds[row] = Math.max(-1, slots.findTag(hashes[row]));
    }
  }

  /** Gives each of pendingRows a group, and leaves in it the rows that created their group. */
  private void insertRows(HashSlots slots, int[] hashes, int pendingCount, int[] groupIds) {
    int[] rows = pendingRows;
    int newCount = 0;
    for (int i = 0; i < pendingCount; i++) {
      int row = rows[i];
      int groupId = slots.findTag(hashes[row]);
      if (groupId < 0) {
        groupId = slots.addGroup(~groupId, hashes[row]);
        rows[newCount++] = row;
      }
      groupIds[row] = groupId;
    }
  }

  /** Writes the rows that did not create their group to candidateRows, and returns their count. */
  private int selectOldRows(int rowCount, int newCount) {
    int[] rows = candidateRows;
    Arrays.fill(rows, 0, rowCount, 0);
    for (int i = 0; i < newCount; i++) {
      rows[pendingRows[i]] = -1;
    }
    return RowSelections.selectNonNegative(rows, rowCount, rows);
  }

  private int findKey(KeyTable table, Page keys, int row, int hash) {
    return table
        .getSlots()
        .findKey(hash, groupId -> matcher.isEqual(keys, row, table.getKeys(), groupId));
  }
}
