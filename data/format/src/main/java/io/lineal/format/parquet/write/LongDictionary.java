package io.lineal.format.parquet.write;

import io.lineal.core.Heap;

/** Assigns consecutive ids to distinct 64-bit keys. */
final class LongDictionary {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** The table stays this sparse so that nearly every lookup ends at its first slot. */
  private static final int SLOTS_PER_KEY = 4;

  private static final int BLOCK_LENGTH = 512;

  /** Each slot holds an id plus one, or zero if it is free. */
  private int[] slots = new int[64];

  private long[] keys = new long[64 / SLOTS_PER_KEY];
  private int size;

  int getSize() {
    return size;
  }

  /** Returns the keys by id. */
  long[] getKeys() {
    return keys;
  }

  long getRetainedBytes() {
    return 4L * slots.length + 8L * keys.length;
  }

  /**
   * Stores the ids of {@code values[0 .. count)}. The first two passes over a block have no branch
   * that depends on the data, so their cache misses overlap; they leave new and displaced keys.
   */
  void addKeys(long[] values, int count, int[] ids) {
    int[] missedRows = new int[Math.min(count, BLOCK_LENGTH)];
    addKey(values[0]);
    for (int start = 0; start < count; start += BLOCK_LENGTH) {
      int end = Math.min(start + BLOCK_LENGTH, count);
      readFirstSlots(values, start, end, ids);
      int missCount = findMisses(values, start, end, ids, missedRows);
      for (int i = 0; i < missCount; i++) {
        ids[missedRows[i]] = addKey(values[missedRows[i]]);
      }
    }
  }

  /** Returns the key's id, which is the previous size if the key is new. */
  int addKey(long key) {
    int[] table = slots;
    int slot = getFirstSlot(key, table.length);
    for (int id = table[slot] - 1; id >= 0; id = table[slot] - 1) {
      if (keys[id] == key) {
        return id;
      }
      slot = (slot + 1) & (table.length - 1);
    }
    keys[size] = key;
    table[slot] = ++size;
    if (size == keys.length) {
      growTable();
    }
    return size - 1;
  }

  /** A free slot gives the id 0, whose key then differs. */
  private void readFirstSlots(long[] values, int start, int end, int[] ids) {
    int[] table = slots;
    for (int i = start; i < end; i++) {
      ids[i] = Math.max(table[getFirstSlot(values[i], table.length)] - 1, 0);
    }
  }

  private int findMisses(long[] values, int start, int end, int[] ids, int[] missedRows) {
    long[] knownKeys = keys;
    int missCount = 0;
    for (int i = start; i < end; i++) {
      missedRows[missCount] = i;
      long difference = knownKeys[ids[i]] ^ values[i];
      missCount += (int) ((difference | -difference) >>> 63);
    }
    return missCount;
  }

  private void growTable() {
    keys = Heap.copyArray(keys, 2 * size);
    slots = Heap.allocateInts(keys.length * SLOTS_PER_KEY);
    for (int id = 0; id < size; id++) {
      int slot = getFirstSlot(keys[id], slots.length);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] = id + 1;
    }
  }

  private static int getFirstSlot(long key, int slotCount) {
    return (int)
        (((key ^ (key >>> 32)) * MULTIPLIER) >>> (Integer.numberOfLeadingZeros(slotCount) + 33));
  }
}
