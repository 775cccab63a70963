package io.lineal.functions.json;

import java.util.Arrays;

/** The positions of the field names of one object, relative to where its scan started. */
final class FieldIndex {
  private int[] offsets = new int[16];
  private int fieldCount;

  int getFieldCount() {
    return fieldCount;
  }

  int getOffset(int field) {
    return offsets[field];
  }

  void clear() {
    fieldCount = 0;
  }

  void addOffset(int offset) {
    if (fieldCount == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * fieldCount);
    }
    offsets[fieldCount++] = offset;
  }
}
