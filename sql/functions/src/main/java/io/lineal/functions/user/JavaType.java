package io.lineal.functions.user;

import io.lineal.core.type.DataType;
import io.lineal.functions.kernel.RowErrors;
import io.lineal.functions.numeric.Numbers;
import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The SQL type of a user function's parameter or result.
 *
 * @param conversion converts a value of {@link JavaValues} to the declared Java class
 */
record JavaType(DataType sqlType, UnaryOperator<Object> conversion) {
  private static final int DECIMAL_SCALE = 18;

  private static final Map<Class<?>, JavaType> TYPES =
      Map.ofEntries(
          Map.entry(Boolean.class, createUnconverted(DataType.BOOLEAN)),
          Map.entry(
              Byte.class, new JavaType(DataType.TINYINT, value -> ((Long) value).byteValue())),
          Map.entry(
              Short.class, new JavaType(DataType.SMALLINT, value -> ((Long) value).shortValue())),
          Map.entry(Integer.class, new JavaType(DataType.INT, value -> ((Long) value).intValue())),
          Map.entry(Long.class, createUnconverted(DataType.BIGINT)),
          Map.entry(
              Float.class, new JavaType(DataType.FLOAT, value -> ((Double) value).floatValue())),
          Map.entry(Double.class, createUnconverted(DataType.DOUBLE)),
          Map.entry(
              BigDecimal.class,
              new JavaType(
                  DataType.createDecimal(38, DECIMAL_SCALE),
                  value -> ((BigDecimal) value).setScale(DECIMAL_SCALE))),
          Map.entry(String.class, createUnconverted(DataType.STRING)),
          Map.entry(byte[].class, createUnconverted(DataType.BINARY)),
          Map.entry(LocalDate.class, createUnconverted(DataType.DATE)),
          Map.entry(Instant.class, createUnconverted(DataType.TIMESTAMP)),
          Map.entry(LocalDateTime.class, createUnconverted(DataType.TIMESTAMP_NTZ)));

  /** Returns null for a Java type without a SQL equivalent. */
  static @Nullable JavaType findType(Type type) {
    if (type instanceof ParameterizedType list && list.getRawType().equals(List.class)) {
      JavaType element = findType(list.getActualTypeArguments()[0]);
      return element == null
          ? null
          : new JavaType(
              DataType.createArray(element.sqlType()),
              values ->
                  ((List<?>) values)
                      .stream()
                          .map(element::convertArgument)
                          .collect(Collectors.toCollection(ArrayList::new)));
    }
    return type instanceof Class<?> javaClass
        ? TYPES.get(MethodType.methodType(javaClass).wrap().returnType())
        : null;
  }

  /** A decimal with more integer digits than its parameter keeps its type, so every value fits. */
  static DataType widenParameter(DataType parameter, DataType argument) {
    if (parameter.kind() != argument.kind()) {
      return parameter;
    }
    return switch (parameter.kind()) {
      case ARRAY ->
          DataType.createArray(
              widenParameter(parameter.getElementType(), argument.getElementType()));
      case DECIMAL ->
          argument.precision() - argument.scale() > parameter.precision() - parameter.scale()
              ? argument
              : parameter;
      default -> parameter;
    };
  }

  @Nullable Object convertArgument(@Nullable Object value) {
    return value == null ? null : conversion.apply(value);
  }

  /** Rounds decimals to the SQL type's scale, and checks their precision and the range of dates. */
  static @Nullable Object convertResult(DataType type, @Nullable Object value) {
    if (value instanceof List<?> elements) {
      return elements.stream()
          .map(element -> convertResult(type.getElementType(), element))
          .toList();
    }
    if (value instanceof LocalDate date && date.toEpochDay() != (int) date.toEpochDay()) {
      throw RowErrors.createOverflow();
    }
    return value instanceof BigDecimal decimal ? Numbers.fitDecimal(decimal, type) : value;
  }

  private static JavaType createUnconverted(DataType sqlType) {
    return new JavaType(sqlType, UnaryOperator.identity());
  }
}
