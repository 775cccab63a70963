package io.lineal.format.parquet.read;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The repetition and definition levels of the rows that a leaf has just read. */
final class Levels {
  int[] repetitions = new int[0];
  int[] definitions = new int[0];
  int count;

  /** Counts the entries from {@code start} whose definition level is at least {@code level}. */
  int countEntries(int start, int level) {
    int[] levels = definitions;
    int result = 0;
    for (int i = start; i < count; i++) {
      result += (level - 1 - levels[i]) >>> 31;
    }
    return result;
  }

  /**
   * Returns the null flags of the {@code rowCount} rows that a leaf has in the entries from {@code
   * start}.
   */
  boolean[] findLeafNulls(int start, FileField leaf, int rowCount) {
    int[] levels = definitions;
    int valueLevel = leaf.definitionLevel();
    boolean[] nulls = new boolean[rowCount];
    if (rowCount == count - start) {
      for (int row = 0; row < rowCount; row++) {
        nulls[row] = levels[start + row] < valueLevel;
      }
      return nulls;
    }
    for (int i = start, row = 0; row < rowCount; i++) {
      nulls[row] = levels[i] < valueLevel;
      row += levels[i] < leaf.slotLevel() ? 0 : 1;
    }
    return nulls;
  }

  long getRetainedBytes() {
    return 8L * definitions.length;
  }

  void reserveEntries(int additionalCount) {
    int required = Math.addExact(count, additionalCount);
    if (required > definitions.length) {
      definitions = Arrays.copyOf(definitions, Math.max(required, 2 * definitions.length));
      repetitions = Arrays.copyOf(repetitions, definitions.length);
    }
  }

  /**
   * Returns the null flags of the rows of a struct or list above the leaf, or null if none is null.
   */
  boolean @Nullable [] findNulls(FileField field, int rowCount) {
    boolean[] nulls = new boolean[rowCount];
    boolean hasNull = false;
    int row = 0;
    for (int i = 0; i < count; i++) {
      if (startsRow(i, field)) {
        nulls[row] = definitions[i] < field.definitionLevel();
        hasNull |= nulls[row++];
      }
    }
    return hasNull ? nulls : null;
  }

  /**
   * Returns the offsets of a list above the leaf; their number exceeds the list's row count by one.
   */
  int[] findOffsets(FileField list) {
    FileField element = list.children().getFirst();
    int[] offsets = new int[count + 1];
    int rowCount = 0;
    int elementCount = 0;
    for (int i = 0; i < count; i++) {
      rowCount += startsRow(i, list) ? 1 : 0;
      elementCount += startsRow(i, element) ? 1 : 0;
      offsets[rowCount] = elementCount;
    }
    return Arrays.copyOf(offsets, rowCount + 1);
  }

  private boolean startsRow(int entry, FileField field) {
    return repetitions[entry] <= field.repetitionLevel() && definitions[entry] >= field.slotLevel();
  }
}
