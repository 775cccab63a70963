package io.lineal.core.text;

import io.lineal.core.column.ColumnBuilder;

final class BooleanParser extends TrimmingParser {
  @Override
  boolean appendTrimmed(byte[] bytes, int start, int end, ColumnBuilder builder) {
    return switch (decodeLowerCase(bytes, start, end)) {
      case "true", "t", "yes", "y", "1" -> appendLong(builder, 1);
      case "false", "f", "no", "n", "0" -> appendLong(builder, 0);
      default -> false;
    };
  }
}
