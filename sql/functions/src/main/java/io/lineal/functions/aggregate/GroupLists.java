package io.lineal.functions.aggregate;

import io.lineal.core.Heap;
import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.Column;
import java.util.Arrays;

/** Assigns consecutively numbered entries to groups, as one linked list per group. */
final class GroupLists {
  /**
   * The entries of a range of groups; group {@code i} has {@code offsets[i] .. offsets[i + 1])}.
   */
  record Entries(int[] entries, int[] offsets) {
    ArrayColumn gatherArrays(Column values) {
      return new ArrayColumn(
          offsets.length - 1, values.gatherRows(entries, 0, entries.length), offsets, null);
    }
  }

  private int[] lastEntries = new int[0];
  private int[] lengths = new int[0];
  private int[] previousEntries = new int[0];
  private int entryCount;

  void resizeGroups(int newCapacity) {
    lastEntries = Heap.copyArray(lastEntries, newCapacity);
    lengths = Heap.copyArray(lengths, newCapacity);
  }

  void clearGroups(int groupCount) {
    Arrays.fill(lengths, 0, groupCount, 0);
    previousEntries = new int[0];
    entryCount = 0;
  }

  int getEntryCount() {
    return entryCount;
  }

  void addEntry(int group) {
    if (entryCount == previousEntries.length) {
      previousEntries = Heap.copyArray(previousEntries, 2 * entryCount + 8);
    }
    previousEntries[entryCount] = lastEntries[group];
    lastEntries[group] = entryCount++;
    lengths[group]++;
  }

  Entries getEntries(int firstGroup, int count) {
    int[] offsets = Heap.allocateInts(count + 1);
    for (int i = 0; i < count; i++) {
      offsets[i + 1] = offsets[i] + lengths[firstGroup + i];
    }
    int[] entries = Heap.allocateInts(offsets[count]);
    for (int i = 0; i < count; i++) {
      int entry = lastEntries[firstGroup + i];
      for (int j = offsets[i + 1] - 1; j >= offsets[i]; j--) {
        entries[j] = entry;
        entry = previousEntries[entry];
      }
    }
    return new Entries(entries, offsets);
  }

  long getRetainedBytes() {
    return 4L * (lastEntries.length + lengths.length + previousEntries.length);
  }
}
