package io.lineal.format.pruning;

import io.lineal.core.column.JavaValues;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Decides from column bounds whether a set of rows can hold one that satisfies a predicate. */
public final class BoundsPruner {
  private static final Map<String, String> NEGATED_OPERATORS =
      Map.of("=", "<>", "<>", "=", "<", ">=", "<=", ">", ">", "<=", ">=", "<");
  private static final Map<String, String> MIRRORED_OPERATORS =
      Map.of("=", "=", "<>", "<>", "<", ">", "<=", ">=", ">", "<", ">=", "<=");

  private final IntFunction<ColumnBounds> boundsByColumn;

  private BoundsPruner(IntFunction<ColumnBounds> boundsByColumn) {
    this.boundsByColumn = boundsByColumn;
  }

  /**
   * Returns false only if {@code predicate} is true for no row within the bounds.
   *
   * @param boundsByColumn called with the index of each column that can help the decision
   */
  public static boolean mayMatch(
      @Nullable Expression predicate, IntFunction<ColumnBounds> boundsByColumn) {
    return predicate == null || new BoundsPruner(boundsByColumn).mayEqual(predicate, true);
  }

  /** Like {@link #mayMatch}, for a file of which only the partition values are known. */
  public static boolean mayMatchPartition(
      @Nullable Expression predicate, List<Field> schema, Map<String, Literal> partitionValues) {
    return mayMatch(
        predicate,
        column -> {
          Literal value = partitionValues.get(schema.get(column).name());
          return value == null ? ColumnBounds.UNKNOWN : ColumnBounds.createConstant(value);
        });
  }

  /**
   * Returns whether the predicate may have the value {@code expected}, as opposed to the other
   * value or NULL.
   */
  private boolean mayEqual(Expression predicate, boolean expected) {
    Literal expectedLiteral = JavaValues.createLiteral(DataType.BOOLEAN, expected);
    return switch (predicate) {
      case Literal literal -> Objects.equals(literal.value(), expectedLiteral.value());
      case ColumnReference column -> mayCompare("=", column, expectedLiteral);
      case Call call -> mayCallEqual(call, expected);
    };
  }

  private boolean mayCallEqual(Call call, boolean expected) {
    List<Expression> arguments = call.arguments();
    return switch (call.function()) {
      case "not" -> mayEqual(arguments.getFirst(), !expected);
      case "and", "or" ->
          call.function().equals("and") == expected
              ? arguments.stream().allMatch(argument -> mayEqual(argument, expected))
              : arguments.stream().anyMatch(argument -> mayEqual(argument, expected));
      case "is_null", "is_not_null" -> {
        ColumnBounds bounds = getBounds(arguments.getFirst());
        yield call.function().equals("is_null") == expected
            ? bounds.mayHaveNulls()
            : bounds.mayHaveValues();
      }
      case "in" ->
          expected
              ? arguments.stream()
                  .skip(1)
                  .anyMatch(candidate -> mayCompare("=", arguments.getFirst(), candidate))
              : arguments.stream()
                  .skip(1)
                  .allMatch(candidate -> mayCompare("<>", arguments.getFirst(), candidate));
      case "=", "<>", "<", "<=", ">", ">=" ->
          mayCompare(
              expected
                  ? call.function()
                  : Objects.requireNonNull(NEGATED_OPERATORS.get(call.function())),
              arguments.get(0),
              arguments.get(1));
      default -> true;
    };
  }

  private boolean mayCompare(String operator, Expression left, Expression right) {
    if (!(right instanceof Literal constant)) {
      return !(left instanceof Literal)
          || mayCompare(Objects.requireNonNull(MIRRORED_OPERATORS.get(operator)), right, left);
    }
    ColumnBounds bounds = getBounds(left);
    if (constant.value() == null || !bounds.mayHaveValues()) {
      return false;
    }
    Literal minimum = bounds.minimum();
    Literal maximum = bounds.maximum();
    if (constant.type().isFloatingPoint()) {
      // Writers leave NaN, the largest value in SQL, out of the bounds.
      maximum = bounds.mayHaveNaNs() ? null : maximum;
      if (minimum != null
          && JavaValues.getValue(minimum) instanceof Double value
          && value.isNaN()) {
        minimum = null;
      }
    }
    int minimumOrder = minimum == null ? -1 : LiteralOrder.compareValues(minimum, constant);
    int maximumOrder = maximum == null ? 1 : LiteralOrder.compareValues(maximum, constant);
    return switch (operator) {
      case "=" -> minimumOrder <= 0 && maximumOrder >= 0;
      case "<>" -> minimumOrder != 0 || maximumOrder != 0;
      case "<" -> minimumOrder < 0;
      case "<=" -> minimumOrder <= 0;
      case ">" -> maximumOrder > 0;
      default -> maximumOrder >= 0;
    };
  }

  private ColumnBounds getBounds(Expression expression) {
    return switch (expression) {
      case ColumnReference column -> boundsByColumn.apply(column.index());
      case Literal literal -> ColumnBounds.createConstant(literal);
      case Call call ->
          call.function().equals("cast")
              ? CastBounds.convertBounds(
                  getBounds(call.arguments().getFirst()),
                  call.arguments().getFirst().type(),
                  call.type())
              : ColumnBounds.UNKNOWN;
    };
  }
}
