package io.lineal.format.parquet.read;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Int128Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Layout;
import java.util.Arrays;

/** Conversions of decoded decimals, which have no nulls and may be modified in place. */
final class DecimalConversions {
  private DecimalConversions() {}

  /** Decodes big-endian two's complement values of any length. */
  static FlatColumn decodeBytes(BytesColumn source, DataType type) {
    int count = source.rowCount();
    byte[] bytes = source.bytes();
    int[] offsets = source.offsets();
    long[] highs = new long[count];
    long[] lows = new long[count];
    for (int i = 0; i < count; i++) {
      long low = offsets[i] == offsets[i + 1] ? 0 : bytes[offsets[i]] >> 7;
      long high = low;
      for (int offset = offsets[i]; offset < offsets[i + 1]; offset++) {
        high = (high << 8) | (low >>> 56);
        low = (low << 8) | (bytes[offset] & 0xFF);
      }
      highs[i] = high;
      lows[i] = low;
    }
    return type.getLayout() == Layout.LONG
        ? new LongColumn(count, lows, null)
        : new Int128Column(count, highs, lows, null);
  }

  /**
   * Multiplies by ten to the power of {@code scaleIncrease}; the results must fit {@code target}.
   */
  static FlatColumn rescaleValues(FlatColumn source, int scaleIncrease, DataType target) {
    if (target.getLayout() == Layout.LONG) {
      return scaleIncrease == 0
          ? source
          : ValueConversions.multiplyLongs(Math.powExact(10L, scaleIncrease)).apply(source);
    }
    Int128Column wide =
        source instanceof LongColumn longs ? extendSign(longs) : (Int128Column) source;
    long[] highs = wide.high();
    long[] lows = wide.low();
    for (int digit = 0; digit < scaleIncrease; digit++) {
      for (int i = 0; i < wide.rowCount(); i++) {
        highs[i] = highs[i] * 10 + Math.unsignedMultiplyHigh(lows[i], 10);
        lows[i] *= 10;
      }
    }
    return wide;
  }

  private static Int128Column extendSign(LongColumn source) {
    long[] highs = new long[source.rowCount()];
    Arrays.setAll(highs, i -> source.values()[i] >> 63);
    return new Int128Column(highs.length, highs, source.values(), null);
  }
}
