package io.lineal.core.text;

import io.lineal.core.Heap;
import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.Int128Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.StructColumn;
import io.lineal.core.time.Dates;
import io.lineal.core.time.ZoneConverter;
import io.lineal.core.type.DataType;
import io.lineal.core.type.IntervalField;
import io.lineal.core.type.PowersOfTen;
import io.lineal.core.type.TypeKind;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.HexFormat;
import java.util.List;

/** Formats values as {@code CAST(value AS STRING)} does. Not thread-safe. */
public final class ValueFormatter {
  private final DataType type;
  private final ZoneConverter zone;
  private final boolean formatsBinaryAsHex;

  private ValueFormatter(DataType type, ZoneId zone, boolean formatsBinaryAsHex) {
    this.type = type;
    this.zone = new ZoneConverter(zone);
    this.formatsBinaryAsHex = formatsBinaryAsHex;
  }

  public static ValueFormatter create(DataType type, ZoneId zone) {
    return new ValueFormatter(type, zone, false);
  }

  /** Unlike a cast, formats BINARY values at any depth as hexadecimal digits. */
  public static ValueFormatter createWithHexBinary(DataType type, ZoneId zone) {
    return new ValueFormatter(type, zone, true);
  }

  /** Returns "null" for a null row. */
  public String formatValue(Column column, int row) {
    TextBuffer output = new TextBuffer(32);
    appendValue(column, row, output);
    return output.toString();
  }

  public void appendValue(Column column, int row, TextBuffer output) {
    appendValue(type, column, row, output);
  }

  private void appendValue(DataType valueType, Column column, int row, TextBuffer output) {
    if (column.isNull(row)) {
      output.appendString("null");
      return;
    }
    switch (column) {
      case LongColumn longs -> appendLong(valueType, longs.values()[row], output);
      case DictionaryColumn encoded ->
          appendValue(valueType, encoded.dictionary(), encoded.ids()[row], output);
      case ConstantColumn constant -> appendValue(valueType, constant.value(), 0, output);
      case BytesColumn bytes when formatsBinaryAsHex && valueType.kind() == TypeKind.BINARY ->
          output.appendString(
              HexFormat.of()
                  .formatHex(bytes.bytes(), bytes.offsets()[row], bytes.offsets()[row + 1]));
      case BytesColumn bytes ->
          output.appendBytes(bytes.bytes(), bytes.offsets()[row], bytes.offsets()[row + 1]);
      case Int128Column wide ->
          output.appendString(
              new BigDecimal(
                      JavaValues.toBigInteger(wide.high()[row], wide.low()[row]), valueType.scale())
                  .toPlainString());
      case ArrayColumn map when valueType.kind() == TypeKind.MAP ->
          appendMap(valueType, map, row, output);
      case ArrayColumn array -> {
        output.appendByte('[');
        for (int i = array.offsets()[row]; i < array.offsets()[row + 1]; i++) {
          output.appendString(i > array.offsets()[row] ? ", " : "");
          appendValue(valueType.getElementType(), array.elements(), i, output);
        }
        output.appendByte(']');
      }
      case StructColumn struct -> {
        output.appendByte('{');
        for (int i = 0; i < struct.fields().size(); i++) {
          output.appendString(i > 0 ? ", " : "");
          appendValue(valueType.children().get(i).type(), struct.fields().get(i), row, output);
        }
        output.appendByte('}');
      }
    }
  }

  private void appendMap(DataType mapType, ArrayColumn map, int row, TextBuffer output) {
    int start = map.offsets()[row];
    int[] entryRows = Heap.allocateSequence(start, map.offsets()[row + 1] - start);
    StructColumn entries =
        (StructColumn) map.elements().gatherRows(entryRows, 0, entryRows.length).flatten();
    output.appendByte('{');
    for (int i = 0; i < entryRows.length; i++) {
      output.appendString(i > 0 ? ", " : "");
      appendValue(mapType.getKeyType(), entries.fields().get(0), i, output);
      output.appendString(" -> ");
      appendValue(mapType.getValueType(), entries.fields().get(1), i, output);
    }
    output.appendByte('}');
  }

  private void appendLong(DataType valueType, long value, TextBuffer output) {
    switch (valueType.kind()) {
      case BOOLEAN -> output.appendString(Boolean.toString(value != 0));
      case FLOAT -> output.appendString(Float.toString((float) Double.longBitsToDouble(value)));
      case DOUBLE -> output.appendString(Double.toString(Double.longBitsToDouble(value)));
      case DECIMAL -> appendDecimal(value, valueType.scale(), output);
      case DATE -> appendDate(value, output);
      case TIMESTAMP -> appendTimestamp(value, zone.getOffsetMicros(value), output);
      case TIMESTAMP_NTZ -> appendTimestamp(value, 0, output);
      case INTERVAL_DAY_TIME, INTERVAL_YEAR_MONTH -> appendInterval(valueType, value, output);
      default -> output.appendLong(value);
    }
  }

  private static void appendDecimal(long unscaled, int scale, TextBuffer output) {
    if (unscaled < 0) {
      output.appendByte('-');
    }
    output.appendDigits(unscaled / PowersOfTen.getPower(scale), 1);
    if (scale > 0) {
      output.appendByte('.');
      output.appendDigits(unscaled % PowersOfTen.getPower(scale), scale);
    }
  }

  private static void appendDate(long epochDay, TextBuffer output) {
    long date = Dates.splitDate(epochDay);
    int year = Dates.getYear(date);
    if (year < 0 || year > 9999) {
      output.appendByte(year < 0 ? '-' : '+');
    }
    output.appendDigits(year, 4);
    output.appendByte('-');
    output.appendDigits(Dates.getMonth(date), 2);
    output.appendByte('-');
    output.appendDigits(Dates.getDay(date), 2);
  }

  /** Adds the offset to the time of day, because the local time of an extreme value overflows. */
  private static void appendTimestamp(long micros, long offsetMicros, TextBuffer output) {
    long time = Math.floorMod(micros, Dates.MICROS_PER_DAY) + offsetMicros;
    appendDate(Dates.toEpochDay(micros) + Dates.toEpochDay(time), output);
    appendTime(Math.floorMod(time, Dates.MICROS_PER_DAY), output);
  }

  private static void appendTime(long microsOfDay, TextBuffer output) {
    output.appendByte(' ');
    output.appendDigits(microsOfDay / Dates.MICROS_PER_HOUR, 2);
    output.appendByte(':');
    output.appendDigits(microsOfDay / Dates.MICROS_PER_MINUTE % 60, 2);
    output.appendByte(':');
    output.appendDigits(microsOfDay / Dates.MICROS_PER_SECOND % 60, 2);
    appendFraction(microsOfDay % Dates.MICROS_PER_SECOND, output);
  }

  private static void appendInterval(DataType type, long value, TextBuffer output) {
    output.appendString(value < 0 ? "INTERVAL '-" : "INTERVAL '");
    List<IntervalField> fields = IntervalField.listFields(type);
    long remainder = value;
    for (IntervalField field : fields) {
      if (field != fields.getFirst()) {
        output.appendByte(
            field == IntervalField.MONTH ? '-' : field == IntervalField.HOUR ? ' ' : ':');
      }
      output.appendDigits(
          remainder / field.getUnit(), field.compareTo(IntervalField.HOUR) < 0 ? 1 : 2);
      remainder %= field.getUnit();
    }
    appendFraction(fields.getLast() == IntervalField.SECOND ? Math.abs(remainder) : 0, output);
    output.appendString("' " + IntervalField.formatRange(type));
  }

  private static void appendFraction(long fraction, TextBuffer output) {
    if (fraction != 0) {
      int digitCount = 6;
      for (; fraction % 10 == 0; fraction /= 10) {
        digitCount--;
      }
      output.appendByte('.');
      output.appendDigits(fraction, digitCount);
    }
  }
}
