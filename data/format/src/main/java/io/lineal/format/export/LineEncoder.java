package io.lineal.format.export;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.file.ExportFormat;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Encodes rows of strings as lines: CSV as Spark writes it, or the only column as it is. */
final class LineEncoder {
  private final ExportFormat.@Nullable Csv csv;
  private final byte[] delimiter;
  private final byte[] nullValue;
  private final byte[] emptyValue;
  private final byte[] emptyLine;

  LineEncoder(ExportFormat.@Nullable Csv csv) {
    this.csv = csv;
    delimiter = encodeText(csv == null ? "" : csv.delimiter());

    emptyLine = encodeText(csv == null ? "" : Character.toString(csv.quote()).repeat(2));
    nullValue = csv == null ? emptyLine : encodeMarker(csv, csv.nullValue());
    emptyValue = csv == null ? emptyLine : encodeMarker(csv, csv.emptyValue());
  }

  /**
   * The text for NULL or for an empty string is trimmed and quoted like any value, unless it is
   * already in quotes.
   */
  private byte[] encodeMarker(ExportFormat.Csv options, String marker) {
    byte[] bytes = encodeText(marker);
    if (bytes.length > 1
        && bytes[0] == options.quote()
        && bytes[bytes.length - 1] == options.quote()) {
      return bytes;
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    if (!writeValue(options, bytes, 0, bytes.length, false, output) && options.quotesAll()) {
      output.writeBytes(emptyLine);
    }
    return output.toByteArray();
  }

  void writeHeader(List<Field> schema, ByteArrayOutputStream output) {
    if (csv != null && csv.hasHeader()) {
      writeRows(
          new Page(
              1,
              schema.stream()
                  .map(field -> JavaValues.createColumn(DataType.STRING, List.of(field.name())))
                  .toArray(Column[]::new)),
          output);
    }
  }

  void writeRows(Page page, ByteArrayOutputStream output) {
    BytesColumn[] columns =
        Stream.of(page.columns())
            .map(column -> (BytesColumn) column.flatten())
            .toArray(BytesColumn[]::new);
    for (int row = 0; row < page.rowCount(); row++) {
      int lineStart = output.size();
      for (int index = 0; index < columns.length; index++) {
        if (index > 0) {
          output.writeBytes(delimiter);
        }
        BytesColumn column = columns[index];
        if (csv == null) {
          output.write(column.bytes(), column.offsets()[row], column.getLength(row));
        } else if (column.isNull(row)) {
          output.writeBytes(nullValue);
        } else if (!writeValue(
            csv,
            column.bytes(),
            column.offsets()[row],
            column.offsets()[row + 1],
            index == 0,
            output)) {
          output.writeBytes(emptyValue);
        }
      }
      // Readers skip a blank line.
      if (output.size() == lineStart) {
        output.writeBytes(emptyLine);
      }
      output.write('\n');
    }
  }

  /** Returns false, having written nothing, if the trimmed value is empty. */
  private boolean writeValue(
      ExportFormat.Csv options,
      byte[] bytes,
      int valueStart,
      int valueEnd,
      boolean isFirst,
      ByteArrayOutputStream output) {
    int start = valueStart;
    int end = valueEnd;
    while (options.trimsStart() && start < end && isWhitespace(bytes[start])) {
      start++;
    }
    while (options.trimsEnd() && start < end && isWhitespace(bytes[end - 1])) {
      end--;
    }
    if (start == end) {
      return false;
    } else if (options.quotesAll()
        || (isFirst && bytes[start] == '#')
        || needsQuotes(options, bytes, start, end)) {
      writeQuoted(options, bytes, start, end, output);
    } else {
      output.write(bytes, start, end - start);
    }
    return true;
  }

  private boolean needsQuotes(ExportFormat.Csv options, byte[] bytes, int start, int end) {
    for (int i = start; i < end; i++) {
      byte value = bytes[i];
      if (value == delimiter[0] || value == options.quote() || value == '\n' || value == '\r') {
        return true;
      }
    }
    return false;
  }

  private static void writeQuoted(
      ExportFormat.Csv options, byte[] bytes, int start, int end, ByteArrayOutputStream output) {
    output.write(options.quote());
    int runStart = start;
    for (int i = start; i < end; i++) {
      if (bytes[i] == options.quote() || bytes[i] == options.escape()) {
        output.write(bytes, runStart, i - runStart);
        output.write(options.escape());
        runStart = i;
      }
    }
    output.write(bytes, runStart, end - runStart);
    output.write(options.quote());
  }

  private static boolean isWhitespace(byte value) {
    return value >= 0 && value <= ' ';
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
