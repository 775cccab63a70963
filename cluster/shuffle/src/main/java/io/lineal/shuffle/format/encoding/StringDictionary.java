package io.lineal.shuffle.format.encoding;

import io.lineal.core.codec.LittleEndian;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.BytesColumnBuilder;
import java.util.Arrays;

/** Assigns dense ids to distinct strings. Id 0 is NULL. */
final class StringDictionary {
  static final int NULL_ID = 0;

  private final BytesColumnBuilder builder = new BytesColumnBuilder();
  private BytesColumn entries;

  /** An open-addressing table of ids, where 0 marks an empty slot. */
  private int[] slots = new int[64];

  StringDictionary() {
    builder.appendNull();
    entries = builder.build();
  }

  BytesColumn getEntries() {
    return entries;
  }

  /** Returns the approximate serialized size. */
  int getByteCount() {
    return entries.offsets()[entries.rowCount()] + entries.rowCount();
  }

  int findOrAddId(BytesColumn source, int row) {
    if (source.isNull(row)) {
      return NULL_ID;
    }
    int slot = findSlot(source, row);
    if (slots[slot] != 0) {
      return slots[slot];
    }
    int id = entries.rowCount();
    slots[slot] = id;
    builder.appendBytes(source.bytes(), source.offsets()[row], source.getLength(row));
    entries = builder.build();
    if (4 * id > slots.length) {
      growSlots();
    }
    return id;
  }

  private void growSlots() {
    slots = new int[4 * slots.length];
    for (int id = 1; id < entries.rowCount(); id++) {
      slots[findSlot(entries, id)] = id;
    }
  }

  private int findSlot(BytesColumn source, int row) {
    byte[] bytes = source.bytes();
    int start = source.offsets()[row];
    int end = source.offsets()[row + 1];
    int[] offsets = entries.offsets();
    int slot = computeHash(bytes, start, end) & (slots.length - 1);
    while (true) {
      int id = slots[slot];
      if (id == 0
          || Arrays.equals(bytes, start, end, entries.bytes(), offsets[id], offsets[id + 1])) {
        return slot;
      }
      slot = (slot + 1) & (slots.length - 1);
    }
  }

  private static int computeHash(byte[] bytes, int start, int end) {
    long hash = (long) end - start;
    int position = start;
    for (; position + Long.BYTES <= end; position += Long.BYTES) {
      hash = mixWord(hash, LittleEndian.getLong(bytes, position));
    }
    long tail = 0;
    if (position + Long.BYTES <= bytes.length) {
      tail = LittleEndian.getLong(bytes, position) & ((1L << (Byte.SIZE * (end - position))) - 1);
    } else {
      for (int i = end - 1; i >= position; i--) {
        tail = tail << Byte.SIZE | (bytes[i] & 0xFF);
      }
    }
    return (int) (mixWord(mixWord(hash, tail), 0) >>> 32);
  }

  private static long mixWord(long hash, long word) {
    long product = (hash ^ word) * 0x9E3779B97F4A7C15L;
    return product ^ (product >>> 32);
  }
}
