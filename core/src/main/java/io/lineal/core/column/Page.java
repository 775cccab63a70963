package io.lineal.core.column;

import io.lineal.core.Heap;
import java.util.Arrays;
import java.util.List;

/** An immutable batch of rows. It may have no columns, as the input of {@code COUNT(*)} does. */
public record Page(int rowCount, Column[] columns) {
  /** Producers aim for this size, which keeps a column in the CPU cache; consumers accept any. */
  public static final int TARGET_ROW_COUNT = 4096;

  /**
   * The size of a scan's pages with transient strings, whose arrays are reused. A file writer gets
   * them without a copy, and twice the rows cluster to a 5% smaller size (journal/last-stage.md).
   */
  public static final int TRANSIENT_ROW_COUNT = 2 * TARGET_ROW_COUNT;

  /**
   * The size of a scan's pages whose rows are then clustered for a local file. Reordering more rows
   * takes longer than the compressor gains (journal/last-stage-limits.md).
   */
  public static final int CLUSTERED_ROW_COUNT = 32_000;

  public Column getColumn(int index) {
    return columns[index];
  }

  public Page gatherRows(int[] rows, int offset, int count) {
    Column[] result = new Column[columns.length];
    for (int i = 0; i < result.length; i++) {
      Heap.checkColumn(i);
      result[i] = columns[i].gatherRows(rows, offset, count);
    }
    return new Page(count, result);
  }

  /** Returns a copy of the rows {@code start .. start + count)}. */
  public Page copyRange(int start, int count) {
    int[] rows = Heap.allocateInts(count);
    for (int i = 0; i < count; i++) {
      rows[i] = start + i;
    }
    return gatherRows(rows, 0, count);
  }

  /** Returns the same rows with only flat columns. */
  public Page flatten() {
    Column[] result = new Column[columns.length];
    for (int i = 0; i < result.length; i++) {
      Heap.checkColumn(i);
      result[i] = columns[i].flatten();
    }
    return new Page(rowCount, result);
  }

  /** Returns this page's columns followed by {@code others}. */
  public Page appendColumns(Column... others) {
    Column[] result = Arrays.copyOf(columns, columns.length + others.length);
    System.arraycopy(others, 0, result, columns.length, others.length);
    return new Page(rowCount, result);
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
