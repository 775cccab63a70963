package io.lineal.execution.sort;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Int128Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.ValueOrder;
import io.lineal.core.plan.SortKey;
import io.lineal.core.type.DataType;
import io.lineal.execution.key.Hashes;
import java.util.Arrays;

/**
 * Encodes values as sequences of longs whose signed order is the order of a sort key. A number
 * takes one long and a wide decimal two. A string takes one per 7 bytes, with the count of
 * remaining bytes, up to 8, in the lowest byte. Nested values have no encoding.
 */
public final class SortPrefixes {
  private static final int STRING_BYTES_PER_PREFIX = 7;

  private SortPrefixes() {}

  /**
   * Writes the first prefix of every row. A smaller prefix means an earlier row; equal prefixes
   * decide nothing.
   */
  public static void encodeFirstPrefixes(
      SortKey key, DataType type, FlatColumn column, int[] sequence, long[] prefixes) {
    encodePrefixes(key, type, column, 0, sequence, 0, column.rowCount(), prefixes);
    boolean[] nulls = column.nulls();
    for (int i = 0; nulls != null && i < column.rowCount(); i++) {
      if (nulls[i]) {
        prefixes[i] = key.nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
      }
    }
  }

  /** Returns whether only values equal to that of {@code row} have its first {@code prefix}. */
  public static boolean identifiesValue(FlatColumn column, int row, long prefix) {
    boolean mayBeNull = prefix == Long.MIN_VALUE || prefix == Long.MAX_VALUE;
    return !mayBeNull && isLastPrefix(column, row, 0);
  }

  /** Sets {@code prefixes[i]} to prefix number {@code depth} of {@code rows[i]}, ignoring nulls. */
  static void encodePrefixes(
      SortKey key,
      DataType type,
      FlatColumn column,
      int depth,
      int[] rows,
      int start,
      int end,
      long[] prefixes) {
    long inversion = key.descending() ? -1L : 0L;
    if (column instanceof LongColumn longs) {
      encodeLongs(longs.values(), type.isFloatingPoint(), inversion, rows, start, end, prefixes);
    } else if (column instanceof BytesColumn strings) {
      for (int i = start; i < end; i++) {
        prefixes[i] = encodeString(strings, rows[i], depth) ^ inversion;
      }
    } else if (column instanceof Int128Column decimals) {
      long[] words = depth == 0 ? decimals.high() : decimals.low();
      encodeLongs(
          words,
          false,
          depth == 0 ? inversion : inversion ^ Long.MIN_VALUE,
          rows,
          start,
          end,
          prefixes);
    } else {
      Arrays.fill(prefixes, start, end, 0);
    }
  }

  /** Returns whether prefix number {@code depth} is the last one of the value in {@code row}. */
  static boolean isLastPrefix(FlatColumn column, int row, int depth) {
    if (column instanceof BytesColumn strings) {
      return strings.getLength(row) <= (depth + 1) * STRING_BYTES_PER_PREFIX;
    }
    return column instanceof LongColumn || depth == 1;
  }

  private static void encodeLongs(
      long[] values,
      boolean isFloatingPoint,
      long inversion,
      int[] rows,
      int start,
      int end,
      long[] prefixes) {
    for (int i = start; i < end; i++) {
      long value = values[rows[i]];
      prefixes[i] = (isFloatingPoint ? ValueOrder.toSortKey(value) : value) ^ inversion;
    }
  }

  private static long encodeString(BytesColumn column, int row, int depth) {
    int start = column.offsets()[row] + depth * STRING_BYTES_PER_PREFIX;
    int remaining = column.offsets()[row + 1] - start;
    long word =
        Hashes.readShortValue(column.bytes(), start, Math.min(remaining, STRING_BYTES_PER_PREFIX));
    return (Long.reverseBytes(word) | Math.min(remaining, STRING_BYTES_PER_PREFIX + 1))
        ^ Long.MIN_VALUE;
  }
}
