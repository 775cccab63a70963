package io.lineal.planner.logical;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.type.DataType;
import java.util.ArrayList;
import java.util.Comparator;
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

  /**
   * Returns the columns that break the ties in {@code ordered}, in the order of their comparison.
   * Row keys come last, so that a seeded draw does not change which tied rows are selected.
   */
  public static List<ColumnReference> listTieColumns(
      List<ColumnReference> columns, List<ColumnReference> ordered, ColumnRegistry registry) {
    List<ColumnReference> remaining = Lists.filter(columns, column -> !ordered.contains(column));
    remaining.sort(
        Comparator.comparing(
                (ColumnReference column) ->
                    registry.getName(column).equals(ColumnRegistry.ROW_KEY_NAME))
            .thenComparing(column -> column.type().getLayout()));
    return remaining;
  }

  /**
   * Returns sort keys for the signs of the zeros in {@code columns}: '-0.0' precedes '0.0'. A sort
   * compares those signs after all its keys, which is too late if the last key is a row id.
   */
  public static List<Assignment> assignZeroSigns(
      List<ColumnReference> columns, ColumnRegistry registry, ExpressionFactory factory) {
    List<Assignment> signs = new ArrayList<>();
    for (ColumnReference column : columns) {
      if (column.type().containsFloatingPoint()) {
        Expression text = factory.createCast(column, DataType.STRING);
        registry.assignColumn(
            column.type().isFloatingPoint()
                ? Expressions.createIf(
                    factory.createCall("=", column, Expressions.createInt(0)), text)
                : text,
            signs);
      }
    }
    return signs;
  }

  public Ordering mapColumn(UnaryOperator<ColumnReference> mapping) {
    return new Ordering(mapping.apply(column), descending, nullsFirst);
  }
}
