package io.lineal.core;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Recycles large byte arrays. The collector allocates these outside the young generation, in memory
 * that the kernel first has to map and clear (journal/buffer-reuse.md). Free arrays are weakly
 * referenced, so they take no more memory than garbage. Thread-safe.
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

  /** The last released array is first, because it may still be in the CPU cache. */
  private static final Deque<WeakReference<byte[]>> FREE_ARRAYS = new ArrayDeque<>();

  private BufferPool() {}

  /** Returns an array of at least {@code minLength} bytes, with arbitrary content. */
  public static byte[] acquireBytes(int minLength) {
    if (minLength < MIN_POOLED_BYTES) {
      return new byte[minLength];
    }
    // An array occupies whole regions, so the rest of the last one is free.
    long regionBytes = Math.ceilDiv((long) minLength + HEADER_BYTES, REGION_BYTES) * REGION_BYTES;
    int length = (int) Math.max(minLength, Math.min(regionBytes, 1L << 31) - HEADER_BYTES);
    byte[] bytes = pollArray(minLength, length + length / 2L);
    return bytes != null ? bytes : Heap.allocateBytes(length);
  }

  /** Takes an array that no code will read or write any more. */
  public static void releaseBytes(byte[] bytes) {
    assert poisonBytes(bytes);
    if (bytes.length >= MIN_POOLED_BYTES) {
      addArray(bytes);
    }
  }

  /** Returns a longer array that starts with {@code usedLength} of the released {@code bytes}. */
  public static byte[] growBytes(byte[] bytes, int usedLength, int minLength) {
    byte[] grown = acquireBytes(minLength);
    System.arraycopy(bytes, 0, grown, 0, usedLength);
    releaseBytes(bytes);
    return grown;
  }

  /** Overwrites an array whose content has expired; returns true, for use in an assertion. */
  public static boolean poisonBytes(byte[] bytes) {
    Arrays.fill(bytes, POISON);
    return true;
  }

  private static synchronized void addArray(byte[] bytes) {
    assert FREE_ARRAYS.stream().noneMatch(free -> free.refersTo(bytes)) : "released twice";
    FREE_ARRAYS.push(new WeakReference<>(bytes));
  }

  private static synchronized byte @Nullable [] pollArray(int minLength, long maxLength) {
    for (Iterator<WeakReference<byte[]>> free = FREE_ARRAYS.iterator(); free.hasNext(); ) {
      byte[] bytes = free.next().get();
      if (bytes == null) {
        free.remove();
      } else if (bytes.length >= minLength && bytes.length <= maxLength) {
        free.remove();
        return bytes;
      }
    }
    return null;
  }
}
