package io.lineal.format.csv;

import io.lineal.format.scan.ReadOptions;
import io.lineal.format.text.TextInput;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Fails on well-formed rows that may not be data: the header of an appended file, and a
 * spreadsheet's row of totals, which would double every sum.
 */
final class RowChecker {
  static final String REMEDY =
      "Remove the row, or set the option check_rows=false to read it as data";

  private static final Pattern TOTALS_LABEL = Pattern.compile("(?i)(?:grand )?totals?:?");

  private final TextInput input;
  private final FileLayout layout;
  private final CsvTokenizer fields;
  private final boolean isEnabled;

  /** The columns with a name, except the first, which a repeated header may leave empty. */
  private final int[] namedColumns;

  RowChecker(TextInput input, FileLayout layout, CsvRecords records, ReadOptions options) {
    this.input = input;
    this.layout = layout;
    fields = records.getFields();
    isEnabled = options.checksRows();
    namedColumns =
        IntStream.range(1, layout.names().size())
            .filter(i -> !layout.names().get(i).equals(FileLayout.createDefaultName(i)))
            .toArray();
  }

  /** Checks the group of {@code rowCount} rows that was read last. */
  void checkRepeatedHeader(int rowCount) {
    if (!isEnabled || namedColumns.length == 0) {
      return;
    }
    List<String> names = layout.names();
    byte[] name = names.get(namedColumns[0]).getBytes(StandardCharsets.UTF_8);
    int expected = name[name.length - 1] | 0x20;
    byte[] bytes = input.getBytes();
    for (int first = 0; first < rowCount * names.size(); first += names.size()) {
      // The last byte and the length of one value rule out nearly every row without decoding it.
      int start = fields.getStart(first + namedColumns[0]);
      int end = fields.getEnd(first + namedColumns[0]);
      int last = bytes[end - 1] | 0x20;
      if ((last == expected || last == ' ') && end - start >= name.length && isHeader(first)) {
        throw input.createError(
            fields.getStart(first), "the file repeats its header %s. %s".formatted(names, REMEDY));
      }
    }
  }

  private boolean isHeader(int firstField) {
    for (int column : namedColumns) {
      if (!decodeCell(firstField + column).equalsIgnoreCase(layout.names().get(column))) {
        return false;
      }
    }
    String first = decodeCell(firstField);
    return first.isEmpty() || first.equalsIgnoreCase(layout.names().getFirst());
  }

  /** Call it after the conversion of the group, because it may move the window. */
  void checkTotals(int rowCount) {
    int firstField = (rowCount - 1) * layout.names().size();
    String label = "";
    for (int column = 0; label.isEmpty() && column < layout.names().size(); column++) {
      label = decodeCell(firstField + column);
    }
    int distance = input.getPosition() - fields.getStart(firstField);
    while (isEnabled && TOTALS_LABEL.matcher(label).matches() && isRestOfWindowBlank()) {
      if (!input.readMore()) {
        throw input.createError(
            input.getPosition() - distance,
            "the last row starts with '%s' and looks like a row of totals. %s"
                .formatted(label, REMEDY));
      }
    }
  }

  private boolean isRestOfWindowBlank() {
    byte[] bytes = input.getBytes();
    return IntStream.range(input.getPosition(), input.getLimit())
        .allMatch(i -> bytes[i] == layout.dialect().delimiter() || " \r\n".indexOf(bytes[i]) >= 0);
  }

  private String decodeCell(int field) {
    return fields.decodeCell(input.getBytes(), field);
  }
}
