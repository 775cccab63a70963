package io.lineal.shuffle.memory;

import java.util.Arrays;

/** Allocates byte ranges from pooled blocks and frees them all at once. Not thread-safe. */
public final class BlockArena {
  /** The low bits of an address are the offset in a block; the high bits are the block's index. */
  private static final int OFFSET_BITS = Integer.numberOfTrailingZeros(BlockPool.BLOCK_BYTES);

  /** Spare bytes after every allocation, for kernels that copy whole words. */
  public static final int PADDING_BYTES = 16;

  /** The first block is small, so that a batch of a few rows takes no pooled block. */
  private static final int FIRST_BLOCK_BYTES = 16 << 10;

  private final BlockPool pool;
  private byte[][] blocks = new byte[16][];
  private int blockCount;
  private byte[] currentBlock = new byte[0];
  private int position;
  private long retainedBytes;

  public BlockArena(BlockPool pool) {
    this.pool = pool;
  }

  public static int getOffset(long address) {
    return (int) address & (BlockPool.BLOCK_BYTES - 1);
  }

  public byte[] getBlock(long address) {
    return blocks[(int) (address >>> OFFSET_BITS)];
  }

  /**
   * Returns the address of {@code maxLength} free bytes, which stay free until {@link
   * #commitBytes}.
   */
  public long reserveBytes(int maxLength) {
    if (maxLength > currentBlock.length - PADDING_BYTES - position
        || position >= BlockPool.BLOCK_BYTES) {
      addBlock(Math.addExact(maxLength, PADDING_BYTES));
    }
    return (long) (blockCount - 1) << OFFSET_BITS | position;
  }

  public void commitBytes(int length) {
    position += length;
  }

  public ByteRange allocateRange(int length) {
    int offset = getOffset(reserveBytes(length));
    commitBytes(length);
    return new ByteRange(currentBlock, offset, length);
  }

  public ByteRange copyRange(byte[] source, int offset, int length) {
    ByteRange range = allocateRange(length);
    System.arraycopy(source, offset, range.bytes(), range.offset(), length);
    return range;
  }

  public long getRetainedBytes() {
    return retainedBytes;
  }

  /** Invalidates all ranges and addresses. The arena can be used again. */
  public void releaseBlocks() {
    for (int i = 0; i < blockCount; i++) {
      pool.returnBlock(blocks[i]);
    }
    blocks = new byte[16][];
    blockCount = 0;
    currentBlock = new byte[0];
    position = 0;
    retainedBytes = 0;
  }

  private void addBlock(int minLength) {
    if (blockCount == 0 && minLength <= FIRST_BLOCK_BYTES) {
      currentBlock = new byte[FIRST_BLOCK_BYTES];
    } else {
      currentBlock = minLength <= BlockPool.BLOCK_BYTES ? pool.takeBlock() : new byte[minLength];
    }
    if (blockCount == blocks.length) {
      blocks = Arrays.copyOf(blocks, 2 * blockCount);
    }
    blocks[blockCount++] = currentBlock;
    position = 0;
    retainedBytes += currentBlock.length;
  }
}
