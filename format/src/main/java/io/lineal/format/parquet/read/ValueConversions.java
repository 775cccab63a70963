package io.lineal.format.parquet.read;

import io.lineal.core.codec.LittleEndian;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.BytesColumnBuilder;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Int128Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.format.schema.TypeWidening;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.UUID;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/** Conversions of freshly decoded columns, which have no nulls and may be modified in place. */
final class ValueConversions {
  private static final long MICROS_PER_DAY = 86_400_000_000L;
  private static final int JULIAN_DAY_OF_EPOCH = 2_440_588;

  private ValueConversions() {}

  /**
   * Returns the conversion from physical values to {@code target}, or null if the types conflict.
   */
  static @Nullable UnaryOperator<FlatColumn> findConversion(
      SchemaElement element, DataType target) {
    StoredType stored = StoredType.create(element);
    DataType source = stored.type();
    if (source.equals(target) || isStoredAs(target, source)) {
      return stored.conversion();
    }
    if (!TypeWidening.canWiden(source, target)) {
      return null;
    }
    UnaryOperator<FlatColumn> widening =
        switch (target.kind()) {
          case DECIMAL ->
              values ->
                  DecimalConversions.rescaleValues(values, target.scale() - source.scale(), target);
          case DOUBLE ->
              source.isIntegral()
                  ? mapLongs(value -> Double.doubleToRawLongBits((double) value))
                  : UnaryOperator.identity();
          case TIMESTAMP_NTZ -> multiplyLongs(MICROS_PER_DAY);
          default -> UnaryOperator.identity();
        };
    return values -> widening.apply(stored.conversion().apply(values));
  }

  /** Returns whether writers store {@code target} as {@code source}, without an annotation. */
  private static boolean isStoredAs(DataType target, DataType source) {
    return switch (target.kind()) {
      case STRING -> source.kind() == TypeKind.BINARY;
      case INTERVAL_DAY_TIME -> source.kind() == TypeKind.BIGINT;
      case INTERVAL_YEAR_MONTH -> source.kind() == TypeKind.INT;
      default -> false;
    };
  }

  static UnaryOperator<FlatColumn> mapLongs(LongUnaryOperator function) {
    return column -> {
      long[] values = ((LongColumn) column).values();
      for (int i = 0; i < column.rowCount(); i++) {
        values[i] = function.applyAsLong(values[i]);
      }
      return column;
    };
  }

  static UnaryOperator<FlatColumn> multiplyLongs(long factor) {
    return mapLongs(value -> Math.multiplyExact(value, factor));
  }

  static FlatColumn convertUnsignedLongs(FlatColumn column) {
    return new Int128Column(
        column.rowCount(), new long[column.rowCount()], ((LongColumn) column).values(), null);
  }

  static FlatColumn convertInt96(FlatColumn column) {
    BytesColumn source = (BytesColumn) column;
    long[] micros = new long[source.rowCount()];
    for (int i = 0; i < micros.length; i++) {
      int offset = source.offsets()[i];
      long epochDay =
          (long) LittleEndian.getInt(source.bytes(), offset + Long.BYTES) - JULIAN_DAY_OF_EPOCH;
      long nanosOfDay = LittleEndian.getLong(source.bytes(), offset);
      micros[i] =
          Math.addExact(
              Math.multiplyExact(epochDay, MICROS_PER_DAY), Math.floorDiv(nanosOfDay, 1000));
    }
    return new LongColumn(micros.length, micros, null);
  }

  static FlatColumn convertFloat16(FlatColumn column) {
    BytesColumn source = (BytesColumn) column;
    ByteBuffer bytes = ByteBuffer.wrap(source.bytes()).order(ByteOrder.LITTLE_ENDIAN);
    long[] values = new long[source.rowCount()];
    for (int i = 0; i < values.length; i++) {
      values[i] =
          Double.doubleToRawLongBits(Float.float16ToFloat(bytes.getShort(source.offsets()[i])));
    }
    return new LongColumn(values.length, values, null);
  }

  static FlatColumn formatUuids(FlatColumn column) {
    BytesColumn source = (BytesColumn) column;
    ByteBuffer bytes = ByteBuffer.wrap(source.bytes());
    BytesColumnBuilder result = new BytesColumnBuilder();
    for (int i = 0; i < source.rowCount(); i++) {
      int offset = source.offsets()[i];
      result.appendString(
          new UUID(bytes.getLong(offset), bytes.getLong(offset + Long.BYTES)).toString());
    }
    return result.build();
  }
}
