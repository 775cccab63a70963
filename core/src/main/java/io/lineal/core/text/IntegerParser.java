package io.lineal.core.text;

import io.lineal.core.codec.LittleEndian;
import io.lineal.core.column.ColumnBuilder;

final class IntegerParser extends TrimmingParser {
  private final long maximum;

  IntegerParser(long maximum) {
    this.maximum = maximum;
  }

  @Override
  boolean appendTrimmed(byte[] bytes, int start, int end, ColumnBuilder builder) {
    int firstDigit = skipSign(bytes, start);
    // Accumulates the negated value, because the negative range is the larger one.
    long negated = 0;
    int index = firstDigit;
    // The first 16 digits cannot overflow, and are converted eight at a time.
    for (; index + Long.BYTES <= Math.min(end, firstDigit + 16); index += Long.BYTES) {
      long digits = LittleEndian.getLong(bytes, index) ^ 0x3030303030303030L;
      if ((((digits + 0x7676767676767676L) | digits) & 0x8080808080808080L) != 0) {
        return false;
      }
      negated = negated * 100_000_000 - combineDigits(digits);
    }
    for (int i = index; i < end; i++) {
      if (!isDigit(bytes[i]) || negated < Long.MIN_VALUE / 10) {
        return false;
      }
      negated = negated * 10 - (bytes[i] - '0');
      if (negated > 0) {
        return false;
      }
    }
    boolean isNegative = bytes[start] == '-';
    return firstDigit < end
        && negated >= (isNegative ? -maximum - 1 : -maximum)
        && appendLong(builder, isNegative ? negated : -negated);
  }

  /** Returns the number whose eight digits are the bytes of {@code digits}, lowest byte first. */
  private static long combineDigits(long digits) {
    long pairs = (digits * 10 + (digits >>> 8)) & 0x00FF00FF00FF00FFL;
    long quadruples = (pairs * 100 + (pairs >>> 16)) & 0x0000FFFF0000FFFFL;
    return (quadruples * 10_000 + (quadruples >>> 32)) & 0xFFFFFFFFL;
  }
}
