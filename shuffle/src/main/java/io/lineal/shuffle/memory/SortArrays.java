package io.lineal.shuffle.memory;

import java.util.Arrays;

/**
 * The arrays with which one writer sorts its runs, reused so that they stay in the CPU cache. Not
 * thread-safe.
 */
public final class SortArrays {
  private int[] positions = new int[0];
  private final long[][] words = new long[2][0];

  /** Returns an array of at least {@code count} elements that keeps its content. */
  public int[] reservePositions(int count) {
    if (positions.length < count) {
      positions = Arrays.copyOf(positions, getCapacity(positions.length, count));
    }
    return positions;
  }

  /** Returns one of two arrays of at least {@code count} elements, with arbitrary content. */
  public long[] reserveWords(int index, int count) {
    if (words[index].length < count) {
      words[index] = new long[getCapacity(words[index].length, count)];
    }
    return words[index];
  }

  private static int getCapacity(int current, int required) {
    return Math.max(required + required / 16, current + current / 2);
  }
}
