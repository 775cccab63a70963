package io.lineal.format.schema;

import io.lineal.core.plan.Expression;
import io.lineal.core.table.Catalog.ColumnStatistics;
import io.lineal.core.type.DataType;
import io.lineal.format.pruning.Literals;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Combines the optimizer's estimates for parts of a column. */
public final class StatisticsMerger {
  private StatisticsMerger() {}

  /**
   * Merges {@code parts}, ignoring bounds of another type, and multiplies their size by {@code
   * scale}.
   */
  public static ColumnStatistics mergeStatistics(
      List<ColumnStatistics> parts, DataType type, double scale) {
    boolean hasDistinctCount =
        !parts.isEmpty() && parts.stream().allMatch(part -> part.distinctCount() != null);
    return new ColumnStatistics(
        Math.round(scale * parts.stream().mapToLong(ColumnStatistics::uncompressedBytes).sum()),
        hasDistinctCount
            ? Long.valueOf(
                parts.stream()
                    .mapToLong(part -> Objects.requireNonNull(part.distinctCount()))
                    .max()
                    .orElseThrow())
            : null,
        selectBounds(parts.stream().map(ColumnStatistics::minimum), type)
            .min(Literals::compareValues)
            .orElse(null),
        selectBounds(parts.stream().map(ColumnStatistics::maximum), type)
            .max(Literals::compareValues)
            .orElse(null));
  }

  private static Stream<Expression.Literal> selectBounds(
      Stream<Expression.Literal> bounds, DataType type) {
    return bounds.filter(bound -> bound != null && bound.type().equals(type));
  }
}
