package io.lineal.functions.scalar;

import static io.lineal.functions.catalog.FunctionProperties.FALLIBLE;
import static io.lineal.functions.catalog.FunctionProperties.TOTAL;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.time.Dates;
import io.lineal.core.type.DataType;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.catalog.SqlFunction;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.kernel.Slice;
import io.lineal.functions.string.Utf8;
import io.lineal.functions.type.TypeCoercion;
import io.lineal.functions.value.Murmur3;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/**
 * Iceberg's partition transforms, under the names that its Spark catalog gives them. They count
 * from 1970 in UTC, whatever the job's time zone.
 */
public final class TransformFunctions {
  public static final String NAME_PREFIX = "system.";

  public static final Map<String, SqlFunction> FUNCTIONS = createFamily().indexFunctions();

  private static final int EPOCH_YEAR = 1970;

  private TransformFunctions() {}

  private static FunctionFamily createFamily() {
    FunctionFamily family = new FunctionFamily("Partition transforms");
    for (String type : List.of("DATE", "TIMESTAMP", "TIMESTAMP_NTZ")) {
      defineCalendarTransforms(family, type, type.equals("DATE") ? day -> day : Dates::toEpochDay);
    }
    for (String type : List.of("TIMESTAMP", "TIMESTAMP_NTZ")) {
      defineTimeTransform(
          family,
          "system.hours(" + type + ") -> INT",
          micros -> (int) Math.floorDiv(micros, Dates.MICROS_PER_HOUR));
    }
    family
        .define("system.bucket(INT, ANY) -> INT", FALLIBLE)
        .refuseTypes(
            types -> !isTruncatable(types.getLast()) && !TypeCoercion.isDateTime(types.getLast()))
        .implementPerCall(site -> createBucketKernel(site.getType(1)));
    family
        .define("system.truncate(INT, ANY) -> ANY", FALLIBLE)
        .refuseTypes(types -> !isTruncatable(types.getLast()))
        .deriveResult(arguments -> arguments.getLast().type())
        .implementPerCall(site -> createTruncateKernel(site.getType(1)));
    family
        .define("system.zorder(ANY, ANY...) -> BINARY", TOTAL)
        .refuseTypes(types -> types.stream().anyMatch(type -> !type.children().isEmpty()))
        .acceptNulls()
        .implementPerCall(_ -> ZOrderKeys.createKernel());
    return family;
  }

  private static void defineCalendarTransforms(
      FunctionFamily family, String type, LongUnaryOperator toEpochDay) {
    defineTimeTransform(family, "system.days(" + type + ") -> DATE", toEpochDay);
    defineTimeTransform(
        family,
        "system.months(" + type + ") -> INT",
        value -> countMonths(toEpochDay.applyAsLong(value)));
    defineTimeTransform(
        family,
        "system.years(" + type + ") -> INT",
        value -> Math.floorDiv(countMonths(toEpochDay.applyAsLong(value)), 12));
  }

  private static void defineTimeTransform(
      FunctionFamily family, String signature, LongUnaryOperator transform) {
    family
        .define(signature, TOTAL)
        .refuseTypes(types -> !signature.contains("(" + types.getFirst().kind() + ")"))
        .implementKernel(Kernels.computeLong(row -> transform.applyAsLong(row.getLong(0))));
  }

  private static long countMonths(long epochDay) {
    long date = Dates.splitDate(epochDay);
    return (Dates.getYear(date) - EPOCH_YEAR) * 12L + Dates.getMonth(date) - 1;
  }

  private static boolean isTruncatable(DataType type) {
    return switch (type.kind()) {
      case INT, BIGINT, DECIMAL, STRING, BINARY -> true;
      default -> false;
    };
  }

  private static Kernel createBucketKernel(DataType type) {
    return switch (type.kind()) {
      case STRING, BINARY ->
          Kernels.computeLong(row -> selectBucket(row, hashSlice(row.getSlice(1))));
      case DECIMAL ->
          Kernels.computeLong(
              row ->
                  selectBucket(
                      row,
                      hashSlice(Slice.wrapBytes(row.getDecimal(1).unscaledValue().toByteArray()))));
      default ->
          Kernels.computeLong(
              row -> selectBucket(row, Murmur3.computeStandardHash(row.getLong(1))));
    };
  }

  private static int hashSlice(Slice value) {
    return Murmur3.computeStandardHash(value.bytes, value.start, value.end);
  }

  private static int selectBucket(Arguments row, int hash) {
    return (hash & Integer.MAX_VALUE) % getParameter(row);
  }

  /** The integer formulas overflow exactly as Iceberg's do, with which readers prune. */
  private static Kernel createTruncateKernel(DataType type) {
    return switch (type.kind()) {
      case STRING ->
          Kernels.computeBytes(
              (row, output) -> {
                Slice text = row.getSlice(1);
                text.end = Utf8.skipCharacters(text.bytes, text.start, text.end, getParameter(row));
                text.appendTo(output);
              });
      case BINARY ->
          Kernels.computeBytes(
              (row, output) -> {
                Slice bytes = row.getSlice(1);
                bytes.end = bytes.start + Math.min(bytes.getLength(), getParameter(row));
                bytes.appendTo(output);
              });
      case DECIMAL -> Kernels.computeObject(TransformFunctions::truncateDecimal);
      case INT ->
          Kernels.computeLong(
              row -> {
                int width = getParameter(row);
                int truncated = row.getInt(1) - (row.getInt(1) % width + width) % width;
                return truncated;
              });
      default ->
          Kernels.computeLong(
              row -> row.getLong(1) - Math.floorMod(row.getLong(1), getParameter(row)));
    };
  }

  private static BigDecimal truncateDecimal(Arguments row) {
    BigDecimal value = row.getDecimal(1);
    BigInteger remainder = value.unscaledValue().mod(BigInteger.valueOf(getParameter(row)));
    BigDecimal truncated = value.subtract(new BigDecimal(remainder, value.scale()));
    DataType type = row.getSite().resultType();
    if (truncated.precision() > type.precision()) {
      throw new LinealException(
          ErrorCode.INVALID_CAST,
          "truncate(%d, %s) is %s, which %s cannot hold"
              .formatted(getParameter(row), value, truncated, type));
    }
    return truncated;
  }

  private static int getParameter(Arguments row) {
    int parameter = row.getInt(0);
    if (parameter <= 0) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "The first argument of %s is %d, but must be positive"
              .formatted(row.getSite().name(), parameter));
    }
    return parameter;
  }
}
