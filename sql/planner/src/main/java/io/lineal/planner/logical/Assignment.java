package io.lineal.planner.logical;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import java.util.Collection;
import java.util.List;

/** A column of a projection. A column that passes through is assigned to itself. */
public record Assignment(ColumnReference column, Expression expression) {
  public static List<Assignment> createIdentities(Collection<ColumnReference> columns) {
    return columns.stream().map(column -> new Assignment(column, column)).toList();
  }

  public boolean isIdentity() {
    return column.equals(expression);
  }
}
