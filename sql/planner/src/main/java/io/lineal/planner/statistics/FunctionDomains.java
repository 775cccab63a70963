package io.lineal.planner.statistics;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.type.TypeKind;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/** Bounds the number of distinct results of the functions that queries commonly group by. */
final class FunctionDomains {
  private static final double MICROS_PER_DAY = 86_400e6;
  private static final Map<String, Double> FIXED_SIZES =
      Map.of(
          "quarter",
          4.0,
          "month",
          12.0,
          "weekofyear",
          53.0,
          "day",
          31.0,
          "dayofweek",
          7.0,
          "weekday",
          7.0,
          "hour",
          24.0,
          "minute",
          60.0,
          "year",
          100.0,
          "extract",
          400.0);
  private static final Map<String, Double> DAYS_PER_UNIT =
      Map.of(
          "minute",
          1 / 1440.0,
          "hour",
          1 / 24.0,
          "day",
          1.0,
          "week",
          7.0,
          "month",
          28.0,
          "quarter",
          90.0,
          "year",
          365.0);

  private FunctionDomains() {}

  /** Returns infinity if nothing is known; {@code inputs} are the estimates of the arguments. */
  static double findUpperBound(Call call, List<ColumnEstimate> inputs) {
    List<Expression> arguments = call.arguments();
    double bound =
        switch (call.function()) {
          case "case" ->
              inputs.getLast().domainSize()
                  + IntStream.range(0, inputs.size() / 2)
                      .mapToDouble(i -> inputs.get(2 * i + 1).domainSize())
                      .sum();
          case "%", "pmod" ->
              call.type().isIntegral()
                  ? Math.abs(ColumnEstimate.toNumber(arguments.getLast()))
                  : Double.NaN;
          case "cast", "to_date" ->
              call.type().kind() == TypeKind.DATE
                  ? measureDays(arguments.getFirst(), inputs.getFirst()) + 1
                  : Double.NaN;
          case "system.bucket" -> ColumnEstimate.toNumber(arguments.getFirst());
          case "system.truncate" ->
              call.type().isIntegral()
                  ? (inputs.getLast().maximum() - inputs.getLast().minimum())
                          / ColumnEstimate.toNumber(arguments.getFirst())
                      + 1
                  : Double.NaN;
          case "system.years", "system.months", "system.days", "system.hours" ->
              countUnits(
                  arguments.getFirst(),
                  inputs.getFirst(),
                  call.function().replaceAll("^system\\.|s$", ""));
          case "date_trunc" ->
              measureDays(arguments.getLast(), inputs.getLast())
                      / getDaysPerUnit(arguments.getFirst())
                  + 1;
          default -> FIXED_SIZES.getOrDefault(call.function(), Double.NaN);
        };
    return bound >= 1 ? bound : Double.POSITIVE_INFINITY;
  }

  /** Counts the units that the range touches, which is 1 for the days of one day's timestamps. */
  private static double countUnits(Expression time, ColumnEstimate estimate, String unit) {
    double length =
        DAYS_PER_UNIT.getOrDefault(unit, Double.NaN)
            * (time.type().kind() == TypeKind.DATE ? 1 : MICROS_PER_DAY);
    return Math.floor(estimate.maximum() / length) - Math.floor(estimate.minimum() / length) + 1;
  }

  private static double measureDays(Expression time, ColumnEstimate estimate) {
    double range = estimate.maximum() - estimate.minimum();
    return switch (time.type().kind()) {
      case TIMESTAMP, TIMESTAMP_NTZ -> range / MICROS_PER_DAY;
      case DATE -> range;
      default -> Double.NaN;
    };
  }

  private static double getDaysPerUnit(Expression unit) {
    return unit instanceof Literal literal
        ? DAYS_PER_UNIT.getOrDefault(
            String.valueOf(literal.value()).toLowerCase(Locale.ROOT), Double.NaN)
        : Double.NaN;
  }
}
