package io.lineal.format.csv;

import io.lineal.core.column.BytesColumnBuilder;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.text.ValueParser;
import io.lineal.core.type.Field;
import io.lineal.core.type.Layout;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.text.TextInput;
import io.lineal.format.text.ValueFormats;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Converts one field of each row of a group to a column. */
final class CsvColumn {
  /**
   * Database exports write these. They are NULL only where they cannot be a value: not in strings.
   */
  private static final Set<String> NULL_MARKERS = Set.of("", "NULL", "null", "\\N");

  private final Field field;
  private final int fieldIndex;
  private final ReadOptions options;
  private final ValueParser parser;
  private final boolean isText;
  private final byte @Nullable [] nullValue;

  CsvColumn(Field field, int fieldIndex, ReadOptions options) {
    this.field = field;
    this.fieldIndex = fieldIndex;
    this.options = options;
    ValueParser typeParser = ValueFormats.createColumnParser(field.name(), field.type(), options);
    parser =
        options.hasUnknownType(field.name())
            ? (bytes, start, end, builder) ->
                !TypeDetector.mayBeTyped(
                        new String(bytes, start, end - start, StandardCharsets.UTF_8).strip())
                    && typeParser.appendValue(bytes, start, end, builder)
            : typeParser;
    isText = field.type().getLayout() == Layout.BYTES;
    String nullText = options.values().get("null_value");
    nullValue =
        nullText == null || (nullText.isEmpty() && options.followsSpark())
            ? null
            : nullText.getBytes(StandardCharsets.UTF_8);
  }

  static boolean isNullMarker(String text) {
    return NULL_MARKERS.contains(text.strip());
  }

  FlatColumn convertRows(TextInput input, CsvRecords records, int rowCount) {
    CsvTokenizer fields = records.getFields();
    int stride = records.getColumnCount();
    int endIndex = rowCount * stride;
    byte[] bytes = input.getBytes();
    ColumnBuilder builder = ColumnBuilder.create(field.type());
    builder.reserveRows(rowCount);
    if (builder instanceof BytesColumnBuilder text) {
      text.reserveBytes(sumLengths(fields, endIndex, stride));
    }
    boolean hasInvalidText = records.hasInvalidText();
    for (int index = fieldIndex, row = 0; index < endIndex; index += stride, row++) {
      int start = fields.getStart(index);
      int end = fields.getEnd(index);
      byte kind = fields.getKind(index);
      if (isNull(bytes, start, end, kind)) {
        builder.appendNull();
      } else if (isText && hasInvalidText) {
        // Decoding replaces the bytes that are not UTF-8.
        ((BytesColumnBuilder) builder)
            .appendString(new String(fields.decodeField(bytes, index), StandardCharsets.UTF_8));
      } else if (kind == CsvTokenizer.ESCAPED && isText) {
        byte[] value = fields.decodeField(bytes, index);
        ((BytesColumnBuilder) builder).appendBytes(value, 0, value.length);
      } else if (!parser.appendValue(bytes, start, end, builder)) {
        handleMismatch(input, row, start, end);
        builder.appendNull();
      }
    }
    return builder.build();
  }

  private int sumLengths(CsvTokenizer fields, int endIndex, int stride) {
    int byteCount = 0;
    for (int index = fieldIndex; index < endIndex; index += stride) {
      byteCount += fields.getEnd(index) - fields.getStart(index);
    }
    return byteCount;
  }

  /**
   * As in Spark, {@code ""} is NULL unless the option null_value is set: some programs quote every
   * field.
   */
  private boolean isNull(byte[] bytes, int start, int end, byte kind) {
    if (start == end) {
      return kind == CsvTokenizer.UNQUOTED || !isText || nullValue == null;
    }
    return nullValue != null && Arrays.equals(bytes, start, end, nullValue, 0, nullValue.length);
  }

  /** A value that contradicts an inferred type shows a fault of the sample, not of the row. */
  private void handleMismatch(TextInput input, int row, int start, int end) {
    // Such a marker makes the column a STRING in Spark.
    boolean acceptsMarkers = options.hasDeclaredSchema() || !options.infersSparkTypes();
    if ((acceptsMarkers
            && isNullMarker(
                new String(input.getBytes(), start, end - start, StandardCharsets.UTF_8)))
        || input.getMalformedRecords().containsKey(row)) {
      return;
    }
    if (input.toleratesMalformedRows() && options.hasDeclaredSchema()) {
      input.markMalformed(row);
    } else {
      throw input.createError(
          start,
          ValueFormats.describeMismatch(
              TextInput.quoteText(input.getBytes(), start, end),
              field.name(),
              field.type(),
              options));
    }
  }
}
