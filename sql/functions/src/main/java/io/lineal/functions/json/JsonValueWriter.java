package io.lineal.functions.json;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.StructColumn;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.text.TextBuffer;
import io.lineal.core.text.ValueFormatter;
import io.lineal.core.time.Dates;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.kernel.Slice;
import io.lineal.functions.type.TypeCoercion;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Base64;
import java.util.List;
import java.util.Locale;

/** Writes values of one type for {@code to_json}. Null fields of a struct are left out. */
final class JsonValueWriter {
  private final DataType type;
  private final ValueFormatter formatter;
  private final DateTimeFormatter timestampFormat;
  private final List<JsonValueWriter> children;
  private final List<Slice> fieldNames;
  private final Slice text = new Slice();

  JsonValueWriter(DataType type, ZoneId zone) {
    this.type = type;
    formatter = ValueFormatter.create(type, zone);
    timestampFormat =
        type.kind() == TypeKind.TIMESTAMP
            ? DateTimeFormatter.ofPattern("\"uuuu-MM-dd'T'HH:mm:ss.SSSXXXXX\"", Locale.US)
                .withZone(zone)
            : DateTimeFormatter.ofPattern("\"uuuu-MM-dd'T'HH:mm:ss.SSS\"", Locale.US)
                .withZone(ZoneOffset.UTC);
    children =
        type.children().stream().map(field -> new JsonValueWriter(field.type(), zone)).toList();
    fieldNames =
        type.children().stream()
            .map(field -> Slice.wrapBytes(field.name().getBytes(StandardCharsets.UTF_8)))
            .toList();
  }

  /** Refuses the keys that Spark writes as a Java object's text, such as {@code [B@1b6d3586}. */
  static void checkMapKeys(DataType type) {
    if (type.kind() == TypeKind.MAP
        && (type.getKeyType().kind() == TypeKind.BINARY
            || TypeCoercion.isNested(type.getKeyType()))) {
      throw new LinealException(
          ErrorCode.SQL_INVALID,
          "to_json cannot write the keys of " + type + ". Cast them to STRING");
    }
    type.children().forEach(child -> checkMapKeys(child.type()));
  }

  void writeValue(Column column, int row, TextBuffer output) {
    FlatColumn base = Column.getBase(column);
    int index = Column.getBaseRow(column, row);
    if (base.isNull(index)) {
      output.appendString("null");
      return;
    }
    switch (base) {
      case StructColumn struct -> writeStruct(struct, index, output);
      case ArrayColumn map when type.kind() == TypeKind.MAP -> writeMap(map, index, output);
      case ArrayColumn array -> writeArray(array, index, output);
      case BytesColumn bytes -> {
        text.setValue(bytes, index);
        writeQuoted(
            type.kind() == TypeKind.STRING
                ? text
                : Slice.wrapBytes(Base64.getEncoder().encode(text.copyBytes())),
            output);
      }
      case LongColumn longs when type.kind() != TypeKind.DECIMAL -> writeLong(longs, index, output);
      default -> output.appendString(String.valueOf(JavaValues.getValue(type, base, index)));
    }
  }

  private void writeLong(LongColumn column, int row, TextBuffer output) {
    long value = column.values()[row];
    if (type.kind() == TypeKind.TIMESTAMP || type.kind() == TypeKind.TIMESTAMP_NTZ) {
      output.appendString(timestampFormat.format(Dates.toInstant(value)));
    } else if (type.isFloatingPoint()
        ? Double.isFinite(Double.longBitsToDouble(value))
        : type.isNumeric() || type.kind() == TypeKind.BOOLEAN) {
      formatter.appendValue(column, row, output);
    } else {
      output.appendString('"' + formatter.formatValue(column, row) + '"');
    }
  }

  private void writeArray(ArrayColumn array, int row, TextBuffer output) {
    output.appendByte('[');
    for (int i = array.offsets()[row]; i < array.offsets()[row + 1]; i++) {
      if (i > array.offsets()[row]) {
        output.appendByte(',');
      }
      children.getFirst().writeValue(array.elements(), i, output);
    }
    output.appendByte(']');
  }

  private void writeMap(ArrayColumn map, int row, TextBuffer output) {
    List<JsonValueWriter> writers = children.getFirst().children;
    List<Column> fields = ((StructColumn) Column.getBase(map.elements())).fields();
    output.appendByte('{');
    for (int i = map.offsets()[row]; i < map.offsets()[row + 1]; i++) {
      if (i > map.offsets()[row]) {
        output.appendByte(',');
      }
      int entry = Column.getBaseRow(map.elements(), i);
      String key = writers.getFirst().formatKey(fields.getFirst(), entry);
      writeQuoted(Slice.wrapBytes(key.getBytes(StandardCharsets.UTF_8)), output);
      output.appendByte(':');
      writers.getLast().writeValue(fields.getLast(), entry, output);
    }
    output.appendByte('}');
  }

  /**
   * As in Spark, a date, timestamp or interval key is its count of days, microseconds or months.
   */
  private String formatKey(Column keys, int row) {
    if (type.kind() == TypeKind.DECIMAL) {
      return String.valueOf(JavaValues.getValue(type, keys, row));
    }
    return TypeCoercion.isDateTime(type) || TypeCoercion.isInterval(type)
        ? String.valueOf(JavaValues.getValue(DataType.BIGINT, keys, row))
        : formatter.formatValue(keys, row);
  }

  private static void writeQuoted(Slice value, TextBuffer output) {
    output.appendByte('"');
    output.appendBytes(JsonStringEncoder.getInstance().quoteAsUTF8(value.toString()));
    output.appendByte('"');
  }

  private void writeStruct(StructColumn struct, int row, TextBuffer output) {
    output.appendByte('{');
    int start = output.getLength();
    for (int i = 0; i < children.size(); i++) {
      if (!struct.fields().get(i).isNull(row)) {
        if (output.getLength() > start) {
          output.appendByte(',');
        }
        writeQuoted(fieldNames.get(i), output);
        output.appendByte(':');
        children.get(i).writeValue(struct.fields().get(i), row, output);
      }
    }
    output.appendByte('}');
  }
}
