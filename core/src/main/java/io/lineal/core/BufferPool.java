package io.lineal.core;

import java.util.Arrays;

/**
 * Recycles large byte arrays. The collector allocates these outside the young generation, in memory
 * that the kernel first has to map and clear (journal/buffer-reuse.md). Thread-safe.
 *
 * <p>With assertions enabled, as in all tests, a released array is overwritten, so that a use after
 * the release gives wrong values at once.
 */
public final class BufferPool {
  private static final int REGION_BYTES = 1 << 20;
  private static final int HEADER_BYTES = 64;

  /** The longest array that takes one heap region. */
  public static final int BLOCK_BYTES = REGION_BYTES - HEADER_BYTES;

  /** A shorter array is allocated in the young generation, whose memory is reused anyway. */
  private static final int MIN_POOLED_BYTES = REGION_BYTES / 2 - HEADER_BYTES;

  private static final byte POISON = (byte) 0xA5;

  private static final WeakPool<byte[]> FREE_ARRAYS = new WeakPool<>();

  private BufferPool() {}

  /** Returns an array of at least {@code minLength} bytes, with arbitrary content. */
  public static byte[] acquireBytes(int minLength) {
    if (minLength < MIN_POOLED_BYTES) {
      return new byte[minLength];
    }
    // An array occupies whole regions, so the rest of the last one is free.
    long regionBytes = Math.ceilDiv((long) minLength + HEADER_BYTES, REGION_BYTES) * REGION_BYTES;
    int length = (int) Math.max(minLength, Math.min(regionBytes, 1L << 31) - HEADER_BYTES);
    byte[] bytes =
        FREE_ARRAYS.pollObject(
            free -> free.length >= minLength && free.length - length <= length / 2);
    return bytes != null ? bytes : Heap.allocateBytes(length);
  }

  /** Takes an array that no code will read or write any more. */
  public static void releaseBytes(byte[] bytes) {
    expireBytes(bytes);
    if (bytes.length >= MIN_POOLED_BYTES) {
      FREE_ARRAYS.addObject(bytes);
    }
  }

  /** Returns a longer array that starts with {@code usedLength} of the released {@code bytes}. */
  public static byte[] growBytes(byte[] bytes, int usedLength, int minLength) {
    byte[] grown = acquireBytes(minLength);
    System.arraycopy(bytes, 0, grown, 0, usedLength);
    releaseBytes(bytes);
    return grown;
  }

  /** Declares that no code may read the content of an array that its owner keeps. */
  public static void expireBytes(byte[] bytes) {
    assert poisonBytes(bytes);
  }

  private static boolean poisonBytes(byte[] bytes) {
    Arrays.fill(bytes, POISON);
    return true;
  }
}
