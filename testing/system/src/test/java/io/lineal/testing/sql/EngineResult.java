package io.lineal.testing.sql;

import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;

/** What an engine makes of a query. {@code text} is the types and rows, or the error message. */
record EngineResult(Kind kind, String text) {
  enum Kind {
    ROWS,
    /** Rejected before any row was read. */
    REFUSED,
    FAILED,
    /** An error that no input should cause. */
    CRASHED
  }

  /** Formats rows of boxed values. They are sorted unless {@code isOrdered}. */
  static EngineResult createRows(List<String> types, List<?> rows, boolean isOrdered) {
    List<String> lines = rows.stream().map(EngineResult::formatValue).toList();
    return new EngineResult(
        Kind.ROWS,
        String.join(", ", types)
            + " = "
            + String.join("; ", isOrdered ? lines : lines.stream().sorted().toList()));
  }

  static EngineResult createError(Kind kind, String message) {
    String line = message.strip().replace('\n', ' ');
    return new EngineResult(kind, kind + " " + line.substring(0, Math.min(line.length(), 800)));
  }

  private static String formatValue(Object value) {
    return switch (value) {
      case null -> "NULL";
      case String text -> "'" + text.replace("\n", "\\n") + "'";
      case byte[] bytes -> "X'" + HexFormat.of().formatHex(bytes) + "'";
      case List<?> list ->
          list.stream().map(EngineResult::formatValue).collect(Collectors.joining(", ", "[", "]"));
      default -> value.toString();
    };
  }
}
