package io.lineal.functions.numeric;

import io.lineal.core.column.Column;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.kernel.Kernels;
import org.jspecify.annotations.Nullable;

/** Checked arithmetic on longs. The fast paths detect an overflow once per page. */
public final class IntegerArithmetic {
  public static final Kernel ADD =
      Kernels.addFastPath(
          IntegerArithmetic::tryAdd,
          Kernels.computeLong(
              row -> Numbers.checkRange(row, Math.addExact(row.getLong(0), row.getLong(1)))));
  public static final Kernel SUBTRACT =
      Kernels.addFastPath(
          IntegerArithmetic::trySubtract,
          Kernels.computeLong(
              row -> Numbers.checkRange(row, Math.subtractExact(row.getLong(0), row.getLong(1)))));
  public static final Kernel MULTIPLY =
      Kernels.addFastPath(
          IntegerArithmetic::tryMultiply,
          Kernels.computeLong(
              row -> Numbers.checkRange(row, Math.multiplyExact(row.getLong(0), row.getLong(1)))));
  public static final Kernel DIVIDE =
      Kernels.computeLong(
          row -> Math.divideExact(row.getLong(0), Numbers.requireDivisor(row.getLong(1))));
  public static final Kernel REMAINDER =
      Kernels.computeLong(row -> row.getLong(0) % Numbers.requireDivisor(row.getLong(1)));
  public static final Kernel NEGATE =
      Kernels.computeLong(row -> Numbers.checkRange(row, Math.negateExact(row.getLong(0))));

  private IntegerArithmetic() {}

  private static @Nullable Column tryAdd(Arguments arguments) {
    long[] left = arguments.getLongs(0);
    long[] right = arguments.getLongs(1);
    long[] result = new long[arguments.getRowCount()];
    long overflow = 0;
    for (int i = 0; i < result.length; i++) {
      long sum = left[i] + right[i];
      overflow |= (left[i] ^ sum) & (right[i] ^ sum);
      result[i] = sum;
    }
    return overflow < 0 ? null : Numbers.createIntegers(arguments, result);
  }

  private static @Nullable Column trySubtract(Arguments arguments) {
    long[] left = arguments.getLongs(0);
    long[] right = arguments.getLongs(1);
    long[] result = new long[arguments.getRowCount()];
    long overflow = 0;
    for (int i = 0; i < result.length; i++) {
      long difference = left[i] - right[i];
      overflow |= (left[i] ^ right[i]) & (left[i] ^ difference);
      result[i] = difference;
    }
    return overflow < 0 ? null : Numbers.createIntegers(arguments, result);
  }

  private static @Nullable Column tryMultiply(Arguments arguments) {
    long[] result =
        tryMultiply(arguments.getLongs(0), arguments.getLongs(1), arguments.getRowCount());
    return result == null ? null : Numbers.createIntegers(arguments, result);
  }

  /** Returns the products, or null if one needs more than 64 bits. */
  static long @Nullable [] tryMultiply(long[] left, long[] right, int rowCount) {
    long[] result = new long[rowCount];
    long overflow = 0;
    for (int i = 0; i < rowCount; i++) {
      long product = left[i] * right[i];
      overflow |= Math.multiplyHigh(left[i], right[i]) ^ (product >> 63);
      result[i] = product;
    }
    return overflow == 0 ? result : null;
  }
}
