package io.lineal.format.csv;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.CsvDialect;
import io.lineal.format.text.TextSampling;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The structure of one CSV file.
 *
 * @param names the header's names, or {@code _c0, _c1, ...} where it has none; empty if there is no
 *     row
 * @param hasTrailingDelimiter whether each row of data has an empty field after its last column
 * @param mayHaveLiteralQuotes whether the file may have been written without quoting
 * @param dataOffset the offset after the header
 * @param validFieldCounts a row with one of these is padded or truncated to the number of {@code
 *     names}
 */
record FileLayout(
    CsvDialect dialect,
    boolean hasHeader,
    List<String> names,
    boolean hasTrailingDelimiter,
    boolean mayHaveLiteralQuotes,
    long dataOffset,
    Set<Integer> validFieldCounts) {
  static void checkInferredWidth(String uri, int fieldCount) {
    if (fieldCount > TextSampling.MAX_COLUMN_COUNT) {
      throw new LinealException(
          ErrorCode.TABLE_UNSUPPORTED,
          "The first row of %s has %d fields; the limit is %d columns. Put each row on its own line, or read the file with the format text"
              .formatted(uri, fieldCount, TextSampling.MAX_COLUMN_COUNT));
    }
  }

  static String createDefaultName(int index) {
    return "_c" + index;
  }

  static List<String> createDefaultNames(int columnCount) {
    return IntStream.range(0, columnCount).mapToObj(FileLayout::createDefaultName).toList();
  }

  static List<String> createHeaderNames(List<String> cells, boolean hasTrailingDelimiter) {
    boolean omitsLast = hasTrailingDelimiter && cells.size() > 1 && cells.getLast().isEmpty();
    return IntStream.range(0, cells.size() - (omitsLast ? 1 : 0))
        .mapToObj(i -> cells.get(i).isEmpty() ? createDefaultName(i) : cells.get(i))
        .toList();
  }

  /** Returns the number of fields in each row of data. */
  int getFieldCount() {
    return names.size() + (hasTrailingDelimiter ? 1 : 0);
  }
}
