package io.lineal.functions.numeric;

import static java.lang.Double.doubleToRawLongBits;
import static java.lang.Double.longBitsToDouble;

import io.lineal.core.column.Column;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.kernel.Kernels;
import org.jspecify.annotations.Nullable;

/** Arithmetic on DOUBLE and FLOAT. Each operator has its own loop so that C2 vectorizes it. */
public final class DoubleArithmetic {
  public static final Kernel DIVIDE =
      Kernels.addFastPath(
          DoubleArithmetic::tryDivide,
          Kernels.computeDouble(
              row -> row.getDouble(0) / Numbers.requireDivisor(row.getDouble(1))));
  public static final Kernel REMAINDER =
      Kernels.computeDouble(row -> row.getDouble(0) % Numbers.requireDivisor(row.getDouble(1)));
  public static final Kernel NEGATE = Kernels.computeDouble(row -> -row.getDouble(0));

  private DoubleArithmetic() {}

  public static Column addColumns(Arguments arguments) {
    long[] left = arguments.getLongs(0);
    long[] right = arguments.getLongs(1);
    long[] result = new long[arguments.getRowCount()];
    for (int i = 0; i < result.length; i++) {
      result[i] = doubleToRawLongBits(longBitsToDouble(left[i]) + longBitsToDouble(right[i]));
    }
    return Numbers.createDoubles(arguments, result);
  }

  public static Column subtractColumns(Arguments arguments) {
    long[] left = arguments.getLongs(0);
    long[] right = arguments.getLongs(1);
    long[] result = new long[arguments.getRowCount()];
    for (int i = 0; i < result.length; i++) {
      result[i] = doubleToRawLongBits(longBitsToDouble(left[i]) - longBitsToDouble(right[i]));
    }
    return Numbers.createDoubles(arguments, result);
  }

  public static Column multiplyColumns(Arguments arguments) {
    long[] left = arguments.getLongs(0);
    long[] right = arguments.getLongs(1);
    long[] result = new long[arguments.getRowCount()];
    for (int i = 0; i < result.length; i++) {
      result[i] = doubleToRawLongBits(longBitsToDouble(left[i]) * longBitsToDouble(right[i]));
    }
    return Numbers.createDoubles(arguments, result);
  }

  private static @Nullable Column tryDivide(Arguments arguments) {
    long[] left = arguments.getLongs(0);
    long[] right = arguments.getLongs(1);
    long[] result = new long[arguments.getRowCount()];
    long zeroFlags = 0;
    for (int i = 0; i < result.length; i++) {
      zeroFlags |= (right[i] & Long.MAX_VALUE) - 1;
      result[i] = doubleToRawLongBits(longBitsToDouble(left[i]) / longBitsToDouble(right[i]));
    }
    return zeroFlags < 0 ? null : Numbers.createDoubles(arguments, result);
  }
}
