package io.lineal.format.parquet.write;

import io.lineal.core.Heap;

/** Amortized growth of primitive arrays. */
final class Buffers {
  private Buffers() {}

  static int[] ensureCapacity(int[] array, int capacity) {
    return capacity <= array.length
        ? array
        : Heap.copyArray(array, Math.max(capacity, array.length + array.length / 2));
  }

  static long[] ensureCapacity(long[] array, int capacity) {
    return capacity <= array.length
        ? array
        : Heap.copyArray(array, Math.max(capacity, array.length + array.length / 2));
  }
}
