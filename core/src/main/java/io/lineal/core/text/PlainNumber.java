package io.lineal.core.text;

import io.lineal.core.type.DataType;

/**
 * Scans the common form of a number: an optional sign and up to 18 digits with an optional point.
 */
final class PlainNumber {
  long digits;
  int scale;
  boolean isNegative;

  /** Sets the fields; returns false if the non-empty text has another form. */
  boolean scanText(byte[] bytes, int start, int end) {
    long value = 0;
    int digitCount = 0;
    int pointIndex = -1;
    for (int i = TrimmingParser.skipSign(bytes, start); i < end; i++) {
      if (TrimmingParser.isDigit(bytes[i])) {
        value = value * 10 + (bytes[i] - '0');
        digitCount++;
      } else if (bytes[i] == '.' && pointIndex < 0) {
        pointIndex = i;
      } else {
        return false;
      }
    }
    digits = value;
    scale = pointIndex < 0 ? 0 : end - pointIndex - 1;
    isNegative = bytes[start] == '-';
    return digitCount > 0 && digitCount <= DataType.MAX_SHORT_DECIMAL_PRECISION;
  }
}
