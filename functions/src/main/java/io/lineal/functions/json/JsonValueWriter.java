package io.lineal.functions.json;

import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Int128Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.StructColumn;
import io.lineal.core.text.TextBuffer;
import io.lineal.core.text.ValueFormatter;
import io.lineal.core.time.Dates;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.kernel.Slice;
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
            ? DateTimeFormatter.ofPattern("\"uuuu-MM-dd'T'HH:mm:ss.SSSXXX\"", Locale.US)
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
        JsonStrings.writeQuoted(
            type.kind() == TypeKind.STRING
                ? text
                : Slice.wrapBytes(Base64.getEncoder().encode(text.copyBytes())),
            output);
      }
      case LongColumn longs -> writeLong(longs, index, output);
      case Int128Column wide -> formatter.appendValue(wide, index, output);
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
      String key = writers.getFirst().formatter.formatValue(fields.getFirst(), entry);
      JsonStrings.writeQuoted(Slice.wrapBytes(key.getBytes(StandardCharsets.UTF_8)), output);
      output.appendByte(':');
      writers.getLast().writeValue(fields.getLast(), entry, output);
    }
    output.appendByte('}');
  }

  private void writeStruct(StructColumn struct, int row, TextBuffer output) {
    output.appendByte('{');
    int start = output.getLength();
    for (int i = 0; i < children.size(); i++) {
      if (!struct.fields().get(i).isNull(row)) {
        if (output.getLength() > start) {
          output.appendByte(',');
        }
        JsonStrings.writeQuoted(fieldNames.get(i), output);
        output.appendByte(':');
        children.get(i).writeValue(struct.fields().get(i), row, output);
      }
    }
    output.appendByte('}');
  }
}
