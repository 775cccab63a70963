package io.lineal.functions.datetime;

import static io.lineal.functions.catalog.FunctionProperties.FALLIBLE;
import static io.lineal.functions.catalog.FunctionProperties.TOTAL;
import static io.lineal.functions.datetime.DateTimeFunctions.getLocalTime;

import io.lineal.core.time.Dates;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.CallSite;
import io.lineal.functions.kernel.CompiledArgument;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.kernel.RowErrors;
import java.time.DayOfWeek;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.function.ToLongBiFunction;

/** Functions that truncate, shift and subtract dates and timestamps. */
final class CalendarArithmetic {
  private static final double SECONDS_PER_MONTH = 31 * 86_400;

  private CalendarArithmetic() {}

  static void defineFunctions(FunctionFamily family) {
    family
        .defineLong(
            "date_add(DATE, INT) -> DATE",
            FALLIBLE,
            row -> Math.toIntExact(row.getLong(0) + row.getLong(1)),
            "dateadd")
        .requireLosslessCasts(1);
    family
        .defineLong(
            "date_sub(DATE, INT) -> DATE",
            FALLIBLE,
            row -> Math.toIntExact(row.getLong(0) - row.getLong(1)))
        .requireLosslessCasts(1);
    family.defineLong(
        "datediff(DATE, DATE) -> INT",
        TOTAL,
        row -> Math.toIntExact(row.getLong(0) - row.getLong(1)),
        "date_diff");
    family.defineLong(
        "add_months(DATE, INT) -> DATE",
        FALLIBLE,
        row -> Dates.addMonths(row.getLong(0), row.getLong(1)));
    family.defineLong(
        "last_day(DATE) -> DATE",
        FALLIBLE,
        row -> Dates.addMonths(CalendarUnit.MONTH.truncateDate(row.getLong(0)), 1) - 1);
    family
        .define("next_day(DATE, STRING) -> DATE", FALLIBLE)
        .implementPerCall(
            site -> {
              CompiledArgument<DayOfWeek> day =
                  new CompiledArgument<>(site, 1, CalendarArithmetic::parseDayOfWeek);
              return Kernels.computeLong(
                  row ->
                      Math.toIntExact(
                          row.getLong(0)
                              + 1
                              + Math.floorMod(
                                  day.getValue(row).getValue()
                                      - Dates.getDayOfWeek(row.getLong(0))
                                      - 1,
                                  7)));
            });
    family
        .define("months_between(TIMESTAMP, TIMESTAMP, BOOLEAN?) -> DOUBLE", FALLIBLE)
        .implementKernel(Kernels.computeDouble(CalendarArithmetic::countFractionalMonths));
    family
        .define("trunc(DATE, STRING) -> DATE", TOTAL)
        .implementPerCall(CalendarArithmetic::createDateTruncation);
    family
        .define("date_trunc(STRING, TIMESTAMP) -> TIMESTAMP", TOTAL)
        .implementPerCall(CalendarArithmetic::createTimeTruncation);
    for (String type : DateTimeFunctions.TIMESTAMP_TYPES) {
      defineWithUnit(
          family,
          "timestampadd(STRING, BIGINT, " + type + ") -> " + type,
          CalendarArithmetic::addUnits);
    }
    defineWithUnit(
        family,
        "timestampdiff(STRING, TIMESTAMP, TIMESTAMP) -> BIGINT",
        CalendarArithmetic::countUnits);
  }

  private static void defineWithUnit(
      FunctionFamily family, String signature, ToLongBiFunction<Arguments, CalendarUnit> function) {
    family
        .define(signature, FALLIBLE)
        .implementPerCall(
            site -> {
              CompiledArgument<CalendarUnit> unit =
                  new CompiledArgument<>(site, 0, CalendarUnit::parseUnit);
              return Kernels.computeLong(row -> function.applyAsLong(row, unit.getValue(row)));
            });
  }

  private static DayOfWeek parseDayOfWeek(String text) {
    String name = text.toUpperCase(Locale.ROOT);
    return Arrays.stream(DayOfWeek.values())
        .filter(day -> name.length() >= 2 && day.name().startsWith(name))
        .findFirst()
        .orElseThrow(
            () ->
                RowErrors.createInvalidArgument(
                    "the day of the week must be a name such as 'Mon'"));
  }

  private static Kernel createDateTruncation(CallSite site) {
    CompiledArgument<Optional<CalendarUnit>> unit =
        new CompiledArgument<>(
            site, 1, name -> CalendarUnit.findUnit(name).filter(CalendarUnit.DAY::isShorterThan));
    return Kernels.computeLong(
        row ->
            unit.getValue(row).isEmpty()
                ? row.setNullResult()
                : unit.getValue(row).orElseThrow().truncateDate(row.getLong(0)));
  }

  private static Kernel createTimeTruncation(CallSite site) {
    CompiledArgument<Optional<CalendarUnit>> unitName =
        new CompiledArgument<>(site, 0, CalendarUnit::findUnit);
    return Kernels.computeLong(
        row -> {
          CalendarUnit unit = unitName.getValue(row).orElse(null);
          if (unit == null) {
            return row.setNullResult();
          }
          long localMicros = unit.truncateTime(row.getZone().toLocal(row.getLong(1)));
          return CalendarUnit.DAY.isShorterThan(unit)
              ? row.getZone().toInstant(localMicros)
              : row.getZone().toInstant(localMicros, row.getLong(1));
        });
  }

  private static long addUnits(Arguments row, CalendarUnit unit) {
    long localMicros = getLocalTime(row, 2);
    long shifted =
        unit.monthCount == 0
            ? Math.addExact(localMicros, Math.multiplyExact(row.getLong(1), unit.micros))
            : Dates.addMonthsToTime(
                localMicros, Math.multiplyExact(row.getLong(1), unit.monthCount));
    if (row.getSite().resultType().kind() == TypeKind.TIMESTAMP_NTZ) {
      return shifted;
    }
    return unit.isShorterThan(CalendarUnit.DAY)
        ? Math.addExact(row.getLong(2), shifted - localMicros)
        : row.getZone().toInstant(shifted, row.getLong(2));
  }

  private static long countUnits(Arguments row, CalendarUnit unit) {
    long start = getLocalTime(row, 1);
    long end = getLocalTime(row, 2);
    return unit.monthCount == 0
        ? Math.subtractExact(end, start) / unit.micros
        : ChronoUnit.MONTHS.between(
                Dates.toInstant(start).atOffset(ZoneOffset.UTC),
                Dates.toInstant(end).atOffset(ZoneOffset.UTC))
            / unit.monthCount;
  }

  /** Elapsed time, which differs from the time of day after a clock change. */
  private static long countSecondsSinceMidnight(Arguments row, int argument) {
    long midnight = CalendarUnit.DAY.truncateTime(getLocalTime(row, argument));
    return (row.getLong(argument) - row.getZone().toInstant(midnight)) / Dates.MICROS_PER_SECOND;
  }

  /** Whole if both are the same or the last day of a month; otherwise a month has 31 days. */
  private static double countFractionalMonths(Arguments row) {
    LocalDateTime end =
        LocalDateTime.ofInstant(Dates.toInstant(getLocalTime(row, 0)), ZoneOffset.UTC);
    LocalDateTime start =
        LocalDateTime.ofInstant(Dates.toInstant(getLocalTime(row, 1)), ZoneOffset.UTC);
    double monthCount =
        (end.getYear() - start.getYear()) * 12.0 + end.getMonthValue() - start.getMonthValue();
    if (end.getDayOfMonth() == start.getDayOfMonth()
        || (end.plusDays(1).getDayOfMonth() == 1 && start.plusDays(1).getDayOfMonth() == 1)) {
      return monthCount;
    }
    long seconds =
        (end.getDayOfMonth() - start.getDayOfMonth()) * 86_400L
            + countSecondsSinceMidnight(row, 0)
            - countSecondsSinceMidnight(row, 1);
    double exact = monthCount + seconds / SECONDS_PER_MONTH;
    return row.getInt(2, 1) == 0 ? exact : Math.round(exact * 1e8) / 1e8;
  }
}
