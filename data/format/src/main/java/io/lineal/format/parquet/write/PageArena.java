package io.lineal.format.parquet.write;

import io.lineal.core.BufferPool;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds the compressed pages of one file. They live until the file is stored, and the garbage
 * collector would copy each several times as an array of its own, but never copies a whole block.
 */
final class PageArena {
  /** A partitioned table can have thousands of small open files, whose blocks stay small. */
  private static final int SMALL_FILE_BYTES = 2 << 20;

  private ByteBuffer block = ByteBuffer.allocate(0);
  private final List<byte[]> blocks = new ArrayList<>();
  private long capacityBytes;

  long getUnusedBytes() {
    return block.remaining();
  }

  /** Invalidates all copies. */
  void releaseBlocks() {
    blocks.forEach(BufferPool::releaseBytes);
    blocks.clear();
    block = ByteBuffer.allocate(0);
  }

  /** Returns a copy of the bytes, in one part per block. */
  List<ByteBuffer> copyBytes(byte[] bytes, int offset, int length) {
    List<ByteBuffer> parts = new ArrayList<>(2);
    for (int copied = 0; copied < length; ) {
      if (!block.hasRemaining()) {
        int size = capacityBytes < SMALL_FILE_BYTES ? length - copied : BufferPool.BLOCK_BYTES;
        blocks.add(BufferPool.acquireBytes(Math.min(size, BufferPool.BLOCK_BYTES)));
        block = ByteBuffer.wrap(blocks.getLast());
        capacityBytes += block.capacity();
      }
      int count = Math.min(length - copied, block.remaining());
      parts.add(block.slice(block.position(), count));
      block.put(bytes, offset + copied, count);
      copied += count;
    }
    return parts;
  }
}
