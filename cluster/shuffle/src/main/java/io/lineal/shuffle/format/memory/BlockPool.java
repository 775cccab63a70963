package io.lineal.shuffle.format.memory;

import io.lineal.core.BufferPool;
import io.lineal.core.Heap;
import java.lang.ref.SoftReference;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Recycles the large arrays that buffer shuffle data. They live for a whole batch, so the garbage
 * collector would otherwise copy each of them at least once. Free arrays are not strongly
 * referenced, so they yield to stages that need the memory for something else. Thread-safe.
 */
public final class BlockPool {
  /** With its object header, a block fits in one heap region of 1 MiB. */
  static final int BLOCK_BYTES = BufferPool.BLOCK_BYTES;

  private final Deque<SoftReference<SortArrays>> freeSortArrays = new ArrayDeque<>();

  public SortArrays takeSortArrays() {
    return Objects.requireNonNullElseGet(pollValue(freeSortArrays), SortArrays::new);
  }

  public synchronized void returnSortArrays(SortArrays arrays) {
    freeSortArrays.push(Heap.createSoftReference(arrays));
  }

  /** Returns a block with arbitrary content. */
  byte[] takeBlock() {
    return BufferPool.acquireBytes(BLOCK_BYTES);
  }

  void returnBlock(byte[] block) {
    if (block.length == BLOCK_BYTES) {
      BufferPool.releaseBytes(block);
    }
  }

  private synchronized <T> @Nullable T pollValue(Deque<SoftReference<T>> references) {
    T value = null;
    while (value == null && !references.isEmpty()) {
      value = references.pop().get();
    }
    return value;
  }
}
