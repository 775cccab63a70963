package io.lineal.format.pruning;

import io.lineal.core.expression.Expression;
import org.jspecify.annotations.Nullable;

/**
 * What is known about one column in a set of rows.
 *
 * @param minimum a lower bound of the values, in the column's type; null if unknown
 * @param maximum an upper bound; null if unknown
 * @param mayHaveValues false only if every row is NULL
 * @param mayHaveNaNs whether a FLOAT or DOUBLE column may have NaN above {@code maximum}
 */
public record ColumnBounds(
    Expression.@Nullable Literal minimum,
    Expression.@Nullable Literal maximum,
    boolean mayHaveNulls,
    boolean mayHaveValues,
    boolean mayHaveNaNs) {
  public static final ColumnBounds UNKNOWN = new ColumnBounds(null, null, true, true);

  public ColumnBounds(
      Expression.@Nullable Literal minimum,
      Expression.@Nullable Literal maximum,
      boolean mayHaveNulls,
      boolean mayHaveValues) {
    this(minimum, maximum, mayHaveNulls, mayHaveValues, true);
  }

  public ColumnBounds excludeNaNs() {
    return new ColumnBounds(minimum, maximum, mayHaveNulls, mayHaveValues, false);
  }

  /**
   * Returns the bounds that stored statistics give, or {@link #UNKNOWN} if they contradict each
   * other, because any of them may then be the wrong one.
   */
  public static ColumnBounds createIfConsistent(
      Expression.@Nullable Literal minimum,
      Expression.@Nullable Literal maximum,
      @Nullable Long nullCount,
      long rowCount) {
    long maxNullCount = minimum != null || maximum != null ? rowCount - 1 : rowCount;
    if ((nullCount != null && (nullCount < 0 || nullCount > maxNullCount))
        || isInverted(minimum, maximum)) {
      return UNKNOWN;
    }
    return new ColumnBounds(
        minimum,
        maximum,
        nullCount == null || nullCount > 0,
        nullCount == null || nullCount < rowCount);
  }

  public static boolean isInverted(
      Expression.@Nullable Literal minimum, Expression.@Nullable Literal maximum) {
    return minimum != null && maximum != null && LiteralOrder.compareValues(minimum, maximum) > 0;
  }

  /** Returns the bounds of a column with one value, such as a partition column. */
  public static ColumnBounds createConstant(Expression.Literal value) {
    return value.value() == null
        ? new ColumnBounds(null, null, true, false)
        : new ColumnBounds(value, value, false, true);
  }
}
