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
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/** Conversions of freshly decoded columns, which have no nulls and may be modified in place. */
final class ValueConversions {
  private static final long MICROS_PER_DAY = 86_400_000_000L;
  private static final int JULIAN_DAY_OF_EPOCH = 2_440_588;
  private static final BigInteger LOW_64_BITS =
      BigInteger.TWO.pow(Long.SIZE).subtract(BigInteger.ONE);

  private ValueConversions() {}

  /**
   * Returns the conversion from physical values to {@code target}, or null if the types conflict.
   */
  static @Nullable UnaryOperator<FlatColumn> findConversion(
      SchemaElement element, DataType target, CalendarRebase rebase) {
    StoredType stored = StoredType.create(element);
    DataType source = stored.type();
    boolean hasDecimalBytes = source.kind() == TypeKind.DECIMAL && StoredType.isByteArray(element);
    if (hasDecimalBytes && isExactNumeric(target) && !TypeWidening.canWiden(source, target)) {
      // The stored value may have more digits than the source type.
      int scale = StoredType.getDecimalScale(element);
      return values -> ExactConversions.convertNumbers(values, scale, target);
    }
    UnaryOperator<FlatColumn> calendar = rebase.getConversion(element, source);
    UnaryOperator<FlatColumn> cast = findCast(source, target);
    return cast == null
        ? null
        : values -> cast.apply(calendar.apply(stored.conversion().apply(values)));
  }

  private static @Nullable UnaryOperator<FlatColumn> findCast(DataType source, DataType target) {
    // Like Spark, this takes a timestamp without a zone to be in UTC.
    if (source.equals(target)
        || isStoredAs(target, source)
        || (isTimestamp(source) && isTimestamp(target))) {
      return UnaryOperator.identity();
    }
    if (source.isIntegral() && target.kind() == TypeKind.DOUBLE) {
      return mapLongs(ExactConversions::convertToDoubleBits);
    }
    if (!TypeWidening.canWiden(source, target)) {
      return isExactNumeric(source) && isExactNumeric(target)
          ? values -> ExactConversions.convertNumbers(values, source.scale(), target)
          : null;
    }
    return switch (target.kind()) {
      case DECIMAL ->
          values ->
              DecimalConversions.rescaleValues(values, target.scale() - source.scale(), target);
      case TIMESTAMP_NTZ -> multiplyLongs(MICROS_PER_DAY);
      default -> UnaryOperator.identity();
    };
  }

  private static boolean isExactNumeric(DataType type) {
    return type.isNumeric() && !type.isFloatingPoint();
  }

  private static boolean isTimestamp(DataType type) {
    return type.kind() == TypeKind.TIMESTAMP || type.kind() == TypeKind.TIMESTAMP_NTZ;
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

  static UnaryOperator<FlatColumn> convertToMicros(TimeUnit unit) {
    return unit == TimeUnit.NANOSECONDS
        ? mapLongs(nanos -> Math.floorDiv(nanos, 1000))
        : multiplyLongs(unit.toMicros(1));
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
      long julianDay = LittleEndian.getInt(source.bytes(), offset + Long.BYTES);
      long microsOfDay = Math.floorDiv(LittleEndian.getLong(source.bytes(), offset), 1000);
      // Spark adds the epoch in 64 bits, which overflows after the year 287564. The subtraction
      // reverses that overflow.
      micros[i] =
          julianDay < 0
              ? Math.addExact(Math.multiplyExact(julianDay, MICROS_PER_DAY), microsOfDay)
                  - JULIAN_DAY_OF_EPOCH * MICROS_PER_DAY
              : Math.addExact(
                  Math.multiplyExact(julianDay - JULIAN_DAY_OF_EPOCH, MICROS_PER_DAY), microsOfDay);
    }
    return new LongColumn(micros.length, micros, null);
  }

  /** Converts little-endian 96-bit counts of a unit that is 10^-{@code scale} microseconds. */
  static FlatColumn convertWideTimestamps(FlatColumn column, int scale) {
    BytesColumn source = (BytesColumn) column;
    long[] micros = new long[source.rowCount()];
    for (int i = 0; i < micros.length; i++) {
      micros[i] =
          new BigDecimal(decodeWideTimestamp(source, i), scale)
              .setScale(0, RoundingMode.FLOOR)
              .longValueExact();
    }
    return new LongColumn(micros.length, micros, null);
  }

  /** Returns whether physical values in nanoseconds are all whole microseconds. */
  static boolean areWholeMicros(FlatColumn nanos) {
    for (int i = 0; i < nanos.rowCount(); i++) {
      long remainder =
          nanos instanceof LongColumn longs
              ? longs.values()[i] % 1000
              : decodeWideTimestamp((BytesColumn) nanos, i)
                  .mod(BigInteger.valueOf(1000))
                  .longValue();
      if (remainder != 0) {
        return false;
      }
    }
    return true;
  }

  private static BigInteger decodeWideTimestamp(BytesColumn source, int row) {
    int offset = source.offsets()[row];
    return BigInteger.valueOf(LittleEndian.getInt(source.bytes(), offset + Long.BYTES))
        .shiftLeft(Long.SIZE)
        .or(BigInteger.valueOf(LittleEndian.getLong(source.bytes(), offset)).and(LOW_64_BITS));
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
