package io.lineal.format.parquet.write;

import java.util.Arrays;

/** Assigns consecutive ids to distinct 64-bit keys. */
final class LongDictionary {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** The table stays this sparse so that nearly every lookup ends at its first slot. */
  private static final int SLOTS_PER_KEY = 4;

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

  private void growTable() {
    keys = Arrays.copyOf(keys, 2 * size);
    slots = new int[keys.length * SLOTS_PER_KEY];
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
