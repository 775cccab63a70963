package io.lineal.format.parquet.read;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Int128Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Layout;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;

/**
 * Conversions of decoded numbers to a type that holds only some values of the stored type. They
 * throw {@link ArithmeticException} for the others, and never round.
 */
final class ExactConversions {
  private ExactConversions() {}

  /**
   * Converts to an integer or decimal type.
   *
   * @param source unscaled values: integers, or big-endian two's complement bytes of any length
   */
  static FlatColumn convertNumbers(FlatColumn source, int scale, DataType target) {
    if (source instanceof LongColumn && scale == 0 && target.isIntegral()) {
      int unusedBitCount = Long.SIZE - getBitCount(target);
      return ValueConversions.mapLongs(
              value -> {
                if (value << unusedBitCount >> unusedBitCount != value) {
                  throw new ArithmeticException(value + " is out of range");
                }
                return value;
              })
          .apply(source);
    }
    long[] highs = new long[source.rowCount()];
    long[] lows = new long[source.rowCount()];
    for (int row = 0; row < lows.length; row++) {
      BigInteger value = rescaleValue(new BigDecimal(getUnscaledValue(source, row), scale), target);
      highs[row] = value.shiftRight(Long.SIZE).longValue();
      lows[row] = value.longValue();
    }
    return target.getLayout() == Layout.LONG
        ? new LongColumn(lows.length, lows, null)
        : new Int128Column(lows.length, highs, lows, null);
  }

  static long convertToDoubleBits(long value) {
    double converted = (double) value;
    // The cast back saturates, so it would accept the largest long, which rounds up to 2^63.
    if ((long) converted != value || value == Long.MAX_VALUE) {
      throw new ArithmeticException(value + " would be rounded");
    }
    return Double.doubleToRawLongBits(converted);
  }

  private static BigInteger rescaleValue(BigDecimal value, DataType target) {
    BigDecimal rescaled = value.setScale(target.scale(), RoundingMode.DOWN);
    boolean isInRange =
        target.isIntegral()
            ? rescaled.unscaledValue().bitLength() < getBitCount(target)
            : rescaled.precision() <= target.precision();
    if (!isInRange || rescaled.compareTo(value) != 0) {
      throw new ArithmeticException(
          value.stripTrailingZeros().toPlainString()
              + (isInRange ? " would be rounded" : " is out of range"));
    }
    return rescaled.unscaledValue();
  }

  private static BigInteger getUnscaledValue(FlatColumn source, int row) {
    return switch (source) {
      case BytesColumn bytes ->
          bytes.getLength(row) == 0
              ? BigInteger.ZERO
              : new BigInteger(bytes.bytes(), bytes.offsets()[row], bytes.getLength(row));
      case Int128Column wide ->
          new BigInteger(
              ByteBuffer.allocate(2 * Long.BYTES)
                  .putLong(wide.high()[row])
                  .putLong(wide.low()[row])
                  .array());
      default -> BigInteger.valueOf(((LongColumn) source).values()[row]);
    };
  }

  private static int getBitCount(DataType integerType) {
    return switch (integerType.kind()) {
      case TINYINT -> Byte.SIZE;
      case SMALLINT -> Short.SIZE;
      case INT -> Integer.SIZE;
      default -> Long.SIZE;
    };
  }
}
