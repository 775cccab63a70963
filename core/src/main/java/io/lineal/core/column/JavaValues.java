package io.lineal.core.column;

import io.lineal.core.Heap;
import io.lineal.core.expression.Expression;
import io.lineal.core.time.Dates;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Converts between columns, literals and boxed Java values, for code outside the data path. The
 * Java types are Boolean, Long (integers and intervals), Double, BigDecimal, LocalDate, Instant,
 * LocalDateTime, String, byte[] and List (arrays and structs).
 */
public final class JavaValues {
  private static final BigInteger LOW_MASK = BigInteger.ONE.shiftLeft(64).subtract(BigInteger.ONE);

  private JavaValues() {}

  public static @Nullable Object getValue(DataType type, Column column, int row) {
    if (column.isNull(row)) {
      return null;
    }
    return switch (column) {
      case DictionaryColumn encoded -> getValue(type, encoded.dictionary(), encoded.ids()[row]);
      case ConstantColumn constant -> getValue(type, constant.value(), 0);
      case LongColumn longs -> decodeLong(type, longs.values()[row]);
      case Int128Column wide ->
          new BigDecimal(toBigInteger(wide.high()[row], wide.low()[row]), type.scale());
      case BytesColumn bytes ->
          type.kind() == TypeKind.STRING
              ? bytes.getString(row)
              : Heap.convertValue(
                  bytes.getLength(row),
                  () ->
                      Arrays.copyOfRange(
                          bytes.bytes(), bytes.offsets()[row], bytes.offsets()[row + 1]));
      case ArrayColumn array ->
          Heap.convertValue(
              Long.BYTES
                  * weighType(type.getElementType())
                  * (array.offsets()[row + 1] - array.offsets()[row]),
              () ->
                  IntStream.range(array.offsets()[row], array.offsets()[row + 1])
                      .mapToObj(i -> getValue(type.getElementType(), array.elements(), i))
                      .toList());
      case StructColumn struct ->
          IntStream.range(0, struct.fields().size())
              .mapToObj(i -> getValue(type.children().get(i).type(), struct.fields().get(i), row))
              .toList();
    };
  }

  /** Counts a type's nodes, and twice those whose Java value consists of three objects. */
  private static long weighType(DataType type) {
    return (type.kind() == TypeKind.DECIMAL || type.kind() == TypeKind.TIMESTAMP_NTZ ? 2 : 1)
        + type.children().stream().mapToLong(child -> weighType(child.type())).sum();
  }

  /** Appends a value, which the caller has checked against the range of {@code type}. */
  public static void appendValue(DataType type, ColumnBuilder builder, @Nullable Object value) {
    if (value == null) {
      builder.appendNull();
      return;
    }
    switch (builder) {
      case LongColumnBuilder longs -> longs.appendLong(encodeLong(type, value));
      case Int128ColumnBuilder wide -> {
        BigInteger unscaled = ((BigDecimal) value).setScale(type.scale()).unscaledValue();
        wide.appendInt128(unscaled.shiftRight(64).longValueExact(), unscaled.longValue());
      }
      case BytesColumnBuilder bytes -> {
        byte[] encoded =
            value instanceof String text ? text.getBytes(StandardCharsets.UTF_8) : (byte[]) value;
        bytes.appendBytes(encoded, 0, encoded.length);
      }
      case PackingColumnBuilder _ ->
          throw new IllegalArgumentException("A packing builder takes only rows of columns");
      case ArrayColumnBuilder array -> {
        ((List<?>) value)
            .forEach(
                element -> appendValue(type.getElementType(), array.getElementBuilder(), element));
        array.finishRow();
      }
      case StructColumnBuilder struct -> {
        for (int i = 0; i < type.children().size(); i++) {
          appendValue(
              type.children().get(i).type(), struct.getFieldBuilder(i), ((List<?>) value).get(i));
        }
        struct.finishRow();
      }
    }
  }

  public static FlatColumn createColumn(DataType type, List<? extends @Nullable Object> values) {
    ColumnBuilder builder = ColumnBuilder.create(type);
    values.forEach(value -> appendValue(type, builder, value));
    return builder.build();
  }

  /** Returns a column with one row. */
  public static FlatColumn createColumn(Expression.Literal literal) {
    return createColumn(literal.type(), Collections.singletonList(getValue(literal)));
  }

  public static Expression.Literal createLiteral(DataType type, @Nullable Object value) {
    if (value == null) {
      return new Expression.Literal(null, type);
    }
    String text =
        switch (type.getLayout()) {
          case LONG -> Long.toString(encodeLong(type, value));
          case INT128 -> ((BigDecimal) value).setScale(type.scale()).unscaledValue().toString();
          case BYTES ->
              value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : (String) value;
          case ARRAY, STRUCT ->
              throw new IllegalArgumentException("Type " + type + " has no literal");
        };
    return new Expression.Literal(text, type);
  }

  public static @Nullable Object getValue(Expression.Literal literal) {
    String text = literal.value();
    if (text == null) {
      return null;
    }
    return switch (literal.type().kind()) {
      case STRING -> text;
      case BINARY -> HexFormat.of().parseHex(text);
      case DECIMAL -> new BigDecimal(new BigInteger(text), literal.type().scale());
      default -> decodeLong(literal.type(), Long.parseLong(text));
    };
  }

  public static BigInteger toBigInteger(long high, long low) {
    return BigInteger.valueOf(high).shiftLeft(64).or(BigInteger.valueOf(low).and(LOW_MASK));
  }

  private static Object decodeLong(DataType type, long value) {
    return switch (type.kind()) {
      case BOOLEAN -> value != 0;
      case FLOAT, DOUBLE -> {
        // A user function could read the bits of a NaN, which can differ between runs.
        double number = Double.longBitsToDouble(value);
        yield Double.isNaN(number) ? Double.NaN : number;
      }
      case DECIMAL -> BigDecimal.valueOf(value, type.scale());
      case DATE -> LocalDate.ofEpochDay(value);
      case TIMESTAMP -> Dates.toInstant(value);
      case TIMESTAMP_NTZ -> LocalDateTime.ofInstant(Dates.toInstant(value), ZoneOffset.UTC);
      default -> value;
    };
  }

  private static long encodeLong(DataType type, Object value) {
    return switch (type.kind()) {
      case BOOLEAN -> (Boolean) value ? 1 : 0;
      case FLOAT -> Double.doubleToLongBits(((Number) value).floatValue());
      case DOUBLE -> Double.doubleToLongBits(((Number) value).doubleValue());
      case DECIMAL -> ((BigDecimal) value).setScale(type.scale()).unscaledValue().longValueExact();
      case DATE -> ((LocalDate) value).toEpochDay();
      case TIMESTAMP -> Dates.toMicros((Instant) value);
      case TIMESTAMP_NTZ -> Dates.toMicros(((LocalDateTime) value).toInstant(ZoneOffset.UTC));
      default -> ((Number) value).longValue();
    };
  }
}
