package io.lineal.core.column;

import java.util.List;

/** An immutable batch of rows. It may have no columns, as the input of {@code COUNT(*)} does. */
public record Page(int rowCount, Column[] columns) {
  /** Producers aim for this size, which keeps a column in the CPU cache; consumers accept any. */
  public static final int TARGET_ROW_COUNT = 4096;

  public Column getColumn(int index) {
    return columns[index];
  }

  public Page gatherRows(int[] rows, int offset, int count) {
    Column[] result = new Column[columns.length];
    for (int i = 0; i < result.length; i++) {
      result[i] = columns[i].gatherRows(rows, offset, count);
    }
    return new Page(count, result);
  }

  public Page selectColumns(List<Integer> indexes) {
    Column[] result = new Column[indexes.size()];
    for (int i = 0; i < result.length; i++) {
      result[i] = columns[indexes.get(i)];
    }
    return new Page(rowCount, result);
  }

  public long getRetainedBytes() {
    long byteCount = 0;
    for (Column column : columns) {
      byteCount += column.getRetainedBytes();
    }
    return byteCount;
  }
}
