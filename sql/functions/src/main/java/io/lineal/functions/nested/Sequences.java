package io.lineal.functions.nested;

import static io.lineal.functions.catalog.FunctionProperties.EXPANDING;

import io.lineal.core.column.LongColumnBuilder;
import io.lineal.core.time.Dates;
import io.lineal.core.type.DataType;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.catalog.FunctionProperties.Trait;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.RowErrors;
import io.lineal.functions.type.TypeCoercion;
import java.util.List;

/** SEQUENCE of (start, stop, step?), which includes {@code stop} if a step reaches it. */
final class Sequences {
  private static final int MAX_LENGTH = 100_000_000;

  /** Returns the value at a signed distance from the start. */
  private interface Progression {
    long computeElement(Arguments row, long distance);
  }

  private Sequences() {}

  static void defineFunctions(FunctionFamily family) {
    defineSequence(
        family,
        "INTEGRAL, INTEGRAL, INTEGRAL?) -> ARRAY<T>",
        1,
        1,
        (row, distance) -> Math.addExact(row.getLong(0), distance));
    defineSequence(
        family,
        "DATE, DATE, INTERVAL_DAY_TIME?) -> ARRAY<DATE>",
        Dates.MICROS_PER_DAY,
        1.0 / Dates.MICROS_PER_DAY,
        (row, micros) -> {
          if (micros % Dates.MICROS_PER_DAY != 0) {
            throw RowErrors.createInvalidArgument("the step between dates must be whole days");
          }
          return row.getLong(0) + Dates.toEpochDay(micros);
        });
    defineSequence(
        family,
        "DATE, DATE, INTERVAL_YEAR_MONTH) -> ARRAY<DATE>",
        1,
        28,
        (row, months) -> Dates.addMonths(row.getLong(0), months));
    defineSequence(
        family,
        "TIMESTAMP, TIMESTAMP, INTERVAL_DAY_TIME?) -> ARRAY<TIMESTAMP>",
        Dates.MICROS_PER_DAY,
        1,
        Sequences::addMicros);
    defineSequence(
        family,
        "TIMESTAMP, TIMESTAMP, INTERVAL_YEAR_MONTH) -> ARRAY<TIMESTAMP>",
        1,
        28.0 * Dates.MICROS_PER_DAY,
        (row, months) ->
            row.getZone()
                .toInstant(
                    Dates.addMonthsToTime(row.getZone().toLocal(row.getLong(0)), months),
                    row.getLong(0)));
    defineSequence(
        family,
        "TIMESTAMP_NTZ, TIMESTAMP_NTZ, INTERVAL_DAY_TIME?) -> ARRAY<TIMESTAMP_NTZ>",
        Dates.MICROS_PER_DAY,
        1,
        (row, micros) -> Math.addExact(row.getLong(0), micros));
    defineSequence(
        family,
        "TIMESTAMP_NTZ, TIMESTAMP_NTZ, INTERVAL_YEAR_MONTH) -> ARRAY<TIMESTAMP_NTZ>",
        1,
        28.0 * Dates.MICROS_PER_DAY,
        (row, months) -> Dates.addMonthsToTime(row.getLong(0), months));
  }

  static long checkLength(double length) {
    if (length > MAX_LENGTH) {
      throw RowErrors.createInvalidArgument(
          "the array would exceed the limit of " + MAX_LENGTH + " elements");
    }
    return (long) length;
  }

  /** The whole days of a step keep the local time, and its remainder is elapsed time. */
  private static long addMicros(Arguments row, long micros) {
    long step = row.getArgumentCount() > 2 ? row.getLong(2) : Dates.MICROS_PER_DAY;
    long elapsed = micros / step * (step % Dates.MICROS_PER_DAY);
    long local = Math.addExact(row.getZone().toLocal(row.getLong(0)), micros - elapsed);
    return Math.addExact(row.getZone().toInstant(local, row.getLong(0)), elapsed);
  }

  /**
   * Beside a DATE or TIMESTAMP_NTZ, a string takes that type, not the preferred TIMESTAMP. Strings
   * alone could denote any of the three, and untyped NULLs alone any type.
   */
  private static boolean keepsCommonType(String signature, List<DataType> types) {
    DataType common = TypeCoercion.findCommonType(types.get(0), types.get(1));
    if (DataType.STRING.equals(common)) {
      return signature.startsWith("INTEGRAL");
    }
    if (types.stream().allMatch(DataType.NULL::equals)) {
      return false;
    }
    return common == null || !TypeCoercion.isDateTime(common) || signature.startsWith(common + ",");
  }

  /** An untyped NULL or a string does not say which kind of interval the step is. */
  private static boolean lacksIntervalType(String signature, List<DataType> types) {
    return signature.contains("INTERVAL")
        && types.size() > 2
        && List.of(DataType.NULL, DataType.STRING).contains(types.getLast());
  }

  private static void defineSequence(
      FunctionFamily family,
      String signature,
      long defaultStep,
      double valuesPerStep,
      Progression progression) {
    family
        .define("sequence(" + signature, EXPANDING.with(Trait.EVALUATES_ARGUMENTS_IN_ORDER))
        .requireWidening()
        .refuseTypes(
            types -> !keepsCommonType(signature, types) || lacksIntervalType(signature, types))
        .implementKernel(
            ArrayTransforms.createKernel(
                (row, elements) -> {
                  long stop = row.getLong(1);
                  int direction = Integer.signum(Long.compare(stop, row.getLong(0)));
                  long step = row.getArgumentCount() > 2 ? row.getLong(2) : direction * defaultStep;
                  if (direction != 0 && Long.signum(step) != direction) {
                    throw RowErrors.createInvalidArgument(
                        "the step does not lead from the start to the stop");
                  }
                  checkLength(((double) stop - row.getLong(0)) / (step * valuesPerStep));
                  long value = row.getLong(0);
                  for (long index = 1; direction > 0 ? value <= stop : value >= stop; index++) {
                    ((LongColumnBuilder) elements).appendLong(value);
                    if (value == stop) {
                      break;
                    }
                    value = progression.computeElement(row, Math.multiplyExact(index, step));
                  }
                }));
  }
}
