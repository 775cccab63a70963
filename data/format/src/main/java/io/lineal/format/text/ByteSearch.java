package io.lineal.format.text;

import io.lineal.core.codec.LittleEndian;

/** Finds the first of three byte values, eight bytes at a time. */
public record ByteSearch(long first, long second, long third) {
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  /**
   * Searches for two values and the line feed, which is the sentinel of every {@link TextInput}.
   */
  public static ByteSearch createWithLineFeed(int first, int second) {
    return new ByteSearch((first & 0xFF) * LOW_BITS, (second & 0xFF) * LOW_BITS, '\n' * LOW_BITS);
  }

  public int findNext(byte[] bytes, int start) {
    for (int position = start; ; position += Long.BYTES) {
      long word = LittleEndian.getLong(bytes, position);
      long matches =
          (markZeros(word ^ first) | markZeros(word ^ second) | markZeros(word ^ third))
              & HIGH_BITS;
      if (matches != 0) {
        return position + (Long.numberOfTrailingZeros(matches) >>> 3);
      }
    }
  }

  /** Sets the high bit of the lowest zero byte; bytes above it may be marked falsely. */
  private static long markZeros(long word) {
    return (word - LOW_BITS) & ~word;
  }
}
