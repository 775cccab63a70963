package io.lineal.functions.value;

import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Int128Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.StructColumn;
import io.lineal.core.type.DataType;
import java.util.Arrays;

/**
 * Spark's total order: NaN is largest, -0.0 equals 0.0, and a null element or field is smallest.
 */
public final class Ordering {
  private Ordering() {}

  /** Maps the bits of a double to a long with the same order. */
  public static long toSortKey(long bits) {
    long magnitude = Math.min(bits & Long.MAX_VALUE, 0x7ff0000000000001L);
    return bits < 0 && magnitude <= 0x7ff0000000000000L ? -magnitude : magnitude;
  }

  /** The inverse of {@link #toSortKey}, except that -0.0 comes back as 0.0. */
  public static double toDouble(long sortKey) {
    return Math.copySign(Double.longBitsToDouble(Math.abs(sortKey)), (double) sortKey);
  }

  public static int compareValues(
      DataType type, Column left, int leftRow, Column right, int rightRow) {
    FlatColumn leftBase = Columns.getBase(left);
    FlatColumn rightBase = Columns.getBase(right);
    int i = Columns.getBaseRow(left, leftRow);
    int j = Columns.getBaseRow(right, rightRow);
    if (leftBase.isNull(i) || rightBase.isNull(j)) {
      return Boolean.compare(rightBase.isNull(j), leftBase.isNull(i));
    }
    return switch (leftBase) {
      case LongColumn longs ->
          compareLongs(type, longs.values()[i], ((LongColumn) rightBase).values()[j]);
      case BytesColumn bytes -> compareBytes(bytes, i, (BytesColumn) rightBase, j);
      case Int128Column wide -> compareInt128(wide, i, (Int128Column) rightBase, j);
      case ArrayColumn array ->
          compareArrays(type.getElementType(), array, i, (ArrayColumn) rightBase, j);
      case StructColumn struct -> compareStructs(type, struct, i, (StructColumn) rightBase, j);
    };
  }

  private static int compareLongs(DataType type, long left, long right) {
    return type.isFloatingPoint()
        ? Long.compare(toSortKey(left), toSortKey(right))
        : Long.compare(left, right);
  }

  public static int compareBytes(BytesColumn left, int i, BytesColumn right, int j) {
    return Arrays.compareUnsigned(
        left.bytes(),
        left.offsets()[i],
        left.offsets()[i + 1],
        right.bytes(),
        right.offsets()[j],
        right.offsets()[j + 1]);
  }

  private static int compareInt128(Int128Column left, int i, Int128Column right, int j) {
    int order = Long.compare(left.high()[i], right.high()[j]);
    return order != 0 ? order : Long.compareUnsigned(left.low()[i], right.low()[j]);
  }

  private static int compareArrays(
      DataType elementType, ArrayColumn left, int i, ArrayColumn right, int j) {
    int leftLength = left.offsets()[i + 1] - left.offsets()[i];
    int rightLength = right.offsets()[j + 1] - right.offsets()[j];
    int order = 0;
    for (int k = 0; order == 0 && k < Math.min(leftLength, rightLength); k++) {
      order =
          compareValues(
              elementType,
              left.elements(),
              left.offsets()[i] + k,
              right.elements(),
              right.offsets()[j] + k);
    }
    return order != 0 ? order : Integer.compare(leftLength, rightLength);
  }

  private static int compareStructs(
      DataType type, StructColumn left, int i, StructColumn right, int j) {
    int order = 0;
    for (int k = 0; order == 0 && k < left.fields().size(); k++) {
      order =
          compareValues(
              type.children().get(k).type(), left.fields().get(k), i, right.fields().get(k), j);
    }
    return order;
  }

  /** Sorts {@code rows[start .. end)} in ascending order of their values; the sort is stable. */
  public static void sortRows(DataType type, Column values, int[] rows, int start, int end) {
    if (end - start > 1) {
      mergeSort(type, values, rows, start, end, new int[(end - start) / 2]);
    }
  }

  private static void mergeSort(
      DataType type, Column values, int[] rows, int start, int end, int[] buffer) {
    if (end - start < 2) {
      return;
    }
    int leftCount = (end - start) / 2;
    int right = start + leftCount;
    mergeSort(type, values, rows, start, right, buffer);
    mergeSort(type, values, rows, right, end, buffer);
    System.arraycopy(rows, start, buffer, 0, leftCount);
    for (int left = 0, target = start; left < leftCount; target++) {
      boolean takesRight =
          right < end && compareValues(type, values, rows[right], values, buffer[left]) < 0;
      rows[target] = takesRight ? rows[right++] : buffer[left++];
    }
  }
}
