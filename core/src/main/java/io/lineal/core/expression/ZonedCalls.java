package io.lineal.core.expression;

import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.type.DataType;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * A call in another time zone than its job's, as {@code in_zone(zone, function, argument, ...)}. It
 * contains no call of {@code function}, so no rewrite can apply the job's zone to it.
 */
public final class ZonedCalls {
  public static final String FUNCTION = "in_zone";

  /** These use the zone without taking or returning a TIMESTAMP. */
  private static final Set<String> TEXT_FUNCTIONS =
      Set.of(
          "from_unixtime",
          "unix_timestamp",
          "to_unix_timestamp",
          "to_date",
          "try_to_date",
          "convert_timezone");

  /** These never use the zone, and the planner must recognize them, for example as join keys. */
  private static final Set<String> NEUTRAL_FUNCTIONS =
      Set.of(
          FUNCTION,
          "=",
          "<>",
          "<",
          "<=",
          ">",
          ">=",
          "<=>",
          "in",
          "is_null",
          "is_not_null",
          "case",
          "if",
          "coalesce",
          "named_struct",
          "get_field");

  private ZonedCalls() {}

  /** Returns {@code call} itself if its value cannot depend on the zone. */
  public static Call bindZone(Call call, ZoneId zone) {
    boolean mayUseZone =
        TEXT_FUNCTIONS.contains(call.function())
            || hasTimestamp(call.type())
            || call.arguments().stream().anyMatch(argument -> hasTimestamp(argument.type()));
    if (!mayUseZone
        || call.callId() != null
        || NEUTRAL_FUNCTIONS.contains(call.function())
        || Lambdas.isLambda(call)
        || Lambdas.isParameter(call)
        || call.arguments().stream().anyMatch(Lambdas::isLambda)) {
      return call;
    }
    List<Expression> arguments =
        new ArrayList<>(
            List.of(
                new Literal(zone.getId(), DataType.STRING),
                new Literal(call.function(), DataType.STRING)));
    arguments.addAll(call.arguments());
    return new Call(FUNCTION, arguments, call.type(), null, call.site());
  }

  public static ZoneId getZone(Call zoned) {
    return ZoneId.of(getText(zoned, 0));
  }

  public static Call unwrapCall(Call zoned) {
    return new Call(
        getText(zoned, 1),
        zoned.arguments().subList(2, zoned.arguments().size()),
        zoned.type(),
        null,
        zoned.site());
  }

  private static String getText(Call zoned, int index) {
    return Objects.requireNonNull(((Literal) zoned.arguments().get(index)).value());
  }

  private static boolean hasTimestamp(DataType type) {
    return type.equals(DataType.TIMESTAMP)
        || type.children().stream().anyMatch(field -> hasTimestamp(field.type()));
  }
}
