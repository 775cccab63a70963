package io.lineal.functions.datetime;

import io.lineal.core.time.Dates;
import io.lineal.functions.kernel.RowErrors;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/** A unit of truncation and of {@code timestampadd}. It works on local times in microseconds. */
enum CalendarUnit {
  MICROSECOND(1, 0),
  MILLISECOND(1000, 0),
  SECOND(Dates.MICROS_PER_SECOND, 0),
  MINUTE(Dates.MICROS_PER_MINUTE, 0),
  HOUR(Dates.MICROS_PER_HOUR, 0),
  DAY(Dates.MICROS_PER_DAY, 0),
  WEEK(7 * Dates.MICROS_PER_DAY, 0),
  MONTH(0, 1),
  QUARTER(0, 3),
  YEAR(0, 12);

  final long micros;
  final int monthCount;

  CalendarUnit(long micros, int monthCount) {
    this.micros = micros;
    this.monthCount = monthCount;
  }

  static Optional<CalendarUnit> findUnit(String name) {
    String canonicalName =
        switch (name.toUpperCase(Locale.ROOT)) {
          case "YYYY", "YY" -> "YEAR";
          case "MM", "MON" -> "MONTH";
          case "DD" -> "DAY";
          case String other -> other;
        };
    return Arrays.stream(values()).filter(unit -> unit.name().equals(canonicalName)).findFirst();
  }

  static CalendarUnit parseUnit(String name) {
    return findUnit(name.equalsIgnoreCase("DAYOFYEAR") ? "DAY" : name)
        .orElseThrow(
            () ->
                RowErrors.createInvalidArgument(
                    "the unit must be one of " + Arrays.toString(values())));
  }

  boolean isShorterThan(CalendarUnit other) {
    return compareTo(other) < 0;
  }

  long truncateTime(long localMicros) {
    // Constant divisors compile to multiplications.
    return switch (this) {
      case MINUTE ->
          Math.subtractExact(localMicros, Math.floorMod(localMicros, Dates.MICROS_PER_MINUTE));
      case HOUR ->
          Math.subtractExact(localMicros, Math.floorMod(localMicros, Dates.MICROS_PER_HOUR));
      case MICROSECOND, MILLISECOND, SECOND ->
          Math.subtractExact(localMicros, Math.floorMod(localMicros, micros));
      default ->
          Math.multiplyExact(truncateDate(Dates.toEpochDay(localMicros)), Dates.MICROS_PER_DAY);
    };
  }

  long truncateDate(long epochDay) {
    if (monthCount == 0) {
      return this == WEEK ? epochDay - Dates.getDayOfWeek(epochDay) + 1 : epochDay;
    }
    long date = Dates.splitDate(epochDay);
    int month = Dates.getMonth(date);
    return this == MONTH
        ? epochDay - Dates.getDay(date) + 1
        : Dates.toEpochDay(Dates.getYear(date), month - (month - 1) % monthCount, 1);
  }
}
