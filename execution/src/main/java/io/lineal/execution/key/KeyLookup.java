package io.lineal.execution.key;

import io.lineal.core.column.Page;
import io.lineal.core.type.DataType;
import java.util.List;

/**
 * Maps pages of keys to the groups of a {@link KeyTable}. It holds one thread's buffers.
 *
 * <p>A page takes three passes: hash, find a candidate group by tag, and compare the keys. The rare
 * rows whose candidate differs are then resolved one by one.
 */
public final class KeyLookup {
  private final FloatNormalizer normalizer;
  private final RowHasher hasher;
  private final KeyMatcher matcher;
  private int[] candidateRows = new int[0];
  private int[] pendingRows = new int[0];

  public KeyLookup(List<DataType> keyTypes) {
    normalizer = new FloatNormalizer(keyTypes);
    hasher = new RowHasher(keyTypes);
    matcher = new KeyMatcher(keyTypes);
  }

  /** Writes the group of each row to {@code groupIds}, or -1 if the table lacks its key. */
  public void findGroups(KeyTable table, Page keys, int[] groupIds) {
    Page normalized = normalizer.normalizePage(keys);
    long[] hashes = hashKeys(normalized);
    int collisionCount = table.probeFirstSlots(hashes, keys.rowCount(), groupIds, pendingRows);
    for (int i = 0; i < collisionCount; i++) {
      int row = pendingRows[i];
      groupIds[row] = Math.max(-1, table.findTag(hashes[row]));
    }
    int candidateCount = splitRows(groupIds, keys.rowCount());
    int mismatchCount =
        matcher.findMismatches(
            normalized, table.getKeys(), candidateRows, candidateCount, groupIds);
    for (int i = 0; i < mismatchCount; i++) {
      int row = matcher.getMismatch(i);
      groupIds[row] = Math.max(-1, findKey(table, normalized, row, hashes[row]));
    }
  }

  /** Writes the group of each row to {@code groupIds}, and adds a group for each new key. */
  public void addGroups(KeyTable table, Page keys, int[] groupIds) {
    Page normalized = normalizer.normalizePage(keys);
    long[] hashes = hashKeys(normalized);
    table.reserveGroups(keys.rowCount());
    table.probeFirstSlots(hashes, keys.rowCount(), groupIds, pendingRows);
    int hitCount = splitRows(groupIds, keys.rowCount());
    int newCount = insertRows(table, hashes, keys.rowCount() - hitCount, hitCount, groupIds);
    if (newCount > 0) {
      table.appendKeys(normalized, pendingRows, newCount);
    }
    int mismatchCount =
        matcher.findMismatches(
            normalized, table.getKeys(), candidateRows, keys.rowCount() - newCount, groupIds);
    for (int i = 0; i < mismatchCount; i++) {
      int row = matcher.getMismatch(i);
      int groupId = findKey(table, normalized, row, hashes[row]);
      if (groupId < 0) {
        groupId = table.addGroup(~groupId, hashes[row]);
        table.appendKeys(normalized, new int[] {row}, 1);
      }
      groupIds[row] = groupId;
    }
  }

  private long[] hashKeys(Page keys) {
    if (candidateRows.length < keys.rowCount()) {
      candidateRows = new int[keys.rowCount()];
      pendingRows = new int[keys.rowCount()];
    }
    return hasher.hashRows(keys);
  }

  /** Writes rows with a group to candidateRows and the others to pendingRows; counts the former. */
  private int splitRows(int[] groupIds, int rowCount) {
    int[] candidates = candidateRows;
    int[] pending = pendingRows;
    int pendingCount = 0;
    for (int i = 0; i < rowCount; i++) {
      candidates[i - pendingCount] = i;
      pending[pendingCount] = i;
      pendingCount += groupIds[i] >>> 31;
    }
    return rowCount - pendingCount;
  }

  /** Leaves the rows that create a group in pendingRows, and moves the others to candidateRows. */
  private int insertRows(
      KeyTable table, long[] hashes, int pendingCount, int hitCount, int[] groupIds) {
    int candidateCount = hitCount;
    int newCount = 0;
    for (int i = 0; i < pendingCount; i++) {
      int row = pendingRows[i];
      int groupId = table.findTag(hashes[row]);
      if (groupId < 0) {
        groupId = table.addGroup(~groupId, hashes[row]);
        pendingRows[newCount++] = row;
      } else {
        candidateRows[candidateCount++] = row;
      }
      groupIds[row] = groupId;
    }
    return newCount;
  }

  private int findKey(KeyTable table, Page keys, int row, long hash) {
    return table.findKey(hash, groupId -> matcher.isEqual(keys, row, table.getKeys(), groupId));
  }
}
