package io.lineal.functions.datetime;

import static io.lineal.functions.catalog.FunctionProperties.FAILS_ON_PATTERN;
import static io.lineal.functions.catalog.FunctionProperties.FALLIBLE;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.time.Dates;
import io.lineal.core.time.ZoneConverter;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.cast.Casts;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.expression.Node;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.CallSite;
import io.lineal.functions.kernel.CompiledArgument;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.kernel.KernelNode;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.numeric.NumberText;
import io.lineal.functions.type.TypeCoercion;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.Function;

/** Functions that format and parse dates and timestamps. */
final class DateTimeText {
  private static final String DEFAULT_PATTERN = "yyyy-MM-dd HH:mm:ss";

  private DateTimeText() {}

  static void defineFunctions(FunctionFamily family) {
    family
        .define("date_format(TIMESTAMP, STRING) -> STRING", FAILS_ON_PATTERN)
        .implementPerCall(site -> createFormatter(site, 1));
    // Spark's to_char reads a string as a number, so it must not become a timestamp here.
    family
        .define("to_char(TIMESTAMP, STRING) -> STRING", FAILS_ON_PATTERN)
        .addAliases("to_varchar")
        .resolveWith(
            arguments ->
                arguments.size() == 2 && TypeCoercion.isDateTime(arguments.getFirst().type())
                    ? new Binding(List.of(DataType.TIMESTAMP, DataType.STRING), DataType.STRING)
                    : null)
        .implementPerCall(site -> createFormatter(site, 1));
    NumberText.definePrinter(family);
    family
        .define("from_unixtime(BIGINT, STRING?) -> STRING", FALLIBLE)
        .implementPerCall(site -> createFormatter(site, Dates.MICROS_PER_SECOND));
    defineConversion(family, "to_timestamp", DataType.TIMESTAMP);
    defineConversion(family, "to_timestamp_ntz", DataType.TIMESTAMP_NTZ);
    defineConversion(family, "to_date", DataType.DATE);
    family.defineLong(
        "unix_timestamp() -> BIGINT",
        FALLIBLE,
        row -> Math.floorDiv(DateTimeFunctions.getSubmitTime(row), Dates.MICROS_PER_SECOND),
        "to_unix_timestamp");
    // Unlike unix_seconds, this rounds toward zero. The pattern has no effect, even if NULL.
    for (String type : DateTimeFunctions.TIMESTAMP_TYPES) {
      family
          .define("unix_timestamp(" + type + ", STRING?) -> BIGINT", FALLIBLE)
          .requireLosslessCasts(1)
          .implementNode(
              site ->
                  new KernelNode(
                      site.selectArguments(1, DataType.BIGINT),
                      Kernels.computeLong(row -> row.getLong(0) / Dates.MICROS_PER_SECOND),
                      false));
    }
    family
        .define("unix_timestamp(STRING, STRING?) -> BIGINT", FALLIBLE)
        .requireLosslessCasts(0, 1)
        .implementPerCall(DateTimeText::createParser);
  }

  /** Without a pattern, or for an argument that is not text, a conversion is a cast. */
  private static void defineConversion(FunctionFamily family, String name, DataType type) {
    family
        .define(name + "(STRING, STRING) -> " + type, FALLIBLE)
        // Spark reads a number as epoch seconds, which have no pattern.
        .refuseTypes(types -> type.equals(DataType.TIMESTAMP) && types.getFirst().isNumeric())
        .addTryVariant("try_" + name)
        .implementPerCall(DateTimeText::createParser);
    for (String parameters :
        List.of("STRING", "TIMESTAMP, STRING?", "TIMESTAMP_NTZ, STRING?", "DATE, STRING?")) {
      family
          .define(name + "(" + parameters + ") -> " + type, FALLIBLE)
          .addTryVariant("try_" + name)
          .implementNode(DateTimeText::createCast);
    }
    if (type.kind() == TypeKind.TIMESTAMP) {
      family
          .define(name + "(NUMERIC) -> " + type, FALLIBLE)
          .addTryVariant("try_" + name)
          .implementNode(Casts::createNode);
    }
  }

  /** With a pattern, Spark converts to or from TIMESTAMP_NTZ as if the zone were UTC. */
  private static Node createCast(CallSite site) {
    DataType source = site.getType(0);
    DataType target = site.resultType();
    if (site.getArgumentCount() > 1
        && source.equals(DataType.TIMESTAMP_NTZ) != target.equals(DataType.TIMESTAMP_NTZ)
        && !site.environment().timeZone().normalized().equals(ZoneOffset.UTC)) {
      throw new LinealException(
          ErrorCode.SQL_INVALID,
          "%s takes no pattern for a %s argument. Remove the pattern"
              .formatted(site.name(), source));
    }
    return Casts.createNode(site.selectArguments(1, target));
  }

  private static Function<Arguments, DateTimePattern> compilePattern(
      CallSite site, boolean isForParsing) {
    if (site.getArgumentCount() > 1) {
      return new CompiledArgument<>(site, 1, text -> new DateTimePattern(text, isForParsing))
          ::getValue;
    }
    DateTimePattern pattern = new DateTimePattern(DEFAULT_PATTERN, isForParsing);
    return _ -> pattern;
  }

  private static Kernel createFormatter(CallSite site, long microsPerUnit) {
    Function<Arguments, DateTimePattern> pattern = compilePattern(site, false);
    return Kernels.computeBytes(
        (row, output) ->
            pattern
                .apply(row)
                .writeInstant(
                    Math.multiplyExact(row.getLong(0), microsPerUnit), row.getZone(), output));
  }

  private static Kernel createParser(CallSite site) {
    Function<Arguments, DateTimePattern> pattern = compilePattern(site, true);
    TypeKind resultKind = site.resultType().kind();
    boolean isLocal = resultKind == TypeKind.TIMESTAMP_NTZ;
    ZoneConverter utc = new ZoneConverter(ZoneOffset.UTC);
    return Kernels.computeLong(
        row -> {
          long micros =
              pattern
                  .apply(row)
                  .parseInstant(row.getSlice(0), isLocal ? utc : row.getZone(), isLocal);
          return switch (resultKind) {
            case DATE -> Dates.toEpochDay(row.getZone().toLocal(micros));
            case BIGINT -> micros / Dates.MICROS_PER_SECOND;
            default -> micros;
          };
        });
  }
}
