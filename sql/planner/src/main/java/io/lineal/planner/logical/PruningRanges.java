package io.lineal.planner.logical;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.time.Dates;
import io.lineal.core.type.DataType;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Adds the range of a date or timestamp column that a filter on a function of it implies. Bounds
 * and partition transforms can then prune by it:
 *
 * <pre>{@code
 * to_date(ts) = '2026-12-14'
 * to_date(ts) = '2026-12-14' AND ts >= '2026-12-14 00:00' AND ts <= '2026-12-14 23:59:59.999999'
 * }</pre>
 *
 * <p>A bound is exact, except within two days of a change of the zone's offset, where it allows for
 * both offsets.
 */
public record PruningRanges(ZoneId zone) {
  /** Inclusive stored values; null is unbounded. */
  private record Range(@Nullable Long lower, @Nullable Long upper) {
    Range mapBounds(LongUnaryOperator lowerMapper, LongUnaryOperator upperMapper) {
      return new Range(
          lower == null ? null : lowerMapper.applyAsLong(lower),
          upper == null ? null : upperMapper.applyAsLong(upper));
    }
  }

  private static final long DAY = Dates.MICROS_PER_DAY;
  private static final Set<DataType> TEMPORAL_TYPES =
      Set.of(DataType.DATE, DataType.TIMESTAMP, DataType.TIMESTAMP_NTZ);
  private static final Map<String, String> MIRRORED_OPERATORS =
      Map.of("=", "=", "<", ">", "<=", ">=", ">", "<", ">=", "<=");

  /** Returns a predicate that is true for the same rows. It changes nothing below NOT. */
  public Expression addRanges(Expression predicate) {
    if (!(predicate instanceof Call call)) {
      return predicate;
    }
    if (call.function().equals("and") || call.function().equals("or")) {
      return Expressions.mapArguments(call, this::addRanges);
    }
    Expression range = findRange(call);
    return range == null ? call : Expressions.combineConjuncts(List.of(call, range));
  }

  /** Returns comparisons of a column with constants that follow from {@code call}, or null. */
  public @Nullable Expression findRange(Call call) {
    List<Expression> arguments = call.arguments();
    String mirrored = MIRRORED_OPERATORS.get(call.function());
    if (mirrored != null) {
      return arguments.getFirst() instanceof Literal
          ? convertComparison(mirrored, arguments.getLast(), arguments.getFirst())
          : convertComparison(call.function(), arguments.getFirst(), arguments.getLast());
    }
    if (!call.function().equals("in")) {
      return null;
    }
    List<Expression> ranges = new ArrayList<>();
    for (Expression candidate : arguments.subList(1, arguments.size())) {
      Expression range = convertComparison("=", arguments.getFirst(), candidate);
      if (range == null) {
        return null;
      }
      ranges.add(range);
    }
    return Expressions.combineDisjuncts(ranges);
  }

  private @Nullable Expression convertComparison(
      String operator, Expression operand, Expression constant) {
    if (!(operand instanceof Call call)
        || !(constant instanceof Literal literal)
        || literal.value() == null
        || !literal.type().equals(call.type())) {
      return null;
    }
    try {
      if (call.function().equals("date_format") && operator.equals("=")) {
        return "yyyy-MM-dd".equals(findText(call.arguments().getLast()))
            ? boundLocalTime(
                call.arguments().getFirst(),
                convertToLocal(
                    createRange("=", LocalDate.parse(literal.value()).toEpochDay()), DataType.DATE))
            : null;
      }
      return TEMPORAL_TYPES.contains(call.type()) || call.type().equals(DataType.INT)
          ? boundValue(call, createRange(operator, Long.parseLong(literal.value())))
          : null;
    } catch (ArithmeticException | DateTimeException _) {
      // The constant is no date, or is beyond the range of timestamps.
      return null;
    }
  }

  private static Range createRange(String operator, long value) {
    return switch (operator) {
      case "=" -> new Range(value, value);
      case "<" -> new Range(null, Math.decrementExact(value));
      case "<=" -> new Range(null, value);
      case ">" -> new Range(Math.incrementExact(value), null);
      default -> new Range(value, null);
    };
  }

  /** Returns comparisons of a column that hold if {@code value} is in {@code range}, or null. */
  private @Nullable Expression boundValue(Expression value, Range range) {
    if (!(value instanceof Call call)) {
      List<Expression> bounds = new ArrayList<>();
      if (range.lower() != null) {
        bounds.add(
            Expressions.createPredicate(
                ">=", value, new Literal(range.lower().toString(), value.type())));
      }
      if (range.upper() != null) {
        bounds.add(
            Expressions.createPredicate(
                "<=", value, new Literal(range.upper().toString(), value.type())));
      }
      return Expressions.combineConjuncts(bounds);
    }
    List<Expression> arguments = call.arguments();
    return switch (call.function() + "/" + arguments.size()) {
      case "cast/1", "try_cast/1", "to_date/1" ->
          TEMPORAL_TYPES.contains(call.type())
              ? boundLocalTime(arguments.getFirst(), convertToLocal(range, call.type()))
              : null;
      case "year/1" -> boundYear(arguments.getFirst(), range);
      case "extract/2", "date_part/2", "datepart/2" ->
          "year".equalsIgnoreCase(findText(arguments.getFirst()))
              ? boundYear(arguments.getLast(), range)
              : null;
      case "date_trunc/2" ->
          boundTruncation(call, arguments.getLast(), arguments.getFirst(), range);
      case "trunc/2" -> boundTruncation(call, arguments.getFirst(), arguments.getLast(), range);
      default -> null;
    };
  }

  private @Nullable Expression boundYear(Expression source, Range years) {
    return boundLocalTime(
        source, years.mapBounds(PruningRanges::getYearStart, year -> getYearStart(year + 1) - 1));
  }

  /** The source is in a period that starts within {@code range}. */
  private @Nullable Expression boundTruncation(
      Call call, Expression source, Expression unitName, Range range) {
    UnaryOperator<LocalDateTime> nextPeriod = findNextPeriod(String.valueOf(findText(unitName)));
    if (nextPeriod == null) {
      return null;
    }
    LongUnaryOperator getNextStart =
        micros ->
            convertToMicros(
                nextPeriod.apply(
                    LocalDateTime.ofEpochSecond(
                        Math.floorDiv(micros, 1_000_000), 0, ZoneOffset.UTC)));
    return boundLocalTime(
        source,
        convertToLocal(range, call.type())
            .mapBounds(
                micros -> getNextStart.applyAsLong(Math.decrementExact(micros)),
                micros -> getNextStart.applyAsLong(micros) - 1));
  }

  /** Returns what maps a time to the start of the following period. */
  private static @Nullable UnaryOperator<LocalDateTime> findNextPeriod(String unitName) {
    return switch (unitName.toUpperCase(Locale.ROOT)) {
      case "YEAR", "YYYY", "YY" ->
          time -> time.toLocalDate().withDayOfYear(1).plusYears(1).atStartOfDay();
      case "QUARTER" ->
          time -> time.toLocalDate().with(IsoFields.DAY_OF_QUARTER, 1).plusMonths(3).atStartOfDay();
      case "MONTH", "MON", "MM" ->
          time -> time.toLocalDate().withDayOfMonth(1).plusMonths(1).atStartOfDay();
      case "WEEK" -> time -> time.toLocalDate().with(DayOfWeek.MONDAY).plusWeeks(1).atStartOfDay();
      case "DAY", "DD" -> time -> time.truncatedTo(ChronoUnit.DAYS).plusDays(1);
      case "HOUR" -> time -> time.truncatedTo(ChronoUnit.HOURS).plusHours(1);
      case "MINUTE" -> time -> time.truncatedTo(ChronoUnit.MINUTES).plusMinutes(1);
      default -> null;
    };
  }

  /** Like {@link #boundValue}, for a range of microseconds in local time. */
  private @Nullable Expression boundLocalTime(Expression value, Range local) {
    return switch (value.type().kind()) {
      case DATE ->
          boundValue(
              value,
              local.mapBounds(
                  micros -> Math.ceilDiv(micros, DAY), micros -> Math.floorDiv(micros, DAY)));
      case TIMESTAMP_NTZ -> boundValue(value, local);
      case TIMESTAMP -> boundValue(value, shiftByOffset(local, -1));
      default -> null;
    };
  }

  private Range convertToLocal(Range range, DataType type) {
    return switch (type.kind()) {
      case DATE ->
          range.mapBounds(
              day -> Math.multiplyExact(day, DAY), day -> Math.multiplyExact(day + 1, DAY) - 1);
      case TIMESTAMP -> shiftByOffset(range, 1);
      case TIMESTAMP_NTZ -> range;
      default -> throw new IllegalArgumentException(type + " is no date or timestamp");
    };
  }

  /**
   * Adds {@code sign} times the zone's offset; of several nearby offsets, the widest result counts.
   */
  private Range shiftByOffset(Range range, int sign) {
    LongFunction<LongStream> shift =
        micros ->
            LongStream.rangeClosed(-2, 2)
                .mapToObj(
                    days -> Instant.ofEpochSecond(micros / 1_000_000).plus(Duration.ofDays(days)))
                .mapToLong(instant -> zone.getRules().getOffset(instant).getTotalSeconds())
                .map(seconds -> Math.addExact(micros, sign * seconds * 1_000_000));
    return range.mapBounds(
        micros -> shift.apply(micros).min().orElseThrow(),
        micros -> shift.apply(micros).max().orElseThrow());
  }

  private static long getYearStart(long year) {
    return convertToMicros(LocalDate.of(Math.toIntExact(year), 1, 1).atStartOfDay());
  }

  private static long convertToMicros(LocalDateTime time) {
    return Math.multiplyExact(time.toEpochSecond(ZoneOffset.UTC), 1_000_000);
  }

  private static @Nullable String findText(Expression expression) {
    return expression instanceof Literal literal ? literal.value() : null;
  }
}
