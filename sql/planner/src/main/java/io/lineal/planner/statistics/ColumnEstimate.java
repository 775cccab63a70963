package io.lineal.planner.statistics;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.table.Catalog;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Layout;
import io.lineal.core.type.TypeKind;
import org.jspecify.annotations.Nullable;

/**
 * Estimated properties of a column.
 *
 * @param domainSize the number of possible values; a filter on another column does not reduce it
 * @param measured whether {@code domainSize} is a count, not only an upper bound
 * @param tableRowCount the row count of the relation in which the column originates
 * @param minimum the smallest stored value as a number, or NaN if unknown; likewise {@code maximum}
 * @param sampled null unless the pilot can evaluate the column
 */
public record ColumnEstimate(
    double domainSize,
    boolean measured,
    double tableRowCount,
    double byteWidth,
    double minimum,
    double maximum,
    @Nullable SampledValue sampled) {
  ColumnEstimate(
      double domainSize,
      boolean measured,
      double tableRowCount,
      double byteWidth,
      double minimum,
      double maximum) {
    this(domainSize, measured, tableRowCount, byteWidth, minimum, maximum, null);
  }

  /** Values of this many bytes are text, which no encoding of a shuffle shrinks, unlike keys. */
  public static final double WIDE_BYTE_COUNT = 64;

  static ColumnEstimate createUnknown(DataType type, double rowCount) {
    boolean bounded = type.kind() == TypeKind.BOOLEAN;
    return new ColumnEstimate(
        bounded ? 2 : rowCount, bounded, rowCount, getDefaultWidth(type), Double.NaN, Double.NaN);
  }

  static ColumnEstimate create(
      DataType type, double rowCount, Catalog.ColumnStatistics statistics) {
    double minimum = toNumber(statistics.minimum());
    double maximum = toNumber(statistics.maximum());
    Long distinctCount = statistics.distinctCount();
    double domainSize =
        Math.min(
            countPossibleValues(type, rowCount, minimum, maximum),
            distinctCount == null ? rowCount : distinctCount);
    double width =
        Math.max(
            statistics.uncompressedBytes() / rowCount,
            getDefaultWidth(type) / (type.getLayout() == Layout.BYTES ? 2 : 1));
    return new ColumnEstimate(
        Math.max(domainSize, 1), distinctCount != null, rowCount, width, minimum, maximum);
  }

  static double countPossibleValues(
      DataType type, double rowCount, double minimum, double maximum) {
    return type.isFloatingPoint() || Double.isNaN(maximum - minimum)
        ? rowCount
        : Math.min(rowCount, maximum - minimum + 1);
  }

  /** Returns the position of a literal in its type's order, or NaN if it is not a number. */
  static double toNumber(@Nullable Expression expression) {
    if (!(expression instanceof Literal literal)
        || literal.value() == null
        || literal.type().getLayout() == Layout.BYTES) {
      return Double.NaN;
    }
    return literal.type().isFloatingPoint()
        ? Double.longBitsToDouble(Long.parseLong(literal.value()))
        : Double.parseDouble(literal.value());
  }

  static double getDefaultWidth(DataType type) {
    return switch (type.getLayout()) {
      case LONG -> 8;
      case INT128 -> 16;
      case BYTES -> 24;
      case ARRAY -> 4 * getDefaultWidth(type.getElementType());
      case STRUCT ->
          type.children().stream().mapToDouble(field -> getDefaultWidth(field.type())).sum();
    };
  }

  ColumnEstimate withDomainSize(double newDomainSize) {
    return new ColumnEstimate(
        Math.max(newDomainSize, 1), measured, tableRowCount, byteWidth, minimum, maximum, sampled);
  }

  ColumnEstimate withMinByteWidth(double minByteWidth) {
    return new ColumnEstimate(
        domainSize,
        measured,
        tableRowCount,
        Math.max(byteWidth, minByteWidth),
        minimum,
        maximum,
        sampled);
  }

  ColumnEstimate withRange(double newMinimum, double newMaximum) {
    return new ColumnEstimate(
        domainSize, measured, tableRowCount, byteWidth, newMinimum, newMaximum, sampled);
  }

  ColumnEstimate withByteWidth(double newByteWidth) {
    return new ColumnEstimate(
        domainSize, measured, tableRowCount, newByteWidth, minimum, maximum, sampled);
  }

  ColumnEstimate withSampled(@Nullable SampledValue newSampled) {
    return new ColumnEstimate(
        domainSize, measured, tableRowCount, byteWidth, minimum, maximum, newSampled);
  }
}
