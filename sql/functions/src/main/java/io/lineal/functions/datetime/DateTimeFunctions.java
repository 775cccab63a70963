package io.lineal.functions.datetime;

import static io.lineal.functions.catalog.FunctionProperties.FALLIBLE;
import static io.lineal.functions.catalog.FunctionProperties.TOTAL;

import io.lineal.core.time.Dates;
import io.lineal.core.time.ZoneConverter;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.CallSite;
import io.lineal.functions.kernel.CompiledArgument;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.kernel.RowErrors;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;

/** Date, timestamp and time zone functions. A TIMESTAMP is read in the job's time zone. */
public final class DateTimeFunctions {
  static final List<String> TIMESTAMP_TYPES = List.of("TIMESTAMP", "TIMESTAMP_NTZ");

  private DateTimeFunctions() {}

  public static FunctionFamily createFamily() {
    FunctionFamily family = new FunctionFamily("Date and time functions");
    defineSubmitTime(family);
    defineEpochConversions(family);
    defineConstructors(family);
    defineZoneConversions(family);
    DateTimeFields.defineFunctions(family);
    CalendarArithmetic.defineFunctions(family);
    DateTimeText.defineFunctions(family);
    return family;
  }

  /** Returns a TIMESTAMP or TIMESTAMP_NTZ argument as a local time. */
  static long getLocalTime(Arguments row, int argument) {
    return row.getSite().getType(argument).kind() == TypeKind.TIMESTAMP
        ? row.getZone().toLocal(row.getLong(argument))
        : row.getLong(argument);
  }

  private static void defineSubmitTime(FunctionFamily family) {
    family.defineLong(
        "current_timestamp() -> TIMESTAMP", TOTAL, DateTimeFunctions::getSubmitTime, "now");
    family.defineLong(
        "localtimestamp() -> TIMESTAMP_NTZ",
        TOTAL,
        row -> row.getZone().toLocal(getSubmitTime(row)));
    family.defineLong(
        "current_date() -> DATE",
        TOTAL,
        row -> Dates.toEpochDay(row.getZone().toLocal(getSubmitTime(row))),
        "curdate");
    family
        .define("current_timezone() -> STRING", TOTAL)
        .implementKernel(Kernels.computeObject(row -> row.getZone().getZone().getId()));
  }

  static long getSubmitTime(Arguments row) {
    return row.getSite().environment().submitTimeMicros();
  }

  private static void defineEpochConversions(FunctionFamily family) {
    family
        .defineLong(
            "timestamp_seconds(BIGINT) -> TIMESTAMP",
            FALLIBLE,
            row -> Math.multiplyExact(row.getLong(0), Dates.MICROS_PER_SECOND))
        .requireLosslessCasts(0);
    family
        .defineLong(
            "timestamp_seconds(DECIMAL) -> TIMESTAMP",
            FALLIBLE,
            row -> row.getDecimal(0).movePointRight(6).longValueExact())
        .requireLosslessCasts(0);
    family
        .defineLong(
            "timestamp_seconds(DOUBLE) -> TIMESTAMP",
            FALLIBLE,
            row ->
                Double.isFinite(row.getDouble(0))
                    ? (long) (row.getDouble(0) * Dates.MICROS_PER_SECOND)
                    : row.setNullResult())
        .requireLosslessCasts(0);
    family
        .defineLong(
            "timestamp_millis(BIGINT) -> TIMESTAMP",
            FALLIBLE,
            row -> Math.multiplyExact(row.getLong(0), 1000))
        .requireLosslessCasts(0);
    // A TIMESTAMP_NTZ counts from the epoch as if it were in UTC.
    for (String type : TIMESTAMP_TYPES) {
      family
          .defineLong(
              "unix_seconds(" + type + ") -> BIGINT",
              FALLIBLE,
              row -> Math.floorDiv(row.getLong(0), Dates.MICROS_PER_SECOND))
          .requireLosslessCasts(0);
      family
          .defineLong(
              "unix_millis(" + type + ") -> BIGINT",
              FALLIBLE,
              row -> Math.floorDiv(row.getLong(0), 1000))
          .requireLosslessCasts(0);
    }
    for (String signature :
        List.of(
            "timestamp_micros(BIGINT) -> TIMESTAMP",
            "unix_micros(TIMESTAMP) -> BIGINT",
            "unix_micros(TIMESTAMP_NTZ) -> BIGINT",
            "unix_date(DATE) -> INT")) {
      family
          .define(signature, FALLIBLE)
          .requireLosslessCasts(0)
          .implementNode(site -> site.getNode(0));
    }
    family
        .define("date_from_unix_date(INT) -> DATE", FALLIBLE)
        .implementNode(site -> site.getNode(0));
  }

  private static void defineConstructors(FunctionFamily family) {
    family.defineLong(
        "make_date(INT, INT, INT) -> DATE",
        FALLIBLE,
        row -> Math.toIntExact(createDate(row).toEpochDay()));
    family
        .define(
            "make_timestamp(INT, INT, INT, INT, INT, DECIMAL(16,6), STRING?) -> TIMESTAMP",
            FALLIBLE)
        .addTryVariant("try_make_timestamp")
        .implementPerCall(
            site -> {
              CompiledArgument<ZoneConverter> zone = compileZone(site, 6);
              return Kernels.computeLong(
                  row ->
                      (row.getArgumentCount() > 6 ? zone.getValue(row) : row.getZone())
                          .toInstant(createLocalTime(row)));
            });
    family.defineLong(
        "make_timestamp_ntz(INT, INT, INT, INT, INT, DECIMAL(16,6)) -> TIMESTAMP_NTZ",
        FALLIBLE,
        DateTimeFunctions::createLocalTime);
    family.defineLong(
        "make_ym_interval(INT?, INT?) -> INTERVAL_YEAR_MONTH",
        FALLIBLE,
        row -> Math.toIntExact(row.getInt(0, 0) * 12L + row.getInt(1, 0)));
    family.defineLong(
        "make_dt_interval(INT?, INT?, INT?, DECIMAL(18,6)?) -> INTERVAL_DAY_TIME",
        FALLIBLE,
        row ->
            Math.addExact(
                Math.multiplyExact(
                    (row.getInt(0, 0) * 24L + row.getInt(1, 0)) * 60 + row.getInt(2, 0),
                    Dates.MICROS_PER_MINUTE),
                row.getArgumentCount() > 3 ? row.getLong(3) : 0));
  }

  private static LocalDate createDate(Arguments row) {
    return LocalDate.of(row.getInt(0), row.getInt(1), row.getInt(2));
  }

  private static long createLocalTime(Arguments row) {
    if (row.getLong(5) < 0 || row.getLong(5) > Dates.MICROS_PER_MINUTE) {
      throw RowErrors.createInvalidArgument("the seconds must be 0 to 60");
    }
    return Math.addExact(
        Dates.toMicros(
            createDate(row).atTime(row.getInt(3), row.getInt(4)).toInstant(ZoneOffset.UTC)),
        row.getLong(5));
  }

  private static void defineZoneConversions(FunctionFamily family) {
    family
        .define("from_utc_timestamp(TIMESTAMP, STRING) -> TIMESTAMP", FALLIBLE)
        .implementPerCall(
            site -> {
              CompiledArgument<ZoneConverter> zone = compileZone(site, 1);
              return Kernels.computeLong(row -> zone.getValue(row).toLocal(row.getLong(0)));
            });
    family
        .define("to_utc_timestamp(TIMESTAMP, STRING) -> TIMESTAMP", FALLIBLE)
        .implementPerCall(
            site -> {
              CompiledArgument<ZoneConverter> zone = compileZone(site, 1);
              return Kernels.computeLong(row -> zone.getValue(row).toInstant(row.getLong(0)));
            });
    family
        .define("convert_timezone(STRING, STRING, TIMESTAMP_NTZ) -> TIMESTAMP_NTZ", FALLIBLE)
        .implementPerCall(
            site -> {
              CompiledArgument<ZoneConverter> source = compileZone(site, 0);
              CompiledArgument<ZoneConverter> target = compileZone(site, 1);
              return Kernels.computeLong(
                  row ->
                      target.getValue(row).toLocal(source.getValue(row).toInstant(row.getLong(2))));
            });
    family
        .define("convert_timezone(STRING, TIMESTAMP_NTZ) -> TIMESTAMP_NTZ", FALLIBLE)
        .implementPerCall(
            site -> {
              CompiledArgument<ZoneConverter> target = compileZone(site, 0);
              return Kernels.computeLong(
                  row -> target.getValue(row).toLocal(row.getZone().toInstant(row.getLong(1))));
            });
  }

  private static CompiledArgument<ZoneConverter> compileZone(CallSite site, int argument) {
    return new CompiledArgument<>(
        site, argument, name -> new ZoneConverter(ZoneConverter.parseZone(name)));
  }
}
