package io.lineal.execution.key;

import io.lineal.core.column.Page;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Maps 32-bit hashes to the dense group ids 0, 1, ... by linear probing. It does not know the keys.
 *
 * <p>With 2^k slots, the high k bits of a hash select the slot, and the slot stores the other bits
 * as a tag above the k bits of {@code groupId + 1}. A slot thus takes 4 bytes, and 0 means empty.
 */
final class HashSlots {
  /** The result of {@link #probeFirstSlots} for a slot that has another tag. */
  static final int COLLISION = -2;

  private static final int MIN_SLOT_BITS = 10;

  /** Tables up to this size fit in the L2 cache, where fewer collisions matter more than size. */
  private static final int SPARSE_SLOT_BITS = 17;

  private int[] slots = new int[1 << MIN_SLOT_BITS];
  private int slotBits = MIN_SLOT_BITS;
  private int[] groupHashes = new int[0];
  private int groupCount;

  int getGroupCount() {
    return groupCount;
  }

  /** Removes all groups, in time proportional to their count, and keeps the arrays. */
  void clear() {
    if (groupCount > 0) {
      slotBits = Math.min(slotBits, getRequiredSlotBits(groupCount + Page.TARGET_ROW_COUNT));
      Arrays.fill(slots, 0, 1 << slotBits, 0);
      groupCount = 0;
    }
  }

  long getRetainedBytes() {
    return 4L * slots.length + 4L * groupHashes.length;
  }

  /** Makes room for {@code count} more groups. */
  void reserveGroups(int count) {
    int required = Math.addExact(groupCount, count);
    if (required > groupHashes.length) {
      groupHashes = Arrays.copyOf(groupHashes, Math.max(required, 2 * groupHashes.length));
    }
    int requiredBits = getRequiredSlotBits(required);
    if (requiredBits > slotBits) {
      rehashSlots(requiredBits);
    }
  }

  /**
   * Sets {@code groupIds[i]} to the group in the first slot of {@code hashes[i]} if its tag
   * matches, to -1 if the slot is empty, and otherwise to {@link #COLLISION}. The first loop
   * overlaps its cache misses, and the second one is vectorized; fused, they take three times as
   * long.
   */
  void probeFirstSlots(int[] hashes, int rowCount, int[] groupIds) {
    int[] table = slots;
    int bits = slotBits;
    for (int i = 0; i < rowCount; i++) {
      groupIds[i] = table[hashes[i] >>> -bits];
    }
    for (int i = 0; i < rowCount; i++) {
      int slot = groupIds[i];
      int difference = slot ^ (hashes[i] << bits);
      int matchMask = ((difference >>> bits) - 1) >> 31;
      groupIds[i] = (difference & matchMask) - 1 - (~matchMask & ((slot | -slot) >>> 31));
    }
  }

  /** Returns the first group with the tag of {@code hash}, or {@code ~index} of an empty slot. */
  int findTag(int hash) {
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
  int findKey(int hash, IntPredicate isEqual) {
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

  /** Fills an empty slot with a new group, and returns its id. */
  int addGroup(int slotIndex, int hash) {
    groupHashes[groupCount] = hash;
    slots[slotIndex] = hash << slotBits | (groupCount + 1);
    return groupCount++;
  }

  /**
   * Adds one group per hash, in a loop without branches. A group whose first slot is taken has no
   * slot yet; its row is listed in {@code pendingRows}, for {@link #placeGroup} or {@link
   * #discardGroup}.
   *
   * @return the number of pending rows
   */
  int addGroups(int[] hashes, int rowCount, int[] pendingRows) {
    System.arraycopy(hashes, 0, groupHashes, groupCount, rowCount);
    int[] table = slots;
    int bits = slotBits;
    // This only loads the slots into the cache, which the loop below would do a few at a time.
    for (int row = 0; row < rowCount; row++) {
      pendingRows[row] = table[hashes[row] >>> -bits];
    }
    int firstValue = groupCount + 1;
    int pendingCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int index = hashes[row] >>> -bits;
      int slot = table[index];
      int takenMask = (slot | -slot) >> 31;
      table[index] = slot | ((hashes[row] << bits | (firstValue + row)) & ~takenMask);
      pendingRows[pendingCount] = row;
      pendingCount -= takenMask;
    }
    groupCount += rowCount;
    return pendingCount;
  }

  /** Fills an empty slot with a pending group. */
  void placeGroup(int slotIndex, int groupId) {
    slots[slotIndex] = groupHashes[groupId] << slotBits | (groupId + 1);
  }

  /**
   * Gives a pending group, whose key equals another's, an arbitrary hash. Growth places all groups,
   * and equal hashes would form one long cluster.
   */
  void discardGroup(int groupId) {
    groupHashes[groupId] = (int) Hashes.mix(groupId);
  }

  private static int getRequiredSlotBits(int groupCount) {
    int halfFullBits = Integer.SIZE + 1 - Integer.numberOfLeadingZeros(groupCount);
    return Math.max(
        MIN_SLOT_BITS, halfFullBits < SPARSE_SLOT_BITS ? halfFullBits + 1 : halfFullBits);
  }

  private void rehashSlots(int bits) {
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
