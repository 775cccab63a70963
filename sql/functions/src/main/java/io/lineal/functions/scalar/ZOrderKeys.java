package io.lineal.functions.scalar;

import io.lineal.core.time.Dates;
import io.lineal.core.type.DataType;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.kernel.Slice;
import java.util.Arrays;

/** The sort key of a Z-order, which interleaves 64 order-preserving bits of each argument. */
final class ZOrderKeys {
  private ZOrderKeys() {}

  static Kernel createKernel() {
    return Kernels.computeBytes(
        (row, output) -> {
          long[] values = new long[row.getArgumentCount()];
          Arrays.setAll(values, index -> row.isNull(index) ? 0 : convertToUnsigned(row, index));
          byte[] key = new byte[Long.BYTES * values.length];
          int keyBit = 0;
          for (int valueBit = Long.SIZE - 1; valueBit >= 0; valueBit--) {
            for (long value : values) {
              key[keyBit >> 3] |= (byte) (((value >>> valueBit) & 1) << (7 - (keyBit & 7)));
              keyBit++;
            }
          }
          output.appendBytes(key, 0, key.length);
        });
  }

  /** As in Iceberg's Spark action, a timestamp counts in seconds, and a text has 8 bytes. */
  private static long convertToUnsigned(Arguments row, int index) {
    DataType type = row.getSite().getType(index);
    return switch (type.kind()) {
      case BOOLEAN -> Boolean.TRUE.equals(row.getValue(index)) ? Long.MIN_VALUE : 0;
      case FLOAT, DOUBLE -> convertDouble(row.getDouble(index));
      case DECIMAL -> convertDouble(row.getDecimal(index).doubleValue());
      case STRING, BINARY -> readPrefix(row.getSlice(index));
      case TIMESTAMP, TIMESTAMP_NTZ ->
          Math.floorDiv(row.getLong(index), Dates.MICROS_PER_SECOND) ^ Long.MIN_VALUE;
      default -> row.getLong(index) ^ Long.MIN_VALUE;
    };
  }

  private static long convertDouble(double value) {
    long bits = Double.doubleToLongBits(value);
    return bits ^ ((bits >> (Long.SIZE - 1)) | Long.MIN_VALUE);
  }

  private static long readPrefix(Slice text) {
    long prefix = 0;
    for (int offset = 0; offset < Long.BYTES; offset++) {
      prefix =
          (prefix << 8) | (offset < text.getLength() ? text.bytes[text.start + offset] & 0xff : 0);
    }
    return prefix;
  }
}
