package io.lineal.format.csv;

import io.lineal.format.scan.ReadOptions;
import io.lineal.format.text.TextInput;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Fails on well-formed rows that are probably not data: the header of an appended file, and a
 * spreadsheet's row of totals, which would double every sum. The outcome depends only on the file,
 * not on the sample or the splits.
 */
final class RowChecker {
  private static final Pattern TOTALS_LABEL =
      Pattern.compile("(?:grand )?totals?:?", Pattern.CASE_INSENSITIVE);

  /** After a byte order mark, quotes are parsed as text. */
  private static final Pattern MARKED_NAME = Pattern.compile("^\uFEFF(\"?)(.*)\\1$");

  static final String REMEDY =
      "Remove the row, or set the option check_rows=false to read it as data";

  private final TextInput input;
  private final CsvLayout layout;
  private final CsvRecords records;
  private final ReadOptions options;
  private final boolean isEnabled;

  /** The column that is compared first, without decoding; 0 if the header is not looked for. */
  private final int probeColumn;

  private final byte[] probeName;

  RowChecker(TextInput input, CsvLayout layout, CsvRecords records, ReadOptions options) {
    this.input = input;
    this.layout = layout;
    this.records = records;
    this.options = options;
    isEnabled = options.checksRows();
    probeColumn =
        IntStream.range(0, layout.names().size())
            .filter(i -> !layout.names().get(i).equals(CsvLayout.createDefaultName(i)))
            .max()
            .orElse(0);
    probeName =
        (probeColumn == 0 ? "" : layout.names().get(probeColumn)).getBytes(StandardCharsets.UTF_8);
  }

  /** Checks the group of {@code rowCount} rows that was read last. */
  void checkRows(int rowCount) {
    if (!isEnabled) {
      return;
    }
    if (probeColumn > 0) {
      checkRepeatedHeader(rowCount);
    }
    if (isRestOfWindowBlank() && hasTotalsLabel(input, records, rowCount - 1) && endsWithTotals()) {
      throw input.createError(
          getRowStart(rowCount - 1),
          "the last row starts with '%s' and looks like a row of totals. %s"
              .formatted(findLabel(input, records, rowCount - 1), REMEDY));
    }
  }

  private void checkRepeatedHeader(int rowCount) {
    byte[] bytes = input.getBytes();
    CsvTokenizer fields = records.getFields();
    int stride = records.getColumnCount();
    int expected = probeName[probeName.length - 1] | 0x20;
    for (int row = 0; row < rowCount; row++) {
      // One byte rules out nearly every row; see journal/text-formats.md.
      int last = bytes[fields.getEnd(row * stride + probeColumn) - 1] | 0x20;
      if ((last == expected || last == ' ') && mayHaveProbeName(row) && isHeader(row)) {
        throw input.createError(
            getRowStart(row),
            "the file repeats its header %s. %s".formatted(layout.names(), REMEDY));
      }
    }
  }

  private int getRowStart(int row) {
    return records.getFields().getStart(row * records.getColumnCount());
  }

  /** Ignores surrounding spaces and the case of ASCII letters. */
  private boolean mayHaveProbeName(int row) {
    byte[] bytes = input.getBytes();
    int field = row * records.getColumnCount() + probeColumn;
    CsvTokenizer fields = records.getFields();
    int position = fields.skipSpaces(bytes, fields.getStart(field));
    for (byte expected : probeName) {
      if (expected == layout.dialect().quote() || expected == layout.dialect().escape()) {
        return true;
      }
      if (position >= fields.getEnd(field) || (bytes[position++] | 0x20) != (expected | 0x20)) {
        return false;
      }
    }
    return fields.skipSpaces(bytes, position) >= fields.getEnd(field);
  }

  private boolean isHeader(int row) {
    return IntStream.range(0, records.getColumnCount())
        .allMatch(
            column -> {
              String cell =
                  MARKED_NAME.matcher(decodeCell(input, records, row, column)).replaceFirst("$2");
              return layout
                  .names()
                  .get(column)
                  .equalsIgnoreCase(cell.isEmpty() ? CsvLayout.createDefaultName(column) : cell);
            });
  }

  /** Returns false if another row certainly follows the group. */
  private boolean isRestOfWindowBlank() {
    byte[] bytes = input.getBytes();
    return IntStream.range(input.getPosition(), input.getLimit())
        .allMatch(i -> bytes[i] == layout.dialect().delimiter() || " \r\n".indexOf(bytes[i]) >= 0);
  }

  /**
   * Returns whether the file's first row with a totals label is its last row; a label that recurs
   * is a category. It parses the file from its start.
   */
  private boolean endsWithTotals() {
    try (TextInput text = new TextInput(input.getFile(), options)) {
      CsvRecords rows = new CsvRecords(text, LayoutDetector.detectLayout(text, options), options);
      text.setReadAheadEnd(input.getFile().getSize());
      for (int count = rows.readRecords(Long.MAX_VALUE);
          count > 0;
          count = rows.readRecords(Long.MAX_VALUE)) {
        for (int row = 0; row < count; row++) {
          if (hasTotalsLabel(text, rows, row)) {
            return row == count - 1 && rows.readRecords(Long.MAX_VALUE) == 0;
          }
        }
      }
      return false;
    }
  }

  private static boolean hasTotalsLabel(TextInput text, CsvRecords rows, int row) {
    return TOTALS_LABEL.matcher(findLabel(text, rows, row)).matches();
  }

  /** Returns the row's first value that is not empty. */
  private static String findLabel(TextInput text, CsvRecords rows, int row) {
    String label = "";
    for (int column = 0; label.isEmpty() && column < rows.getColumnCount(); column++) {
      label = decodeCell(text, rows, row, column);
    }
    return label;
  }

  private static String decodeCell(TextInput text, CsvRecords rows, int row, int column) {
    return rows.getFields().decodeCell(text.getBytes(), row * rows.getColumnCount() + column);
  }
}
