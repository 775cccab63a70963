package io.lineal.shuffle.memory;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Recycles the large arrays that buffer shuffle data. They live for a whole batch, so the garbage
 * collector would otherwise copy each of them at least once. Thread-safe.
 */
public final class BlockPool {
  public static final int BLOCK_BYTES = 1 << 20;

  private final Deque<byte[]> freeBlocks = new ArrayDeque<>();
  private final Deque<SortArrays> freeSortArrays = new ArrayDeque<>();
  private final long maxFreeBlockCount;

  public BlockPool(long maxFreeBytes) {
    maxFreeBlockCount = maxFreeBytes / BLOCK_BYTES;
  }

  public synchronized SortArrays takeSortArrays() {
    return freeSortArrays.isEmpty() ? new SortArrays() : freeSortArrays.pop();
  }

  public synchronized void returnSortArrays(SortArrays arrays) {
    freeSortArrays.push(arrays);
  }

  /** Returns a block with arbitrary content. */
  byte[] takeBlock() {
    byte[] block = pollFreeBlock();
    return block != null ? block : new byte[BLOCK_BYTES];
  }

  synchronized void returnBlock(byte[] block) {
    if (block.length == BLOCK_BYTES && freeBlocks.size() < maxFreeBlockCount) {
      freeBlocks.push(block);
    }
  }

  private synchronized byte @Nullable [] pollFreeBlock() {
    return freeBlocks.poll();
  }
}
