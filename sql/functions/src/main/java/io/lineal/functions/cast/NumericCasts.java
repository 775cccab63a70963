package io.lineal.functions.cast;

import io.lineal.core.Heap;
import io.lineal.core.column.Column;
import io.lineal.core.column.Int128Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.LongColumn;
import io.lineal.core.time.Dates;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Layout;
import io.lineal.core.type.PowersOfTen;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.CallSite;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.numeric.DecimalArithmetic;
import io.lineal.functions.numeric.Int128;
import io.lineal.functions.numeric.Numbers;
import io.lineal.functions.type.TypeCoercion;
import io.lineal.functions.value.ColumnOperations;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** Casts among numbers, booleans and timestamps (as seconds). */
final class NumericCasts {
  private static final long MAX_EXACT_DOUBLE = 1L << 53;
  private static final int MICROS_SCALE = 6;

  private NumericCasts() {}

  static Kernel createKernel(CallSite site) {
    DataType source = site.getType(0);
    DataType target = site.resultType();
    if (source.kind() == TypeKind.TIMESTAMP) {
      return createTimestampCast(site);
    }
    return switch (target.kind()) {
      case BOOLEAN -> Kernels.computeBoolean(row -> readDouble(row) != 0);
      case FLOAT, DOUBLE ->
          source.isIntegral() && target.kind() == TypeKind.DOUBLE
              ? NumericCasts::widenIntegers
              : createFloatingPointCast(target);
      case DECIMAL ->
          source.isFloatingPoint()
              ? createDoubleToDecimalCast(target)
              : DecimalArithmetic.createRescale(site);
      case TIMESTAMP -> Kernels.computeLong(NumericCasts::convertSecondsToMicros);
      default -> createIntegralCast(source);
    };
  }

  private static Kernel createIntegralCast(DataType source) {
    if (source.isFloatingPoint()) {
      return Kernels.computeLong(
          row -> Numbers.checkRange(row, Numbers.truncateToLong(row.getDouble(0))));
    }
    if (source.getLayout() == Layout.INT128) {
      return Kernels.computeLong(
          row -> Numbers.checkRange(row, row.getDecimal(0).toBigInteger().longValueExact()));
    }
    long divisor = PowersOfTen.getPower(source.scale());
    return Kernels.addFastPath(
        arguments ->
            divisor == 1
                    && Numbers.fitsInBits(
                        arguments.getLongs(0),
                        arguments.getRowCount(),
                        TypeCoercion.getBitCount(arguments.getSite().resultType()))
                ? arguments.getColumn(0)
                : null,
        Kernels.computeLong(row -> Numbers.checkRange(row, row.getLong(0) / divisor)));
  }

  private static Column widenIntegers(Arguments arguments) {
    long[] values = arguments.getLongs(0);
    long[] result = Heap.allocateLongs(arguments.getRowCount());
    for (int i = 0; i < result.length; i++) {
      result[i] = Double.doubleToRawLongBits((double) values[i]);
    }
    return new LongColumn(result.length, result, arguments.getSkippedRows());
  }

  private static Kernel createFloatingPointCast(DataType target) {
    if (target.kind() == TypeKind.DOUBLE) {
      return Kernels.computeDouble(NumericCasts::readDouble);
    }
    return Kernels.computeDouble(
        row ->
            row.getValue(0) instanceof Number number
                ? number.floatValue()
                : (float) row.getLong(0));
  }

  private static double readDouble(Arguments row) {
    DataType type = row.getSite().getType(0);
    if (type.kind() != TypeKind.DECIMAL) {
      return type.isFloatingPoint() ? row.getDouble(0) : (double) row.getLong(0);
    }
    long unscaled;
    boolean isNarrow = true;
    if (row.getColumn(0) instanceof Int128Column wide) {
      unscaled = wide.low()[row.getRowIndex()];
      isNarrow = wide.high()[row.getRowIndex()] == unscaled >> 63;
    } else {
      unscaled = row.getLong(0);
    }
    // The quotient of two exact doubles is correctly rounded.
    return isNarrow
            && unscaled > -MAX_EXACT_DOUBLE
            && unscaled < MAX_EXACT_DOUBLE
            && type.scale() <= PowersOfTen.MAX_EXPONENT
        ? (double) unscaled / PowersOfTen.getPower(type.scale())
        : row.getDecimal(0).doubleValue();
  }

  /** As in Spark, NaN and the infinities become NULL. */
  private static Kernel createDoubleToDecimalCast(DataType target) {
    Int128 unscaled = new Int128();
    return Kernels.buildColumn(
        (row, output) -> {
          double value = row.getDouble(0);
          double nearest = Numbers.tryRoundScaled(value, target.scale());
          if (Double.isNaN(nearest)
              || !unscaled
                  .setValue((long) nearest >> 63, (long) nearest)
                  .appendTo(output, target.precision())) {
            JavaValues.appendValue(
                target,
                output,
                Double.isFinite(value)
                    ? Numbers.fitDecimal(BigDecimal.valueOf(value), target)
                    : null);
          }
        });
  }

  private static long convertSecondsToMicros(Arguments row) {
    DataType source = row.getSite().getType(0);
    if (source.isIntegral()) {
      return Math.multiplyExact(row.getLong(0), Dates.MICROS_PER_SECOND);
    }
    return source.isFloatingPoint()
        ? Numbers.truncateToLong(row.getDouble(0) * Dates.MICROS_PER_SECOND)
        : row.getDecimal(0).movePointRight(MICROS_SCALE).toBigInteger().longValueExact();
  }

  private static Kernel createTimestampCast(CallSite site) {
    DataType target = site.resultType();
    long unit = Dates.MICROS_PER_SECOND;
    if (target.isIntegral()) {

      return Kernels.computeLong(
          row -> Numbers.checkRange(row, Math.floorDiv(row.getLong(0), unit)));
    }
    if (target.isFloatingPoint()) {
      return arguments ->
          Numbers.createDoubles(
              arguments,
              ColumnOperations.getLongs(
                  Kernels.computeDouble(row -> (double) row.getLong(0) / unit)
                      .computeColumn(arguments)));
    }
    return Kernels.computeObject(
        row ->
            Numbers.fitDecimal(
                BigDecimal.valueOf(row.getLong(0))
                    .divide(BigDecimal.valueOf(unit), target.scale(), RoundingMode.HALF_UP),
                target));
  }
}
