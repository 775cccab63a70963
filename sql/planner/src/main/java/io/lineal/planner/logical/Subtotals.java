package io.lineal.planner.logical;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.catalog.FunctionProperties.Trait;
import java.util.List;

/** Splits an aggregate call into a subtotal over a part of a group, and a total of subtotals. */
public record Subtotals(ColumnRegistry registry, ExpressionFactory factory) {
  /**
   * A subtotal can exceed the total, so it needs a type with at least 10 more digits than its
   * values.
   */
  public static boolean isCombinable(Aggregation call) {
    if (!call.signature().name().equals("sum")) {
      return call.hasTrait(Trait.COMBINES_WITH_SUM) || call.hasTrait(Trait.COMBINES_WITH_ITSELF);
    }
    DataType type = call.arguments().getFirst().type();
    return type.isNumeric() && type.precision() + 10 <= DataType.MAX_DECIMAL_PRECISION;
  }

  /** Returns the subtotal of {@code call}, and adds what it needs computed to {@code operands}. */
  public Aggregation createSubtotal(Aggregation call, List<Assignment> operands) {
    if (!call.signature().name().equals("sum")
        || call.arguments().getFirst().type().kind() != TypeKind.BIGINT) {
      return call.withColumn(registry.createAlias(call.column()));
    }
    ColumnReference widened =
        registry.assignColumn(
            factory.createCast(call.arguments().getFirst(), DataType.createDecimal(20, 0)),
            operands);
    return factory.createAggregation(
        registry, "sum", List.of(widened), call.filter(), call.position());
  }

  /** Returns the call that aggregates the results of {@code subtotal}. */
  public Aggregation createTotal(Aggregation subtotal) {
    String combiner =
        subtotal.hasTrait(Trait.COMBINES_WITH_SUM) ? "sum" : subtotal.signature().name();
    return factory.createAggregation(
        registry, combiner, List.of(subtotal.column()), null, subtotal.position());
  }

  /** Defines the result of {@code call} by a {@code total}, which is NULL for no rows. */
  public Assignment assignResult(Aggregation call, Expression total) {
    return new Assignment(
        call.column(), call.fillEmptyResult(factory.createCast(total, call.column().type())));
  }
}
