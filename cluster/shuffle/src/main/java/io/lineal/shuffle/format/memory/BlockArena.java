package io.lineal.shuffle.format.memory;

import java.util.ArrayList;
import java.util.List;

/** Allocates byte ranges from pooled blocks and frees them all at once. Not thread-safe. */
public final class BlockArena {
  /** The first block is small, so that a batch of a few rows takes no pooled block. */
  private static final int FIRST_BLOCK_BYTES = 16 << 10;

  private final BlockPool pool;
  private final List<byte[]> blocks = new ArrayList<>();
  private byte[] currentBlock = new byte[0];
  private int position;
  private long retainedBytes;

  public BlockArena(BlockPool pool) {
    this.pool = pool;
  }

  public ByteRange allocateRange(int length) {
    int offset = allocateBytes(length);
    return new ByteRange(currentBlock, offset, length);
  }

  /** Returns the size of the block that {@link #allocateRange} would add; 0 if it needs none. */
  public int getGrowthBytes(int length) {
    if (length <= currentBlock.length - position) {
      return 0;
    }
    return blocks.isEmpty() && length <= FIRST_BLOCK_BYTES
        ? FIRST_BLOCK_BYTES
        : Math.max(length, BlockPool.BLOCK_BYTES);
  }

  public ByteRange copyRange(byte[] source, int offset, int length) {
    ByteRange range = allocateRange(length);
    System.arraycopy(source, offset, range.bytes(), range.offset(), length);
    return range;
  }

  /** Copies bytes into the arena without creating an object, and returns their address. */
  public long storeBytes(byte[] source, int offset, int length) {
    int targetOffset = allocateBytes(length);
    System.arraycopy(source, offset, currentBlock, targetOffset, length);
    return (blocks.size() - 1L) << Integer.SIZE | targetOffset;
  }

  public void loadBytes(long address, byte[] target, int targetOffset, int length) {
    System.arraycopy(
        blocks.get((int) (address >>> Integer.SIZE)), (int) address, target, targetOffset, length);
  }

  /** Returns the size of all blocks, less the free end of the last. */
  public long getUsedBytes() {
    return retainedBytes - (currentBlock.length - position);
  }

  /** Invalidates all ranges and addresses. The arena can be used again. */
  public void releaseBlocks() {
    blocks.forEach(pool::returnBlock);
    blocks.clear();
    currentBlock = new byte[0];
    position = 0;
    retainedBytes = 0;
  }

  private int allocateBytes(int length) {
    if (length > currentBlock.length - position) {
      addBlock(length);
    }
    position += length;
    return position - length;
  }

  private void addBlock(int minLength) {
    int length = getGrowthBytes(minLength);
    currentBlock = length == BlockPool.BLOCK_BYTES ? pool.takeBlock() : new byte[length];
    blocks.add(currentBlock);
    position = 0;
    retainedBytes += currentBlock.length;
  }
}
