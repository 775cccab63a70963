package io.lineal.core.file;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The structure of all files of a CSV table. The planner takes it from the options and a sample;
 * each reader only validates its file against it.
 *
 * @param hasTitle whether a file may have title lines above its header, besides those of skip_rows
 * @param columnCount the number of columns in a file without a header
 * @param requiredNames the sorted lower-case names of every header; null if headers may differ
 * @param positionalHeader the header of every file if the declared columns match it by position;
 *     null if they match by name
 */
public record CsvLayout(
    CsvDialect dialect,
    boolean hasTitle,
    boolean hasHeader,
    boolean hasTrailingDelimiter,
    int columnCount,
    @Nullable List<String> requiredNames,
    @Nullable List<String> positionalHeader) {
  /** Returns the layout with the names of the table options. */
  @Override
  public String toString() {
    return "delimiter=%s quote=%s escape=%s trim=%s trailing_delimiter=%s header=%s%s%s"
        .formatted(
            formatCharacter(dialect.delimiter()),
            formatCharacter(dialect.quote()),
            dialect.isEscapeUnknown() ? "unknown" : formatCharacter(dialect.escape()),
            dialect.trims(),
            hasTrailingDelimiter,
            hasHeader,
            hasTitle ? " below a title" : "",
            positionalHeader == null ? "" : " matched by position");
  }

  private static String formatCharacter(byte character) {
    return switch (character) {
      case '\t' -> "tab";
      case ' ' -> "space";
      default -> character < 0 ? "none" : Character.toString(character);
    };
  }
}
