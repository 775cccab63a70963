package io.lineal.core.text;

import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.LongColumnBuilder;
import java.nio.charset.StandardCharsets;
import java.util.Locale;

/** A parser that ignores surrounding whitespace and control characters, and rejects empty text. */
abstract class TrimmingParser implements ValueParser {
  @Override
  public boolean appendValue(byte[] bytes, int start, int end, ColumnBuilder builder) {
    while (start < end && isIgnored(bytes[start])) {
      start++;
    }
    while (start < end && isIgnored(bytes[end - 1])) {
      end--;
    }
    return start < end && appendTrimmed(bytes, start, end, builder);
  }

  abstract boolean appendTrimmed(byte[] bytes, int start, int end, ColumnBuilder builder);

  static boolean appendLong(ColumnBuilder builder, long value) {
    ((LongColumnBuilder) builder).appendLong(value);
    return true;
  }

  static int skipSign(byte[] bytes, int start) {
    return bytes[start] == '-' || bytes[start] == '+' ? start + 1 : start;
  }

  static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  static String decodeLowerCase(byte[] bytes, int start, int end) {
    return new String(bytes, start, end - start, StandardCharsets.ISO_8859_1)
        .toLowerCase(Locale.ROOT);
  }

  private static boolean isIgnored(byte character) {
    return (character >= 0 && character <= ' ') || character == 0x7f;
  }
}
