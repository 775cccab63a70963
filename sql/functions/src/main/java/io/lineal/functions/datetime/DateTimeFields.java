package io.lineal.functions.datetime;

import static io.lineal.functions.catalog.FunctionProperties.FALLIBLE;
import static io.lineal.functions.catalog.FunctionProperties.TOTAL;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.time.Dates;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.catalog.LiteralArguments;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.type.TypeCoercion;
import java.time.DayOfWeek;
import java.time.Month;
import java.time.format.TextStyle;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The fields of dates, timestamps and intervals, by function name and through EXTRACT. */
final class DateTimeFields {
  private static final DataType SECONDS_TYPE = DataType.createDecimal(8, 6);

  private DateTimeFields() {}

  static void defineFunctions(FunctionFamily family) {
    for (String name :
        List.of(
            "year",
            "quarter",
            "month",
            "dayofmonth",
            "dayofweek",
            "weekday",
            "dayofyear",
            "weekofyear")) {
      LongUnaryOperator field = Objects.requireNonNull(findDateField(name));
      family
          .define(name + "(DATE) -> INT", TOTAL)
          .addAliases(name.equals("dayofmonth") ? new String[] {"day"} : new String[0])
          .implementKernel(Kernels.computeLong(row -> field.applyAsLong(row.getLong(0))));
    }
    family.defineBytes(
        "dayname(DATE) -> STRING",
        TOTAL,
        (row, output) ->
            output.appendString(
                DayOfWeek.of(Dates.getDayOfWeek(row.getLong(0)))
                    .getDisplayName(TextStyle.SHORT, Locale.US)));
    family.defineBytes(
        "monthname(DATE) -> STRING",
        TOTAL,
        (row, output) ->
            output.appendString(
                Month.of(Dates.getMonth(Dates.splitDate(row.getLong(0))))
                    .getDisplayName(TextStyle.SHORT, Locale.US)));
    for (String type : DateTimeFunctions.TIMESTAMP_TYPES) {
      family
          .define("hour(" + type + ") -> INT", TOTAL)
          .implementKernel(
              Kernels.computeLong(row -> getTimeOfDay(row, 0) / Dates.MICROS_PER_HOUR));
      family
          .define("minute(" + type + ") -> INT", TOTAL)
          .implementKernel(
              Kernels.computeLong(row -> getTimeOfDay(row, 0) / Dates.MICROS_PER_MINUTE % 60));
      family
          .define("second(" + type + ") -> INT", TOTAL)
          .implementKernel(
              Kernels.computeLong(row -> getTimeOfDay(row, 0) / Dates.MICROS_PER_SECOND % 60));
    }
    family
        .define("extract(STRING, date, timestamp or interval) -> INT or DECIMAL(8,6)", FALLIBLE)
        .addAliases("date_part", "datepart")
        .resolveWith(DateTimeFields::bindExtraction)
        .implementPerCall(
            site ->
                Kernels.computeLong(
                    createExtraction(getFieldName(site.arguments()), site.getType(1))));
  }

  /** The field decides how a string is read: a date ignores the string's time and offset. */
  private static @Nullable Binding bindExtraction(List<Expression> arguments) {
    if (arguments.size() != 2) {
      return null;
    }
    String name = getFieldName(arguments);
    DataType source = arguments.get(1).type();
    DataType parameter =
        switch (source.kind()) {
          case TIMESTAMP, TIMESTAMP_NTZ, INTERVAL_DAY_TIME, INTERVAL_YEAR_MONTH -> source;
          default -> findTimeField(name) == null ? DataType.DATE : DataType.TIMESTAMP;
        };
    var _ = createExtraction(name, parameter);
    DataType wholeType =
        TypeCoercion.isInterval(source) && !name.equals("year") && !name.equals("dayofmonth")
            ? DataType.TINYINT
            : DataType.INT;
    return new Binding(
        List.of(DataType.STRING, parameter), name.equals("second") ? SECONDS_TYPE : wholeType);
  }

  private static String getFieldName(List<Expression> arguments) {
    return switch (LiteralArguments.requireString("The field of EXTRACT", arguments.getFirst())
        .toLowerCase(Locale.ROOT)) {
      case "y", "years", "yr", "yrs" -> "year";
      case "qtr" -> "quarter";
      case "mon", "mons", "months" -> "month";
      case "w", "week", "weeks" -> "weekofyear";
      case "d", "day", "days" -> "dayofmonth";
      case "dow" -> "dayofweek";
      case "dow_iso" -> "dayofweek_iso";
      case "doy" -> "dayofyear";
      case "h", "hours", "hr", "hrs" -> "hour";
      case "m", "min", "mins", "minutes" -> "minute";
      case "s", "sec", "secs", "seconds" -> "second";
      case String other -> other;
    };
  }

  private static ToLongFunction<Arguments> createExtraction(String name, DataType type) {
    LongUnaryOperator timeField =
        type.kind() == TypeKind.INTERVAL_YEAR_MONTH ? null : findTimeField(name);
    LongUnaryOperator field =
        TypeCoercion.isInterval(type) ? findIntervalField(name, type.kind()) : findDateField(name);
    if (timeField != null) {
      return TypeCoercion.isInterval(type)
          ? row -> timeField.applyAsLong(row.getLong(1))
          : row -> timeField.applyAsLong(getTimeOfDay(row, 1));
    }
    if (field == null) {
      throw new LinealException(
          ErrorCode.SQL_INVALID, "Cannot extract the field '%s' from %s".formatted(name, type));
    }
    boolean isTimestamp =
        type.kind() == TypeKind.TIMESTAMP || type.kind() == TypeKind.TIMESTAMP_NTZ;
    return row ->
        field.applyAsLong(
            isTimestamp
                ? Dates.toEpochDay(DateTimeFunctions.getLocalTime(row, 1))
                : row.getLong(1));
  }

  private static long getTimeOfDay(Arguments row, int argument) {
    return Math.floorMod(DateTimeFunctions.getLocalTime(row, argument), Dates.MICROS_PER_DAY);
  }

  private static @Nullable LongUnaryOperator findTimeField(String name) {
    return switch (name) {
      case "hour" -> micros -> micros / Dates.MICROS_PER_HOUR % 24;
      case "minute" -> micros -> micros / Dates.MICROS_PER_MINUTE % 60;
      case "second" -> micros -> micros % Dates.MICROS_PER_MINUTE;
      default -> null;
    };
  }

  private static @Nullable LongUnaryOperator findIntervalField(String name, TypeKind kind) {
    if (kind == TypeKind.INTERVAL_DAY_TIME) {
      return name.equals("dayofmonth") ? micros -> micros / Dates.MICROS_PER_DAY : null;
    }
    return name.equals("year")
        ? months -> months / 12
        : name.equals("month") ? months -> months % 12 : null;
  }

  private static @Nullable LongUnaryOperator findDateField(String name) {
    return switch (name) {
      case "year" -> day -> Dates.getYear(Dates.splitDate(day));
      case "quarter" -> day -> (Dates.getMonth(Dates.splitDate(day)) + 2) / 3;
      case "month" -> day -> Dates.getMonth(Dates.splitDate(day));
      case "dayofmonth" -> day -> Dates.getDay(Dates.splitDate(day));
      case "dayofweek" -> day -> Dates.getDayOfWeek(day) % 7 + 1L;
      case "dayofweek_iso" -> Dates::getDayOfWeek;
      case "weekday" -> day -> Dates.getDayOfWeek(day) - 1L;
      case "dayofyear" -> day -> day - CalendarUnit.YEAR.truncateDate(day) + 1;
      case "weekofyear" ->
          day -> (getThursday(day) - CalendarUnit.YEAR.truncateDate(getThursday(day))) / 7 + 1;
      case "yearofweek" -> day -> Dates.getYear(Dates.splitDate(getThursday(day)));
      default -> null;
    };
  }

  /** An ISO week belongs to the year of its Thursday. */
  private static long getThursday(long epochDay) {
    return epochDay - Dates.getDayOfWeek(epochDay) + 4;
  }
}
