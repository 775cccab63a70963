package io.lineal.planner.logical;

import io.lineal.core.plan.Expression.ColumnReference;
import java.util.List;
import java.util.function.UnaryOperator;

/** A sort key. */
public record Ordering(ColumnReference column, boolean descending, boolean nullsFirst) {
  public static Ordering createAscending(ColumnReference column) {
    return new Ordering(column, false, true);
  }

  public static List<ColumnReference> getColumns(List<Ordering> orderings) {
    return orderings.stream().map(Ordering::column).toList();
  }

  public Ordering mapColumn(UnaryOperator<ColumnReference> mapping) {
    return new Ordering(mapping.apply(column), descending, nullsFirst);
  }
}
