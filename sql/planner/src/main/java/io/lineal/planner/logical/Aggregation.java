package io.lineal.planner.logical;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.expression.SourcePosition;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Layout;
import io.lineal.functions.Functions;
import io.lineal.functions.catalog.FunctionProperties.Trait;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A call of an aggregate function.
 *
 * @param filter a BOOLEAN column that selects the rows, or null
 */
public record Aggregation(
    ColumnReference column,
    Functions.Signature signature,
    List<ColumnReference> arguments,
    @Nullable ColumnReference filter,
    boolean distinct,
    SourcePosition position) {

  public boolean hasTrait(Trait trait) {
    return signature.properties().hasTrait(trait);
  }

  /** Returns whether the state grows with the input: its first column lists the values. */
  public boolean retainsValues() {
    List<DataType> stateTypes = signature.stateTypes();
    return !stateTypes.isEmpty()
        && stateTypes.getFirst().getLayout() == Layout.ARRAY
        && !stateTypes.getFirst().equals(arguments.getFirst().type());
  }

  public List<ColumnReference> getInputColumns() {
    return filter == null ? arguments : Lists.append(arguments, filter);
  }

  /** Returns {@code result}, with NULL replaced by the function's value for no rows. */
  public Expression fillEmptyResult(Expression result) {
    DataType type = column.type();
    return switch (Objects.requireNonNull(signature.emptyResult())) {
      case NULL -> result;
      case ZERO -> Expressions.createCall("coalesce", type, result, new Literal("0", type));
      case EMPTY_ARRAY ->
          Expressions.createCall("coalesce", type, result, Expressions.createCall("array", type));
    };
  }

  public Aggregation withColumn(ColumnReference newColumn) {
    return new Aggregation(newColumn, signature, arguments, filter, distinct, position);
  }

  public Aggregation mapColumns(UnaryOperator<ColumnReference> mapping) {
    return new Aggregation(
        mapping.apply(column),
        signature,
        Lists.map(arguments, mapping),
        filter == null ? null : mapping.apply(filter),
        distinct,
        position);
  }
}
