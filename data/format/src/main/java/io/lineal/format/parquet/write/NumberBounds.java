package io.lineal.format.parquet.write;

import io.lineal.core.column.Int128Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Layout;

/** Tracks the bounds of the values of a {@link LongColumn} or an {@link Int128Column}. */
final class NumberBounds {
  private final DataType type;
  private long valueCount;
  private long nanCount;
  private long minimum = Long.MAX_VALUE;
  private long maximum = Long.MIN_VALUE;
  private double minimumDouble = Double.POSITIVE_INFINITY;
  private double maximumDouble = Double.NEGATIVE_INFINITY;

  /** The low halves of wide decimals, whose high halves are {@code minimum} and {@code maximum}. */
  private long minimumLow = -1;

  private long maximumLow = 0;

  NumberBounds(DataType type) {
    this.type = type;
  }

  void addLongs(long[] values, int count) {
    valueCount += count;
    if (type.isFloatingPoint()) {
      addDoubles(values, count);
      return;
    }
    long lower = minimum;
    long upper = maximum;
    for (int i = 0; i < count; i++) {
      lower = Math.min(lower, values[i]);
      upper = Math.max(upper, values[i]);
    }
    minimum = lower;
    maximum = upper;
  }

  /** Returns how many low bytes can differ among the values of {@link #addLongs}. */
  int countVaryingBytes() {
    return Long.BYTES - Long.numberOfLeadingZeros(minimum ^ maximum) / Byte.SIZE;
  }

  void addInt128s(Int128Column values) {
    valueCount += values.rowCount();
    for (int i = 0; i < values.rowCount(); i++) {
      long high = values.high()[i];
      long low = values.low()[i];
      if (high < minimum || (high == minimum && Long.compareUnsigned(low, minimumLow) < 0)) {
        minimum = high;
        minimumLow = low;
      }
      if (high > maximum || (high == maximum && Long.compareUnsigned(low, maximumLow) > 0)) {
        maximum = high;
        maximumLow = low;
      }
    }
  }

  ValueBounds getBounds() {
    if (valueCount == nanCount) {
      return new ValueBounds(false, null, null, nanCount);
    }
    if (type.isFloatingPoint()) {
      return new ValueBounds(
          true,
          JavaValues.createLiteral(type, minimumDouble),
          JavaValues.createLiteral(type, maximumDouble),
          nanCount);
    }
    return new ValueBounds(
        true, createLiteral(minimum, minimumLow), createLiteral(maximum, maximumLow), 0);
  }

  private void addDoubles(long[] values, int count) {
    for (int i = 0; i < count; i++) {
      double value = Double.longBitsToDouble(values[i]);
      if (Double.isNaN(value)) {
        nanCount++;
      } else {
        minimumDouble = Math.min(minimumDouble, value);
        maximumDouble = Math.max(maximumDouble, value);
      }
    }
  }

  private Expression.Literal createLiteral(long value, long low) {
    return new Expression.Literal(
        type.getLayout() == Layout.INT128
            ? JavaValues.toBigInteger(value, low).toString()
            : Long.toString(value),
        type);
  }
}
