package io.lineal.format.parquet.read;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.type.DataType;
import io.lineal.format.parquet.encoding.MalformedDataException;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * The SQL type of a primitive Parquet column, and the conversion to it from the decoded physical
 * values, which are a {@link LongColumn} or a {@link BytesColumn} without nulls.
 */
record StoredType(DataType type, UnaryOperator<FlatColumn> conversion) {
  private static final int UUID_BYTES = 16;
  private static final int MAX_STORED_PRECISION = 1000;
  private static final int WIDE_TIMESTAMP_BYTES = 12;

  private StoredType(DataType type) {
    this(type, UnaryOperator.identity());
  }

  static StoredType create(SchemaElement element) {
    StoredType annotated = convertAnnotation(element);
    return annotated != null ? annotated : convertPhysicalType(element);
  }

  /** Returns whether the column is annotated, but read as its physical type. */
  static boolean hasUnappliedAnnotation(SchemaElement element) {
    return (element.isSetLogicalType() || element.isSetConverted_type())
        && convertAnnotation(element) == null;
  }

  /**
   * Returns whether the column has a logical type or time unit of a later version of the format.
   */
  static boolean hasUnknownAnnotation(SchemaElement element) {
    LogicalType type = element.getLogicalType();
    return type != null
        && (!type.isSet() || type.isSetTIME() || type.isSetTIMESTAMP())
        && convertAnnotation(element) == null;
  }

  private static @Nullable StoredType convertAnnotation(SchemaElement element) {
    if (element.isSetLogicalType() && element.getLogicalType().isSet()) {
      return convertLogicalType(element, element.getLogicalType());
    }
    return element.isSetConverted_type() ? convertLegacyType(element) : null;
  }

  /** Returns whether the column's unit is finer than the microseconds of its SQL type. */
  static boolean hasNanosecondUnit(SchemaElement element) {
    LogicalType type = element.getLogicalType();
    return type != null
        && element.getType() != Type.INT96
        && !hasUnappliedAnnotation(element)
        && ((type.isSetTIMESTAMP() && type.getTIMESTAMP().getUnit().isSetNANOS())
            || (type.isSetTIME() && type.getTIME().getUnit().isSetNANOS()));
  }

  /** Returns the scale of a decimal column, which may exceed that of its SQL type. */
  static int getDecimalScale(SchemaElement element) {
    return element.isSetLogicalType() && element.getLogicalType().isSetDECIMAL()
        ? element.getLogicalType().getDECIMAL().getScale()
        : element.getScale();
  }

  /** Returns the width of a physical type that is decoded to bytes, or -1 if it varies. */
  static int getFixedWidth(SchemaElement element) {
    return switch (element.getType()) {
      case INT96 -> 12;
      case FIXED_LEN_BYTE_ARRAY -> element.getType_length();
      default -> -1;
    };
  }

  private static StoredType convertPhysicalType(SchemaElement element) {
    return switch (element.getType()) {
      case BOOLEAN -> new StoredType(DataType.BOOLEAN);
      case INT32 -> new StoredType(DataType.INT);
      case INT64 -> new StoredType(DataType.BIGINT);
      case FLOAT ->
          new StoredType(
              DataType.FLOAT,
              ValueConversions.mapLongs(
                  bits -> Double.doubleToRawLongBits(Float.intBitsToFloat((int) bits))));
      case DOUBLE -> new StoredType(DataType.DOUBLE);
      case INT96 -> new StoredType(DataType.TIMESTAMP, ValueConversions::convertInt96);
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> new StoredType(DataType.BINARY);
    };
  }

  private static @Nullable StoredType convertLogicalType(SchemaElement element, LogicalType type) {
    return switch (type.getSetField()) {
      case STRING, ENUM, JSON -> createString(element);
      case DECIMAL ->
          createDecimal(element, type.getDECIMAL().getPrecision(), type.getDECIMAL().getScale());
      case DATE -> createTemporal(element, DataType.DATE, UnaryOperator.identity());
      case TIME -> createTime(element, DataType.INTERVAL_DAY_TIME, type.getTIME().getUnit());
      case TIMESTAMP ->
          createTime(
              element,
              type.getTIMESTAMP().isIsAdjustedToUTC() ? DataType.TIMESTAMP : DataType.TIMESTAMP_NTZ,
              type.getTIMESTAMP().getUnit());
      case INTEGER ->
          createInteger(element, type.getINTEGER().getBitWidth(), type.getINTEGER().isIsSigned());
      case UUID ->
          getFixedWidth(element) == UUID_BYTES
              ? new StoredType(DataType.STRING, ValueConversions::formatUuids)
              : null;
      case FLOAT16 ->
          getFixedWidth(element) == Short.BYTES
              ? new StoredType(DataType.FLOAT, ValueConversions::convertFloat16)
              : null;
      case UNKNOWN -> new StoredType(DataType.NULL);
      default -> null;
    };
  }

  private static @Nullable StoredType convertLegacyType(SchemaElement element) {
    return switch (element.getConverted_type()) {
      case UTF8, ENUM, JSON -> createString(element);
      case DECIMAL -> createDecimal(element, element.getPrecision(), element.getScale());
      case DATE -> createTemporal(element, DataType.DATE, UnaryOperator.identity());
      case TIME_MILLIS ->
          createTemporal(element, DataType.INTERVAL_DAY_TIME, ValueConversions.multiplyLongs(1000));
      case TIME_MICROS ->
          createTemporal(element, DataType.INTERVAL_DAY_TIME, UnaryOperator.identity());
      case TIMESTAMP_MILLIS ->
          createTemporal(element, DataType.TIMESTAMP, ValueConversions.multiplyLongs(1000));
      case TIMESTAMP_MICROS ->
          createTemporal(element, DataType.TIMESTAMP, UnaryOperator.identity());
      case INT_8 -> createInteger(element, 8, true);
      case INT_16 -> createInteger(element, 16, true);
      case INT_32 -> createInteger(element, 32, true);
      case INT_64 -> createInteger(element, 64, true);
      case UINT_8 -> createInteger(element, 8, false);
      case UINT_16 -> createInteger(element, 16, false);
      case UINT_32 -> createInteger(element, 32, false);
      case UINT_64 -> createInteger(element, 64, false);
      default -> null;
    };
  }

  private static @Nullable StoredType createTime(
      SchemaElement element, DataType type, TimeUnit unit) {
    if (!unit.isSet()) {
      return null;
    }
    if (getFixedWidth(element) == WIDE_TIMESTAMP_BYTES) {
      int scale = unit.isSetMILLIS() ? -3 : unit.isSetNANOS() ? 3 : 0;
      return element.getType() == Type.INT96
          ? new StoredType(type, ValueConversions::convertInt96)
          : new StoredType(type, values -> ValueConversions.convertWideTimestamps(values, scale));
    }
    return createTemporal(
        element,
        type,
        switch (unit.getSetField()) {
          case MILLIS -> ValueConversions.multiplyLongs(1000);
          case MICROS -> UnaryOperator.identity();
          case NANOS -> ValueConversions.mapLongs(nanos -> Math.floorDiv(nanos, 1000));
        });
  }

  private static @Nullable StoredType createString(SchemaElement element) {
    return isByteArray(element) ? new StoredType(DataType.STRING) : null;
  }

  private static @Nullable StoredType createTemporal(
      SchemaElement element, DataType type, UnaryOperator<FlatColumn> conversion) {
    return isInteger(element) ? new StoredType(type, conversion) : null;
  }

  private static @Nullable StoredType createInteger(
      SchemaElement element, int bitWidth, boolean isSigned) {
    if (!isInteger(element)) {
      return null;
    }
    return switch (bitWidth) {
      case 8 -> new StoredType(isSigned ? DataType.TINYINT : DataType.SMALLINT);
      case 16 -> new StoredType(isSigned ? DataType.SMALLINT : DataType.INT);
      case 32 ->
          isSigned
              ? convertPhysicalType(element)
              : new StoredType(
                  DataType.BIGINT, ValueConversions.mapLongs(value -> value & 0xFFFFFFFFL));
      default ->
          isSigned
              ? convertPhysicalType(element)
              : new StoredType(
                  DataType.createDecimal(20, 0), ValueConversions::convertUnsignedLongs);
    };
  }

  /**
   * A precision or scale above 38 is reduced to 38; reading a value that needs more digits then
   * fails.
   */
  private static @Nullable StoredType createDecimal(
      SchemaElement element, int precision, int scale) {
    if (precision < 1 || scale < 0 || scale > precision || precision > MAX_STORED_PRECISION) {
      throw new MalformedDataException(
          "column '%s' has the unsupported type DECIMAL(%d,%d)"
              .formatted(element.getName(), precision, scale));
    }
    DataType type =
        DataType.createDecimal(
            Math.min(precision, DataType.MAX_DECIMAL_PRECISION),
            Math.min(scale, DataType.MAX_DECIMAL_PRECISION));
    if (isByteArray(element)) {
      return new StoredType(
          type,
          precision > type.precision()
              ? values -> ExactConversions.convertNumbers(values, scale, type)
              : values -> DecimalConversions.decodeBytes((BytesColumn) values, type));
    }
    return isInteger(element)
        ? new StoredType(type, values -> DecimalConversions.rescaleValues(values, 0, type))
        : null;
  }

  private static boolean isInteger(SchemaElement element) {
    return element.getType() == Type.INT32 || element.getType() == Type.INT64;
  }

  static boolean isByteArray(SchemaElement element) {
    return element.getType() == Type.BYTE_ARRAY || element.getType() == Type.FIXED_LEN_BYTE_ARRAY;
  }
}
