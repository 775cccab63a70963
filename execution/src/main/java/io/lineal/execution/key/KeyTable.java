package io.lineal.execution.key;

import io.lineal.core.column.Page;
import io.lineal.core.column.PageBuilder;
import io.lineal.core.type.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Assigns the dense group ids 0, 1, ... to distinct keys; NULL equals NULL. A {@link KeyLookup}
 * reads and fills it. Several threads may read a table that no longer changes.
 *
 * <p>The table uses linear probing. With 2^k slots, the high k bits of a 32-bit hash select the
 * slot, and the slot stores the other bits as a tag above the k bits of {@code groupId + 1}. A slot
 * thus takes 4 bytes, and 0 means empty.
 */
public final class KeyTable {
  private static final int MIN_SLOT_BITS = 10;

  /** Tables up to this size fit in the L2 cache, where fewer collisions matter more than size. */
  private static final int SPARSE_SLOT_BITS = 17;

  private final PageBuilder keyBuilder;
  private Page keys;
  private int[] slots = new int[1 << MIN_SLOT_BITS];
  private int slotBits = MIN_SLOT_BITS;
  private int[] groupHashes = new int[0];
  private int groupCount;
  private int generation;

  public KeyTable(List<DataType> keyTypes) {
    keyBuilder = new PageBuilder(keyTypes);
    keys = keyBuilder.build();
  }

  public int getGroupCount() {
    return groupCount;
  }

  /** Returns the key of each group. The page is overwritten after {@link #clear}. */
  public Page getKeys() {
    return keys;
  }

  /** Removes all groups, in time proportional to their count, and keeps the arrays. */
  public void clear() {
    slotBits = Math.min(slotBits, getRequiredSlotBits(groupCount));
    Arrays.fill(slots, 0, 1 << slotBits, 0);
    groupCount = 0;
    generation++;
    keyBuilder.clear();
    keys = keyBuilder.build();
  }

  public long getRetainedBytes() {
    return 4L * slots.length + 4L * groupHashes.length + keys.getRetainedBytes();
  }

  /** Makes room for {@code count} more groups. */
  public void reserveGroups(int count) {
    int required = Math.addExact(groupCount, count);
    if (required > groupHashes.length) {
      groupHashes = Arrays.copyOf(groupHashes, Math.max(required, 2 * groupHashes.length));
    }
    int requiredBits = getRequiredSlotBits(required);
    if (requiredBits > slotBits) {
      rehash(requiredBits);
    }
  }

  /** Changes whenever group ids that were returned earlier become invalid. */
  int getGeneration() {
    return generation;
  }

  /**
   * Sets {@code groupIds[i]} to the group in the first slot of row {@code i} if its tag matches,
   * and otherwise to -1. The loop has no branch, so that its cache misses overlap.
   *
   * @return the number of rows written to {@code collisions}, whose first slot has another tag
   */
  int probeFirstSlots(long[] rowHashes, int rowCount, int[] groupIds, int[] collisions) {
    int[] table = slots;
    int bits = slotBits;
    int collisionCount = 0;
    for (int i = 0; i < rowCount; i++) {
      int hash = Hashes.getTableHash(rowHashes[i]);
      int slot = table[hash >>> -bits];
      int difference = slot ^ (hash << bits);
      int matchMask = ((difference >>> bits) - 1) >> 31;
      groupIds[i] = (difference & matchMask) - 1;
      collisions[collisionCount] = i;
      collisionCount += ~matchMask & ((slot | -slot) >>> 31);
    }
    return collisionCount;
  }

  /**
   * Returns the first group with the tag of {@code rowHash}, or {@code ~index} of an empty slot.
   */
  int findTag(long rowHash) {
    int hash = Hashes.getTableHash(rowHash);
    int mask = (1 << slotBits) - 1;
    int tag = hash << slotBits;
    for (int index = hash >>> -slotBits; ; index = (index + 1) & mask) {
      int slot = slots[index];
      if (slot == 0) {
        return ~index;
      }
      if ((slot & ~mask) == tag) {
        return (slot & mask) - 1;
      }
    }
  }

  /** Like {@link #findTag}, but continues past the groups that {@code isEqual} rejects. */
  int findKey(long rowHash, IntPredicate isEqual) {
    int hash = Hashes.getTableHash(rowHash);
    int mask = (1 << slotBits) - 1;
    for (int index = hash >>> -slotBits; ; index = (index + 1) & mask) {
      if (slots[index] == 0) {
        return ~index;
      }
      int groupId = (slots[index] & mask) - 1;
      if (groupHashes[groupId] == hash && isEqual.test(groupId)) {
        return groupId;
      }
    }
  }

  /** Fills an empty slot with a new group, whose key the caller passes to {@link #appendKeys}. */
  int addGroup(int slotIndex, long rowHash) {
    int hash = Hashes.getTableHash(rowHash);
    groupHashes[groupCount] = hash;
    slots[slotIndex] = hash << slotBits | (groupCount + 1);
    return groupCount++;
  }

  void appendKeys(Page page, int[] rows, int count) {
    keyBuilder.appendRows(page, rows, 0, count);
    keys = keyBuilder.build();
  }

  private static int getRequiredSlotBits(int groupCount) {
    int halfFullBits = Integer.SIZE + 1 - Integer.numberOfLeadingZeros(groupCount);
    return Math.max(
        MIN_SLOT_BITS, halfFullBits < SPARSE_SLOT_BITS ? halfFullBits + 1 : halfFullBits);
  }

  private void rehash(int bits) {
    slotBits = bits;
    if (slots.length < 1 << bits) {
      slots = new int[1 << bits];
    } else {
      Arrays.fill(slots, 0, 1 << bits, 0);
    }
    int[] table = slots;
    int mask = (1 << bits) - 1;
    for (int groupId = 0; groupId < groupCount; groupId++) {
      int hash = groupHashes[groupId];
      int index = hash >>> -bits;
      while (table[index] != 0) {
        index = (index + 1) & mask;
      }
      table[index] = hash << bits | (groupId + 1);
    }
  }
}
