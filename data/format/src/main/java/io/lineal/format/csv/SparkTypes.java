package io.lineal.format.csv;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.type.DataType;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.text.SparkValues;
import io.lineal.format.text.ValueFormats;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Infers the type that Spark's inferSchema gives a CSV column, with BIGINT in place of INT. */
final class SparkTypes {
  private static final int INT_PRECISION = 10;
  private static final int BIGINT_PRECISION = 20;

  private SparkTypes() {}

  /** Returns null if all sampled values are NULL. */
  static @Nullable DataType inferType(String name, List<BytesColumn> parts, ReadOptions options) {
    boolean hasHeader = options.getFlag("header", false);
    List<String> values =
        parts.stream()
            .flatMap(
                part ->
                    IntStream.range(0, part.rowCount())
                        .filter(row -> !part.isNull(row))
                        .mapToObj(part::getString))
            // Spark takes no type from a repeated header, and then finds that row malformed.
            .filter(text -> !text.isEmpty() && !(hasHeader && text.equals(name)))
            .toList();
    if (values.isEmpty()) {
      return null;
    } else if (options.declaresType(name)) {
      return DataType.STRING;
    } else if (acceptsAllValues(name, DataType.BIGINT, values, options)) {
      return DataType.BIGINT;
    } else if (values.stream().allMatch(SparkValues::isWholeDecimal)) {
      int precision = computePrecision(values);
      if (precision <= DataType.MAX_DECIMAL_PRECISION) {
        return DataType.createDecimal(precision, 0);
      }
    }
    return Stream.of(DataType.DOUBLE, DataType.DATE, DataType.TIMESTAMP, DataType.BOOLEAN)
        .filter(type -> acceptsAllValues(name, type, values, options))
        .findFirst()
        .orElse(DataType.STRING);
  }

  /** Spark widens the type of the integers that precede the first decimal to its full precision. */
  private static int computePrecision(List<String> values) {
    int precision = 1;
    boolean isIntegral = true;
    for (String text : values) {
      BigDecimal value = new BigDecimal(text);
      int bitCount = value.unscaledValue().bitLength();
      isIntegral &= !text.contains(".") && bitCount < Long.SIZE;
      int integralPrecision = bitCount < Integer.SIZE ? INT_PRECISION : BIGINT_PRECISION;
      precision = Math.max(precision, isIntegral ? integralPrecision : value.precision());
    }
    return precision;
  }

  private static boolean acceptsAllValues(
      String name, DataType type, List<String> values, ReadOptions options) {
    String format = options.findColumnFormat(name);
    return (format == null || type.isNumeric() == ValueFormats.isNumberFormat(format))
        && values.stream()
            .allMatch(
                TypeDetector.createMatcher(
                    type, ValueFormats.createColumnParser(name, type, options)));
  }
}
