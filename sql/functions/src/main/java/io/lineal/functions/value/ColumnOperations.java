package io.lineal.functions.value;

import io.lineal.core.Heap;
import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Int128Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.StructColumn;
import io.lineal.core.type.DataType;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Column operations that expressions and aggregates share. */
public final class ColumnOperations {
  private ColumnOperations() {}

  public static ConstantColumn createConstant(long value, int rowCount) {
    return new ConstantColumn(rowCount, new LongColumn(1, new long[] {value}, null));
  }

  /** Returns a long column after zeroing the null rows of {@code values}. */
  public static LongColumn createLongs(int rowCount, long[] values, boolean @Nullable [] nulls) {
    if (nulls != null) {
      for (int i = 0; i < rowCount; i++) {
        values[i] &= nulls[i] ? 0 : -1;
      }
    }
    return new LongColumn(rowCount, values, nulls);
  }

  public static long[] getLongs(Column column) {
    return ((LongColumn) column.flatten()).values();
  }

  /** Returns the null flags of any encoding without flattening its values. */
  public static boolean @Nullable [] getNulls(Column column) {
    if (column instanceof FlatColumn flat) {
      return flat.nulls();
    }
    if (!column.mayHaveNulls()) {
      return null;
    }
    boolean[] nulls = Heap.allocateBooleans(column.rowCount());
    for (int i = 0; i < nulls.length; i++) {
      nulls[i] = column.isNull(i);
    }
    return nulls;
  }

  /** Returns the flags of the rows that are null on either side, without changing an argument. */
  public static boolean @Nullable [] mergeNulls(
      boolean @Nullable [] left, boolean @Nullable [] right, int rowCount) {
    if (left == null || right == null) {
      return left == null ? right : left;
    }
    boolean[] merged = Heap.copyArray(left, rowCount);
    for (int i = 0; i < rowCount; i++) {
      merged[i] |= right[i];
    }
    return merged;
  }

  /** Returns the unscaled values of a decimal column if all fit in 64 bits, otherwise null. */
  public static long @Nullable [] findNarrowValues(FlatColumn column) {
    if (!(column instanceof Int128Column wide)) {
      return ((LongColumn) column).values();
    }
    long[] high = wide.high();
    long[] low = wide.low();
    long difference = 0;
    for (int i = 0; i < wide.rowCount(); i++) {
      difference |= high[i] ^ (low[i] >> 63);
    }
    return difference == 0 ? low : null;
  }

  /** Returns {@code column} with 0.0 in place of each -0.0, also in nested values. */
  public static Column normalizeZeros(DataType type, Column column) {
    if (!type.containsFloatingPoint()) {
      return column;
    }
    return switch (column.flatten()) {
      case ArrayColumn array ->
          new ArrayColumn(
              array.rowCount(),
              normalizeZeros(type.getElementType(), array.elements()),
              array.offsets(),
              array.nulls());
      case StructColumn struct ->
          new StructColumn(
              struct.rowCount(),
              IntStream.range(0, struct.fields().size())
                  .mapToObj(
                      i -> normalizeZeros(type.children().get(i).type(), struct.fields().get(i)))
                  .toList(),
              struct.nulls());
      case FlatColumn flat ->
          new LongColumn(
              flat.rowCount(),
              Arrays.stream(getLongs(flat))
                  .map(bits -> Double.doubleToLongBits(Double.longBitsToDouble(bits) + 0.0))
                  .toArray(),
              flat.nulls());
    };
  }
}
