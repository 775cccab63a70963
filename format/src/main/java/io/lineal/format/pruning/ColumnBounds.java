package io.lineal.format.pruning;

import io.lineal.core.plan.Expression;
import org.jspecify.annotations.Nullable;

/**
 * What is known about one column in a set of rows.
 *
 * @param minimum a lower bound of the values, in the column's type; null if unknown
 * @param maximum an upper bound; null if unknown. Bounds of FLOAT and DOUBLE may exclude NaN
 * @param mayHaveValues false only if every row is NULL
 */
public record ColumnBounds(
    Expression.@Nullable Literal minimum,
    Expression.@Nullable Literal maximum,
    boolean mayHaveNulls,
    boolean mayHaveValues) {
  public static final ColumnBounds UNKNOWN = new ColumnBounds(null, null, true, true);

  /** Returns the bounds of a column with one value, such as a partition column. */
  public static ColumnBounds createConstant(Expression.Literal value) {
    return value.value() == null
        ? new ColumnBounds(null, null, true, false)
        : new ColumnBounds(value, value, false, true);
  }
}
