package io.lineal.format.parquet.read;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Int128Column;
import io.lineal.core.column.LongColumn;
import java.util.Arrays;

/** Spreads the non-null values of a page over the rows that its null flags leave. */
final class NullExpansion {
  private NullExpansion() {}

  static FlatColumn insertNulls(FlatColumn values, boolean[] nulls, int rowCount) {
    int valueCount = values.rowCount();
    return switch (values) {
      case LongColumn longs ->
          new LongColumn(rowCount, spreadLongs(longs.values(), valueCount, nulls, rowCount), nulls);
      case Int128Column wide ->
          new Int128Column(
              rowCount,
              spreadLongs(wide.high(), valueCount, nulls, rowCount),
              spreadLongs(wide.low(), valueCount, nulls, rowCount),
              nulls);
      case BytesColumn bytes ->
          new BytesColumn(
              rowCount, bytes.bytes(), spreadOffsets(bytes.offsets(), nulls, rowCount), nulls);
      default ->
          throw new IllegalArgumentException("A Parquet page cannot hold a " + values.getClass());
    };
  }

  /** Moves {@code ids[0 .. valueCount)} to the non-null rows, in place. */
  static void spreadIds(int[] ids, int valueCount, boolean[] nulls, int rowCount, int nullId) {
    int index = valueCount - 1;
    int row = rowCount - 1;
    for (; index >= 0; row--) {
      // Arithmetic in place of a branch, which scattered nulls would mispredict.
      int nullMask = nulls[row] ? -1 : 0;
      ids[row] = (ids[index] & ~nullMask) | (nullId & nullMask);
      index -= 1 + nullMask;
    }
    Arrays.fill(ids, 0, row + 1, nullId);
  }

  private static long[] spreadLongs(long[] values, int valueCount, boolean[] nulls, int rowCount) {
    long[] result = new long[rowCount];
    for (int row = 0, index = 0; index < valueCount; row++) {
      int isNull = nulls[row] ? 1 : 0;
      result[row] = values[index] & (isNull - 1L);
      index += 1 - isNull;
    }
    return result;
  }

  private static int[] spreadOffsets(int[] offsets, boolean[] nulls, int rowCount) {
    int[] result = new int[rowCount + 1];
    result[0] = offsets[0];
    for (int row = 0, index = 0; row < rowCount; row++) {
      index += nulls[row] ? 0 : 1;
      result[row + 1] = offsets[index];
    }
    return result;
  }
}
