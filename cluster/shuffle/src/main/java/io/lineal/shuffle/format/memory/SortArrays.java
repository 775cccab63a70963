package io.lineal.shuffle.format.memory;

import io.lineal.core.Heap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The scratch arrays of one writer, reused so that they stay in the CPU cache. Each has at least
 * the requested number of elements, and arbitrary content unless stated. Not thread-safe.
 */
public final class SortArrays {
  private final List<long[]> words = new ArrayList<>();
  private final List<int[]> ints = new ArrayList<>();
  private int[] positions = new int[0];
  private int[] indexes = new int[0];

  public int[] reservePositions(int count) {
    if (positions.length < count) {
      positions = Heap.allocateInts(getCapacity(positions.length, count));
    }
    return positions;
  }

  /** Returns a read-only array in which each element equals its index. */
  public int[] reserveIndexes(int count) {
    if (indexes.length < count) {
      indexes = Heap.allocateInts(getCapacity(indexes.length, count));
      Arrays.setAll(indexes, index -> index);
    }
    return indexes;
  }

  /** Returns a separate array for each {@code index}. */
  public long[] reserveWords(int index, int count) {
    while (words.size() <= index) {
      words.add(new long[0]);
    }
    if (words.get(index).length < count) {
      words.set(index, Heap.allocateLongs(getCapacity(words.get(index).length, count)));
    }
    return words.get(index);
  }

  /** Returns a separate array for each {@code index}. */
  public int[] reserveInts(int index, int count) {
    while (ints.size() <= index) {
      ints.add(new int[0]);
    }
    if (ints.get(index).length < count) {
      ints.set(index, Heap.allocateInts(getCapacity(ints.get(index).length, count)));
    }
    return ints.get(index);
  }

  private static int getCapacity(int current, int required) {
    return Math.max(required + required / 16, current + current / 2);
  }
}
