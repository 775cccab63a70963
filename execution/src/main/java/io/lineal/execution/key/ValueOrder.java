package io.lineal.execution.key;

import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Int128Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.StructColumn;
import io.lineal.core.type.DataType;
import java.util.Arrays;

/** The ascending order of single values. NULL comes first, also inside arrays and structs. */
public final class ValueOrder {
  private ValueOrder() {}

  /** Maps the bits of a double to a long with the same order: NaN last, -0.0 equal to 0.0. */
  public static long getOrderedBits(long bits) {
    long normalized = FloatNormalizer.normalizeBits(bits);
    return normalized ^ ((normalized >> 63) >>> 1);
  }

  /** Compares values in any encoding. */
  public static int compareValues(
      DataType type, Column left, int leftRow, Column right, int rightRow) {
    boolean isLeftNull = left.isNull(leftRow);
    boolean isRightNull = right.isNull(rightRow);
    if (isLeftNull || isRightNull) {
      return Boolean.compare(isRightNull, isLeftNull);
    }
    return compareNonNull(
        type,
        getStorage(left),
        getIndex(left, leftRow),
        getStorage(right),
        getIndex(right, rightRow));
  }

  public static int compareNonNull(
      DataType type, FlatColumn left, int leftRow, FlatColumn right, int rightRow) {
    if (left instanceof LongColumn longs) {
      long first = longs.values()[leftRow];
      long second = ((LongColumn) right).values()[rightRow];
      return type.isFloatingPoint()
          ? Long.compare(getOrderedBits(first), getOrderedBits(second))
          : Long.compare(first, second);
    }
    if (left instanceof BytesColumn strings) {
      return compareStrings(strings, leftRow, (BytesColumn) right, rightRow);
    }
    if (left instanceof Int128Column decimals) {
      Int128Column others = (Int128Column) right;
      int order = Long.compare(decimals.high()[leftRow], others.high()[rightRow]);
      return order != 0
          ? order
          : Long.compareUnsigned(decimals.low()[leftRow], others.low()[rightRow]);
    }
    return left instanceof ArrayColumn arrays
        ? compareArrays(type.getElementType(), arrays, leftRow, (ArrayColumn) right, rightRow)
        : compareStructs(type, (StructColumn) left, leftRow, (StructColumn) right, rightRow);
  }

  /** Returns the flat column that stores the values of {@code column}. */
  static FlatColumn getStorage(Column column) {
    if (column instanceof DictionaryColumn encoded) {
      return encoded.dictionary();
    }
    return column instanceof ConstantColumn constant ? constant.value() : (FlatColumn) column;
  }

  private static int getIndex(Column column, int row) {
    if (column instanceof DictionaryColumn encoded) {
      return encoded.ids()[row];
    }
    return column instanceof ConstantColumn ? 0 : row;
  }

  private static int compareStrings(
      BytesColumn left, int leftRow, BytesColumn right, int rightRow) {
    return Arrays.compareUnsigned(
        left.bytes(),
        left.offsets()[leftRow],
        left.offsets()[leftRow + 1],
        right.bytes(),
        right.offsets()[rightRow],
        right.offsets()[rightRow + 1]);
  }

  private static int compareArrays(
      DataType elementType, ArrayColumn left, int leftRow, ArrayColumn right, int rightRow) {
    int leftStart = left.offsets()[leftRow];
    int rightStart = right.offsets()[rightRow];
    int leftLength = left.offsets()[leftRow + 1] - leftStart;
    int rightLength = right.offsets()[rightRow + 1] - rightStart;
    for (int i = 0; i < Math.min(leftLength, rightLength); i++) {
      int order =
          compareValues(
              elementType, left.elements(), leftStart + i, right.elements(), rightStart + i);
      if (order != 0) {
        return order;
      }
    }
    return Integer.compare(leftLength, rightLength);
  }

  private static int compareStructs(
      DataType type, StructColumn left, int leftRow, StructColumn right, int rightRow) {
    for (int i = 0; i < left.fields().size(); i++) {
      DataType fieldType = type.children().get(i).type();
      int order =
          compareValues(fieldType, left.fields().get(i), leftRow, right.fields().get(i), rightRow);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }
}
