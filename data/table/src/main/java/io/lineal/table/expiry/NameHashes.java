package io.lineal.table.expiry;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;

/** A set of names in 16 to 32 bytes each. A collision makes a new name look like a known one. */
final class NameHashes {
  private long[] slots = new long[1 << 10];
  private int size;

  /** Never returns 0, which marks an empty slot. */
  static long hashName(String name) {
    return Hashing.murmur3_128().hashString(name, StandardCharsets.UTF_8).asLong() | Long.MIN_VALUE;
  }

  boolean hasHash(long hash) {
    return slots[findSlot(hash)] != 0;
  }

  /** Returns false if the set has {@code hash} already. */
  boolean addHash(long hash) {
    int index = findSlot(hash);
    if (slots[index] != 0) {
      return false;
    }
    slots[index] = hash;
    if (++size > slots.length / 2) {
      long[] oldSlots = slots;
      slots = new long[2 * oldSlots.length];
      for (long oldHash : oldSlots) {
        if (oldHash != 0) {
          slots[findSlot(oldHash)] = oldHash;
        }
      }
    }
    return true;
  }

  private int findSlot(long hash) {
    int mask = slots.length - 1;
    int index = (int) hash & mask;
    while (slots[index] != 0 && slots[index] != hash) {
      index = (index + 1) & mask;
    }
    return index;
  }
}
