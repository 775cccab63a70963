package io.lineal.format.csv;

import java.util.List;

/**
 * The structure of one CSV file.
 *
 * @param names the header's names, or {@code _c0, _c1, ...} where it has none; empty if there is no
 *     row
 * @param hasTrailingDelimiter whether each row of data has an empty field after its last column
 * @param mayHaveLiteralQuotes whether the file may have been written without quoting
 * @param dataOffset the offset after the header
 */
record CsvLayout(
    CsvDialect dialect,
    boolean hasHeader,
    List<String> names,
    boolean hasTrailingDelimiter,
    boolean mayHaveLiteralQuotes,
    long dataOffset) {
  static String createDefaultName(int index) {
    return "_c" + index;
  }

  /** Returns the number of fields in each row of data. */
  int getFieldCount() {
    return names.size() + (hasTrailingDelimiter ? 1 : 0);
  }
}
