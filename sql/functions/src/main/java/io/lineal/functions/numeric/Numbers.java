package io.lineal.functions.numeric;

import io.lineal.core.column.Column;
import io.lineal.core.column.Int128Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Layout;
import io.lineal.core.type.PowersOfTen;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.RowErrors;
import io.lineal.functions.type.TypeCoercion;
import io.lineal.functions.value.ColumnOperations;
import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** Range checks and conversions that numeric kernels share. */
public final class Numbers {
  private Numbers() {}

  /** Returns {@code value} if the result type of the call can store it. */
  public static long checkRange(Arguments row, long value) {
    int unusedBitCount = Long.SIZE - TypeCoercion.getBitCount(row.getSite().resultType());
    if (value << unusedBitCount >> unusedBitCount != value) {
      throw RowErrors.createOverflow();
    }
    return value;
  }

  /** Returns whether every value fits in a signed integer of {@code bitCount} bits. */
  public static boolean fitsInBits(long[] values, int rowCount, int bitCount) {
    if (bitCount >= Long.SIZE) {
      return true;
    }
    long magnitudes = 0;
    for (int i = 0; i < rowCount; i++) {
      magnitudes |= values[i] ^ (values[i] >> 63);
    }
    return magnitudes >>> (bitCount - 1) == 0;
  }

  /** Returns new values as the call's result, or null if one exceeds the integral result type. */
  public static @Nullable Column createIntegers(Arguments arguments, long[] values) {
    return fitsInBits(
            values,
            arguments.getRowCount(),
            TypeCoercion.getBitCount(arguments.getSite().resultType()))
        ? ColumnOperations.createLongs(arguments.getRowCount(), values, arguments.getSkippedRows())
        : null;
  }

  /** Returns new double bits as the call's result, rounded to single precision for a FLOAT. */
  public static Column createDoubles(Arguments arguments, long[] bits) {
    if (arguments.getSite().resultType().kind() == TypeKind.FLOAT) {
      for (int i = 0; i < arguments.getRowCount(); i++) {
        bits[i] = Double.doubleToRawLongBits((float) Double.longBitsToDouble(bits[i]));
      }
    }
    return ColumnOperations.createLongs(arguments.getRowCount(), bits, arguments.getSkippedRows());
  }

  /** Returns new unscaled values, which fit the precision, as the call's decimal result. */
  public static Column createDecimals(Arguments arguments, long[] unscaled) {
    int rowCount = arguments.getRowCount();
    LongColumn narrow =
        ColumnOperations.createLongs(rowCount, unscaled, arguments.getSkippedRows());
    if (arguments.getSite().resultType().getLayout() == Layout.LONG) {
      return narrow;
    }
    long[] high = new long[rowCount];
    for (int i = 0; i < rowCount; i++) {
      high[i] = unscaled[i] >> 63;
    }
    return new Int128Column(rowCount, high, unscaled, narrow.nulls());
  }

  /** Rounds half up to the scale of {@code type}; throws if the precision is exceeded. */
  public static BigDecimal fitDecimal(BigDecimal value, DataType type) {
    BigDecimal rounded = value.setScale(type.scale(), RoundingMode.HALF_UP);
    if (rounded.precision() > type.precision()) {
      throw RowErrors.createOverflow();
    }
    return rounded;
  }

  /**
   * Returns the integer nearest to {@code value * 10^scale}, or NaN if the product is so large or
   * so close to a tie that its rounding error could matter.
   */
  public static double tryRoundScaled(double value, int scale) {
    if (scale < 0 || scale > PowersOfTen.MAX_EXPONENT) {
      return Double.NaN;
    }
    double scaled = value * PowersOfTen.getPower(scale);
    double nearest = Math.rint(scaled);
    return Math.abs(scaled) < 0x1p40 && Math.abs(scaled - nearest) < 0.499 ? nearest : Double.NaN;
  }

  /** Truncates toward zero; throws for NaN and outside the range of a long. */
  public static long truncateToLong(double value) {
    if (!(value >= -0x1p63 && value <= 0x1p63)) {
      throw RowErrors.createOverflow();
    }
    return (long) value;
  }

  public static long requireDivisor(long divisor) {
    if (divisor == 0) {
      throw RowErrors.createDivisionByZero();
    }
    return divisor;
  }

  public static double requireDivisor(double divisor) {
    if (divisor == 0) {
      throw RowErrors.createDivisionByZero();
    }
    return divisor;
  }
}
