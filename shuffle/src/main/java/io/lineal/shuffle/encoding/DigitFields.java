package io.lineal.shuffle.encoding;

/**
 * Converts between up to 7 ASCII digits and a number, without branches. The number is that of the
 * digits after a leading 1, which preserves leading zeros and lets a field be empty.
 */
final class DigitFields {
  static final int MAX_LENGTH = Long.BYTES - 1;

  private static final long ASCII_ZEROS = 0x3030303030303030L;
  private static final int LENGTH_SHIFT = Byte.SIZE * MAX_LENGTH;

  private DigitFields() {}

  /** Returns the number of digits, up to the maximum, with which a little-endian word starts. */
  static int countDigits(long text) {
    long values = text ^ ASCII_ZEROS;
    long nonDigits = ((values + 0x7676767676767676L) | values) & 0x8080808080808080L;
    return Long.numberOfTrailingZeros(nonDigits | Long.MIN_VALUE) >>> 3;
  }

  /**
   * Returns the leading 1 and the first {@code length} digits of {@code text} as one digit per
   * byte, the least significant in the highest.
   */
  static long alignDigits(long text, int length) {
    return ((text ^ ASCII_ZEROS) << Byte.SIZE | 1) << (LENGTH_SHIFT - Byte.SIZE * length);
  }

  /** Replaces each result of {@link #alignDigits} by its number, in a loop that is vectorized. */
  static void parseFields(long[] fields, int start, int end) {
    for (int i = start; i < end; i++) {
      fields[i] = sumDigits(fields[i]);
    }
  }

  /**
   * Replaces each number by its text, whose highest byte is its {@link #getLength length}. The
   * compiler vectorizes the first three loops only while they are separate.
   */
  static void formatFields(long[] fields, int start, int end) {
    for (int i = start; i < end; i++) {
      fields[i] = splitNumber(fields[i]);
    }
    for (int i = start; i < end; i++) {
      fields[i] = splitHalves(fields[i]);
    }
    for (int i = start; i < end; i++) {
      fields[i] = splitPairs(fields[i]);
    }
    for (int i = start; i < end; i++) {
      long digits = fields[i];
      int shift = Long.numberOfTrailingZeros(digits);
      fields[i] =
          (digits | ASCII_ZEROS) >>> shift >>> Byte.SIZE
              | (long) (LENGTH_SHIFT - shift) << (LENGTH_SHIFT - 3);
    }
  }

  static int getLength(long formatted) {
    return (int) (formatted >>> LENGTH_SHIFT);
  }

  private static long sumDigits(long digits) {
    long pairs = (digits * (10 << 8 | 1)) >>> 8 & 0x00FF00FF00FF00FFL;
    long halves = (pairs * (100 << 16 | 1)) >>> 16 & 0x0000FFFF0000FFFFL;
    return (halves * (10_000L << 32 | 1)) >>> 32;
  }

  /** Returns two 32-bit groups of four digits. Each division is a multiplication and a shift. */
  private static long splitNumber(long number) {
    long high = (number * 109_951_163) >>> 40;
    return high | (number - high * 10_000) << 32;
  }

  private static long splitHalves(long halves) {
    long hundreds = (halves * 10_486) >>> 20 & 0x0000007F0000007FL;
    return hundreds | (halves - hundreds * 100) << 16;
  }

  private static long splitPairs(long pairs) {
    long tens = (pairs * 103) >>> 10 & 0x000F000F000F000FL;
    return tens | (pairs - tens * 10) << 8;
  }
}
