package io.lineal.core.codec;

/**
 * Loads bytes into the CPU cache. A decoding loop has so many instructions per cache line that its
 * misses occur one after the other; those of this loop overlap. Not thread-safe.
 */
public final class Prefetcher {
  private static final int CACHE_LINE_BYTES = 64;

  /** Java has no prefetch instruction, and the compiler removes a load whose value is unused. */
  @SuppressWarnings("UnusedVariable")
  private int checksum;

  /** Loads {@code bytes[start .. end]}, which includes {@code end}. */
  public void prefetchBytes(byte[] bytes, int start, int end) {
    int sum = bytes[end];
    for (int index = start; index < end; index += CACHE_LINE_BYTES) {
      sum += bytes[index];
    }
    checksum += sum;
  }
}
