package io.lineal.planner.logical;

import io.lineal.core.column.JavaValues;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.type.DataType;
import io.lineal.functions.FunctionRegistry;
import io.lineal.functions.catalog.FunctionProperties.Trait;
import java.util.List;
import java.util.Set;

/**
 * Says which expressions can fail on some rows. Such a predicate moves below an operator that
 * removes rows only as a prefilter, which keeps the rows on which it fails. A recheck above the
 * operator raises the error if one of those rows remains.
 */
public final class Fallibility {
  public static final String PREFILTER = "prefilter";
  public static final String RECHECK = "recheck";

  private static final Set<DataType> DATE_TIME_TYPES =
      Set.of(DataType.DATE, DataType.TIMESTAMP, DataType.TIMESTAMP_NTZ);

  private Fallibility() {}

  public static boolean canFail(Expression expression) {
    return expression instanceof Call call
        && !call.function().equals(PREFILTER)
        && (!isTotal(call) || call.arguments().stream().anyMatch(Fallibility::canFail));
  }

  public static boolean hasAssertion(Expression expression) {
    return Expressions.findVolatileCalls(List.of(expression)).stream()
        .anyMatch(call -> Expressions.hasTrait(call, Trait.ASSERTS));
  }

  /** Returns whether {@code call} accepts all values that its arguments can have. */
  public static boolean isTotal(Call call) {
    return switch (call.function()) {
      case "cast" -> {
        // The third argument is a limit of a table's column.
        if (call.arguments().size() > 2) {
          yield false;
        }
        DataType source = call.arguments().getFirst().type();
        yield CastProperties.isLossless(call)
            || call.type().equals(DataType.STRING)
            || (source.isNumeric() && call.type().isFloatingPoint())
            || (DATE_TIME_TYPES.contains(source) && DATE_TIME_TYPES.contains(call.type()));
      }
      case "try_cast" -> true;
      case "to_date" ->
          call.arguments().size() == 1
              && DATE_TIME_TYPES.contains(call.arguments().getFirst().type());
      default ->
          switch (FunctionRegistry.getProperties(call).failure()) {
            case NEVER -> true;
            case ON_MALFORMED_PATTERN ->
                call.arguments().stream().skip(1).allMatch(Expression.Literal.class::isInstance);
            case ON_OVERFLOW -> call.type().isFloatingPoint();
            case ON_ZERO_DIVISOR -> hasPositiveDivisor(call);
            case ON_ZERO_DIVISOR_OR_OVERFLOW ->
                call.type().isFloatingPoint() && hasPositiveDivisor(call);
            case ON_ANY_ARGUMENT -> false;
          };
    };
  }

  private static boolean hasPositiveDivisor(Call call) {
    return call.arguments().getLast() instanceof Expression.Literal divisor
        && JavaValues.getValue(divisor) instanceof Number value
        && value.doubleValue() > 0;
  }

  public static Expression createPrefilter(Expression predicate) {
    return Expressions.createPredicate(PREFILTER, predicate);
  }

  public static Expression createRecheck(Expression predicate) {
    return Expressions.isCall(predicate, RECHECK)
        ? predicate
        : Expressions.createPredicate(RECHECK, predicate);
  }

  public static Expression unwrapPrefilter(Expression predicate) {
    return Expressions.isCall(predicate, PREFILTER)
        ? Expressions.getArguments(predicate).getFirst()
        : predicate;
  }
}
