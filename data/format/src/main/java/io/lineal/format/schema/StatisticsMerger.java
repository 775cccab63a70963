package io.lineal.format.schema;

import io.lineal.core.expression.Expression;
import io.lineal.core.table.Catalog.ColumnStatistics;
import io.lineal.core.type.DataType;
import io.lineal.format.pruning.LiteralOrder;
import java.util.ArrayList;
import java.util.Comparator;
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
        hasDistinctCount ? Long.valueOf(countDistinctValues(parts, type, scale)) : null,
        selectBounds(parts.stream().map(ColumnStatistics::minimum), type)
            .min(LiteralOrder::compareValues)
            .orElse(null),
        selectBounds(parts.stream().map(ColumnStatistics::maximum), type)
            .max(LiteralOrder::compareValues)
            .orElse(null));
  }

  /**
   * Parts with overlapping ranges may hold the same values, but the counts of disjoint parts add
   * up. If each part advances through a range of its own, as in a table that is clustered by date,
   * so do the parts that were not sampled.
   */
  private static long countDistinctValues(
      List<ColumnStatistics> parts, DataType type, double scale) {
    record Range(Expression.Literal minimum, Expression.Literal maximum, long distinctCount) {}
    List<Range> ranges = new ArrayList<>();
    long largestCount = 0;
    for (ColumnStatistics part : parts) {
      long count = Objects.requireNonNull(part.distinctCount());
      largestCount = Math.max(largestCount, count);
      List<Expression.Literal> bounds =
          selectBounds(Stream.of(part.minimum(), part.maximum()), type).toList();
      if (bounds.size() == 2) {
        ranges.add(new Range(bounds.getFirst(), bounds.getLast(), count));
      }
    }
    ranges.sort(Comparator.comparing(Range::maximum, LiteralOrder::compareValues));
    long disjointCount = 0;
    boolean isClustered = ranges.size() > 1;
    Expression.Literal end = null;
    for (Range range : ranges) {
      int order = end == null ? 1 : LiteralOrder.compareValues(range.minimum(), end);
      isClustered &= order >= 0 && range.distinctCount() > 1;
      if (order >= 0) {
        disjointCount += range.distinctCount() - (order == 0 ? 1 : 0);
        end = range.maximum();
      }
    }
    return Math.max(largestCount, Math.round(disjointCount * (isClustered ? scale : 1)));
  }

  private static Stream<Expression.Literal> selectBounds(
      Stream<Expression.Literal> bounds, DataType type) {
    return bounds.filter(bound -> bound != null && bound.type().equals(type));
  }
}
