package io.lineal.format.parquet.read;

import io.lineal.core.column.FlatColumn;
import io.lineal.core.expression.Expression;
import io.lineal.core.time.Dates;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.Map;
import java.util.Objects;
import java.util.TimeZone;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * Converts values from the hybrid Julian and Gregorian calendar of {@link GregorianCalendar} to the
 * proleptic Gregorian values with the same local date and time, as Spark does.
 *
 * @param zone the writer's time zone
 * @param zoneId its name in the footer, which may be an alias that Spark has no offsets for
 */
record CalendarRebase(
    boolean hasLegacyDates,
    boolean hasLegacyTimestamps,
    boolean hasLegacyInt96,
    ZoneId zone,
    String zoneId) {
  static final CalendarRebase NONE = new CalendarRebase(false, false, false, ZoneOffset.UTC, "UTC");

  private static final long SECONDS_PER_DAY = 86_400;

  /** January 1 of year 1 in the Julian calendar, where the range of {@link LegacyZone} starts. */
  private static final long FIRST_COMMON_ERA_DAY = LocalDate.of(0, 12, 30).toEpochDay();

  private static final long FIRST_GREGORIAN_DAY = LocalDate.of(1582, 10, 15).toEpochDay();

  /** Before 1900, {@link TimeZone} also lacks the historical offsets that {@link ZoneId} has. */
  private static final long FIRST_UNCHANGED_MICROS =
      LocalDate.of(1900, 1, 1).toEpochDay() * Dates.MICROS_PER_DAY;

  /** Reads the footer's key-value metadata. Spark records its zone only since version 3.2. */
  static CalendarRebase create(Map<String, String> properties, ZoneId defaultZone) {
    String version = properties.get("org.apache.spark.version");
    boolean hasLegacyTimestamps =
        properties.containsKey("org.apache.spark.legacyDateTime")
            || (version != null && version.matches("[12]\\..*"));
    boolean hasLegacyInt96 =
        properties.containsKey("org.apache.spark.legacyINT96")
            || (version != null && version.matches("([12]|3\\.0)\\..*"));
    boolean hasHiveLegacyDates = "false".equals(properties.get("writer.date.proleptic"));
    String zoneId = properties.getOrDefault("org.apache.spark.timeZone", defaultZone.getId());
    return new CalendarRebase(
        hasLegacyTimestamps || hasHiveLegacyDates,
        hasLegacyTimestamps,
        hasLegacyInt96,
        parseZone(zoneId),
        zoneId);
  }

  /** Spark also accepts an offset whose hour or minute has one digit, as in {@code GMT+8:00}. */
  private static ZoneId parseZone(String zoneId) {
    return ZoneId.of(zoneId.replaceAll("(?<=[+-])\\d(?=:)|(?<=:)\\d$", "0$0"), ZoneId.SHORT_IDS);
  }

  /** Returns the conversion of values that already have their stored SQL type, {@code type}. */
  UnaryOperator<FlatColumn> getConversion(SchemaElement element, DataType type) {
    if (!isLegacy(element, type)) {
      return UnaryOperator.identity();
    }
    return ValueConversions.mapLongs(
        type.kind() == TypeKind.DATE ? createDayRebase() : createMicrosRebase());
  }

  /** Returns whether a value of {@code leaf} may change, given the least stored one if known. */
  boolean mayChangeValues(FileField leaf, Expression.@Nullable Literal minimum) {
    if (!isLegacy(leaf.element(), leaf.type())) {
      return false;
    }
    return minimum == null
        || Long.parseLong(Objects.requireNonNull(minimum.value()))
            < (minimum.type().kind() == TypeKind.DATE
                ? FIRST_GREGORIAN_DAY
                : FIRST_UNCHANGED_MICROS);
  }

  private boolean isLegacy(SchemaElement element, DataType type) {
    return switch (type.kind()) {
      case DATE -> hasLegacyDates;
      case TIMESTAMP -> element.getType() == Type.INT96 ? hasLegacyInt96 : hasLegacyTimestamps;
      default -> false;
    };
  }

  private static LongUnaryOperator createDayRebase() {
    Calendar calendar = new GregorianCalendar(TimeZone.getTimeZone(ZoneOffset.UTC));
    return day -> {
      if (day >= FIRST_GREGORIAN_DAY) {
        return day;
      }
      calendar.setTimeInMillis(day * SECONDS_PER_DAY * 1000);
      return getLocalDate(calendar).toEpochDay();
    };
  }

  /** Like Spark, uses the JDK's offsets only for the zones and years that have no frozen ones. */
  private LongUnaryOperator createMicrosRebase() {
    LegacyZone legacyZone = LegacyZone.findZone(zoneId);
    LongUnaryOperator dayRebase = createDayRebase();
    Calendar calendar = new GregorianCalendar(TimeZone.getTimeZone(zone));
    return micros -> {
      if (micros >= FIRST_UNCHANGED_MICROS) {
        return micros;
      }
      if (legacyZone != null) {
        long second = Math.floorDiv(micros, 1_000_000);
        long day = Math.floorDiv(second + legacyZone.offsetSeconds(), SECONDS_PER_DAY);
        if (day >= FIRST_COMMON_ERA_DAY) {
          return micros
              + (dayRebase.applyAsLong(day) - day) * Dates.MICROS_PER_DAY
              + legacyZone.getCorrectionSeconds(second) * 1_000_000;
        }
      }
      return rebaseWithJdkOffsets(micros, calendar);
    };
  }

  private long rebaseWithJdkOffsets(long micros, Calendar calendar) {
    calendar.setTimeInMillis(Math.floorDiv(micros, 1000));
    LocalTime time =
        LocalTime.of(
            calendar.get(Calendar.HOUR_OF_DAY),
            calendar.get(Calendar.MINUTE),
            calendar.get(Calendar.SECOND));
    long epochSecond =
        ZonedDateTime.of(LocalDateTime.of(getLocalDate(calendar), time), zone)
            .withLaterOffsetAtOverlap()
            .toEpochSecond();
    return Math.multiplyExact(epochSecond, 1_000_000) + Math.floorMod(micros, 1_000_000);
  }

  /** A February 29 that only the Julian calendar has becomes March 1. */
  private static LocalDate getLocalDate(Calendar calendar) {
    int yearOfEra = calendar.get(Calendar.YEAR);
    int year = calendar.get(Calendar.ERA) == GregorianCalendar.AD ? yearOfEra : 1 - yearOfEra;
    return LocalDate.of(year, calendar.get(Calendar.MONTH) + 1, 1)
        .plusDays(calendar.get(Calendar.DAY_OF_MONTH) - 1L);
  }
}
