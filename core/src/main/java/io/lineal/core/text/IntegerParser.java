package io.lineal.core.text;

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
    for (int i = firstDigit; i < end; i++) {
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
}
