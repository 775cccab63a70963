package io.lineal.core.text;

import io.lineal.core.codec.LittleEndian;
import io.lineal.core.column.ColumnBuilder;

final class BooleanParser extends TrimmingParser {
  private static final int TRUE_WORD = 't' | 'r' << 8 | 'u' << 16 | 'e' << 24;
  private static final int ALSE_WORD = 'a' | 'l' << 8 | 's' << 16 | 'e' << 24;

  @Override
  boolean appendTrimmed(byte[] bytes, int start, int end, ColumnBuilder builder) {
    if (end - start >= Integer.BYTES) {
      // The two usual spellings are recognized by their last four letters, without a String.
      int word = LittleEndian.getInt(bytes, end - Integer.BYTES) | 0x20202020;
      boolean isTrue = end - start == 4 && word == TRUE_WORD;
      return (isTrue || (end - start == 5 && (bytes[start] | 0x20) == 'f' && word == ALSE_WORD))
          && appendLong(builder, isTrue ? 1 : 0);
    }
    return switch (decodeLowerCase(bytes, start, end)) {
      case "t", "yes", "y", "1" -> appendLong(builder, 1);
      case "f", "no", "n", "0" -> appendLong(builder, 0);
      default -> false;
    };
  }
}
