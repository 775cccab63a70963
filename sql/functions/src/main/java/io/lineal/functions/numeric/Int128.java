package io.lineal.functions.numeric;

import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Int128Column;
import io.lineal.core.column.Int128ColumnBuilder;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.LongColumnBuilder;
import io.lineal.core.type.DataType;
import io.lineal.core.type.PowersOfTen;
import java.math.BigInteger;

/** A mutable two's complement 128-bit integer. Each operation reports an overflow as false. */
public final class Int128 {
  private static final long[] LIMIT_HIGH = new long[DataType.MAX_DECIMAL_PRECISION + 1];
  private static final long[] LIMIT_LOW = new long[LIMIT_HIGH.length];

  static {
    for (int i = 0; i < LIMIT_HIGH.length; i++) {
      BigInteger limit = BigInteger.TEN.pow(i);
      LIMIT_HIGH[i] = limit.shiftRight(64).longValue();
      LIMIT_LOW[i] = limit.longValue();
    }
  }

  // The magnitude stays below 2^127, so the operations need no sign handling.
  private long high;
  private long low;
  private boolean isNegative;

  /** Loads the unscaled value of a decimal or integral column. */
  public Int128 loadValue(FlatColumn column, int row) {
    if (column instanceof Int128Column wide) {
      return setValue(wide.high()[row], wide.low()[row]);
    }
    long value = ((LongColumn) column).values()[row];
    return setValue(value >> 63, value);
  }

  /** The value must exceed -2^127. */
  public Int128 setValue(long newHigh, long newLow) {
    high = newHigh;
    low = newLow;
    isNegative = newHigh < 0;
    if (isNegative) {
      complementBits();
    }
    return this;
  }

  public boolean isZero() {
    return (high | low) == 0;
  }

  public void clearSign() {
    isNegative = false;
  }

  public void negateValue() {
    isNegative = !isNegative;
  }

  public boolean addValue(Int128 other) {
    if (isNegative == other.isNegative) {
      long sum = low + other.low;
      high += other.high + (Long.compareUnsigned(sum, low) < 0 ? 1 : 0);
      low = sum;
      return high >= 0;
    }
    high -= other.high + (Long.compareUnsigned(low, other.low) < 0 ? 1 : 0);
    low -= other.low;
    if (high < 0) {
      complementBits();
      negateValue();
    }
    return true;
  }

  public boolean multiplyBy(Int128 other) {
    isNegative ^= other.isNegative;
    if (other.high == 0) {
      return multiplyMagnitude(other.low);
    }
    long factor = low;
    boolean isNarrow = high == 0;
    high = other.high;
    low = other.low;
    return isNarrow && multiplyMagnitude(factor);
  }

  /** Divides, rounding half up. Also returns false if the non-zero divisor needs over 63 bits. */
  public boolean divideBy(Int128 divisor) {
    if (divisor.high != 0 || divisor.low < 0) {
      return false;
    }
    isNegative ^= divisor.isNegative;
    divideRounded(divisor.low);
    return true;
  }

  /** Multiplies by 10 to the power of {@code exponent}, rounding half up if that is negative. */
  public boolean shiftDecimalPoint(int exponent) {
    for (; exponent > 0; exponent -= PowersOfTen.MAX_EXPONENT) {
      if (!multiplyMagnitude(PowersOfTen.getPower(Math.min(exponent, PowersOfTen.MAX_EXPONENT)))) {
        return false;
      }
      if (exponent <= PowersOfTen.MAX_EXPONENT) {
        return true;
      }
    }
    // Only the leading discarded digit decides the rounding, so earlier steps truncate.
    for (; exponent < -PowersOfTen.MAX_EXPONENT; exponent += PowersOfTen.MAX_EXPONENT) {
      divideMagnitude(PowersOfTen.getPower(PowersOfTen.MAX_EXPONENT));
    }
    if (exponent < 0) {
      divideRounded(PowersOfTen.getPower(-exponent));
    }
    return true;
  }

  /** Appends the value to a builder of a decimal type, unless it has too many digits. */
  public boolean appendTo(ColumnBuilder output, int precision) {
    if (high > LIMIT_HIGH[precision]
        || (high == LIMIT_HIGH[precision]
            && Long.compareUnsigned(low, LIMIT_LOW[precision]) >= 0)) {
      return false;
    }
    long signedLow = isNegative ? -low : low;
    if (output instanceof Int128ColumnBuilder wideOutput) {
      wideOutput.appendInt128(isNegative ? ~high + (low == 0 ? 1 : 0) : high, signedLow);
    } else {
      ((LongColumnBuilder) output).appendLong(signedLow);
    }
    return true;
  }

  private void complementBits() {
    high = ~high + (low == 0 ? 1 : 0);
    low = -low;
  }

  private boolean multiplyMagnitude(long unsignedFactor) {
    long carry = Math.unsignedMultiplyHigh(low, unsignedFactor);
    long upper = high * unsignedFactor;
    boolean fits =
        Math.unsignedMultiplyHigh(high, unsignedFactor) == 0
            && (upper | carry | (upper + carry)) >= 0;
    high = upper + carry;
    low *= unsignedFactor;
    return fits;
  }

  private void divideRounded(long divisor) {
    long remainder = divideMagnitude(divisor);
    if (remainder >= divisor - remainder && ++low == 0) {
      high++;
    }
  }

  /** Divides by a positive divisor; returns the remainder. */
  private long divideMagnitude(long divisor) {
    long remainder = 0;
    if (high != 0) {
      remainder = high % divisor;
      high /= divisor;
    }
    if (remainder == 0) {
      long quotient = Long.divideUnsigned(low, divisor);
      remainder = low - quotient * divisor;
      low = quotient;
      return remainder;
    }
    // Long division that brings down as many bits per step as fit above the divisor.
    int stepBitCount = Long.numberOfLeadingZeros(divisor);
    for (int remainingBitCount = Long.SIZE;
        remainingBitCount > 0;
        remainingBitCount -= stepBitCount) {
      int bitCount = Math.min(stepBitCount, remainingBitCount);
      long dividend = (remainder << bitCount) | (low >>> (Long.SIZE - bitCount));
      long digit = Long.divideUnsigned(dividend, divisor);
      remainder = dividend - digit * divisor;
      low = (low << bitCount) | digit;
    }
    return remainder;
  }
}
