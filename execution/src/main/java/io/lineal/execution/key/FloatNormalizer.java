package io.lineal.execution.key;

import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.column.StructColumn;
import io.lineal.core.type.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Replaces -0.0 by 0.0 and every NaN by the canonical one, so that equal keys have equal bits. */
public final class FloatNormalizer {
  private final List<DataType> types;
  private final int[] floatColumns;

  public FloatNormalizer(List<DataType> types) {
    this.types = types;
    floatColumns =
        IntStream.range(0, types.size())
            .filter(i -> types.get(i).containsFloatingPoint())
            .toArray();
  }

  private static long normalizeBits(long bits) {
    return Double.doubleToLongBits(Double.longBitsToDouble(bits) + 0.0);
  }

  public Page normalizePage(Page page) {
    if (floatColumns.length == 0) {
      return page;
    }
    Column[] columns = page.columns().clone();
    for (int index : floatColumns) {
      columns[index] = normalizeColumn(types.get(index), columns[index]);
    }
    return new Page(page.rowCount(), columns);
  }

  private static Column normalizeColumn(DataType type, Column column) {
    if (!type.containsFloatingPoint()) {
      return column;
    }
    return switch (column.flatten()) {
      case LongColumn doubles -> normalizeDoubles(doubles);
      case ArrayColumn(int rowCount, Column elements, int[] offsets, boolean[] nulls) ->
          new ArrayColumn(
              rowCount, normalizeColumn(type.getElementType(), elements), offsets, nulls);
      case StructColumn(int rowCount, List<Column> fields, boolean[] nulls) ->
          new StructColumn(
              rowCount,
              IntStream.range(0, fields.size())
                  .mapToObj(i -> normalizeColumn(type.children().get(i).type(), fields.get(i)))
                  .toList(),
              nulls);
      case FlatColumn other -> other;
    };
  }

  private static LongColumn normalizeDoubles(LongColumn column) {
    long[] values = column.values();
    int row = 0;
    while (row < column.rowCount() && values[row] == normalizeBits(values[row])) {
      row++;
    }
    if (row == column.rowCount()) {
      return column;
    }
    long[] normalized = Arrays.copyOf(values, column.rowCount());
    for (; row < normalized.length; row++) {
      normalized[row] = normalizeBits(values[row]);
    }
    return new LongColumn(normalized.length, normalized, column.nulls());
  }
}
