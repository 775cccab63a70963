package io.lineal.planner.logical;

import io.lineal.core.column.JavaValues;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.type.DataType;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the comparisons of a cast between TIMESTAMP and TIMESTAMP_NTZ with a constant that have two
 * meanings. Spark's optimizer casts the constant instead, which selects other rows only if the
 * constant is in a repeated hour, or in the hour to which a cast moves a skipped one.
 */
final class ClockChanges {
  private static final Set<String> COMPARISONS =
      Set.of("=", "<>", "<", "<=", ">", ">=", "<=>", "between");
  private static final Set<DataType> TIMESTAMP_TYPES =
      Set.of(DataType.TIMESTAMP, DataType.TIMESTAMP_NTZ);

  private ClockChanges() {}

  /** Returns the constant that makes {@code call} ambiguous in {@code zone}, or null. */
  static @Nullable Literal findAmbiguousConstant(Call call, ZoneId zone) {
    List<Expression> arguments = call.arguments();
    String function = call.function().equals("in") && arguments.size() == 2 ? "=" : call.function();
    if (!COMPARISONS.contains(function)) {
      return null;
    }
    for (int i = 1; i < arguments.size(); i++) {
      String operator = function.equals("between") ? (i == 1 ? ">=" : "<=") : function;
      Expression left = arguments.getFirst();
      Expression right = arguments.get(i);
      if (isZoneCast(left)
          && right instanceof Literal constant
          && isAmbiguous(constant, operator.equals(">=") || operator.equals("<"), zone)) {
        return constant;
      }
      if (isZoneCast(right)
          && left instanceof Literal constant
          && isAmbiguous(constant, operator.equals("<=") || operator.equals(">"), zone)) {
        return constant;
      }
    }
    return null;
  }

  static boolean isZoneCast(Expression expression) {
    return (Expressions.isCall(expression, "cast") || Expressions.isCall(expression, "try_cast"))
        && List.of(expression.type(), Expressions.getArguments(expression).getFirst().type())
            .containsAll(TIMESTAMP_TYPES);
  }

  /** {@code splitsBefore} says that the constant has the same result as all later times. */
  private static boolean isAmbiguous(Literal constant, boolean splitsBefore, ZoneId zone) {
    return switch (JavaValues.getValue(constant)) {
      case LocalDateTime time -> {
        ZoneOffsetTransition change = zone.getRules().getTransition(time);
        yield change != null
            && change.isOverlap()
            && !(splitsBefore && time.equals(change.getDateTimeAfter()));
      }
      case Instant time -> {
        ZoneOffsetTransition change = zone.getRules().previousTransition(time.plusNanos(1));
        yield change != null && time.isBefore(change.getInstant().plus(change.getDuration()));
      }
      case null, default -> false;
    };
  }
}
