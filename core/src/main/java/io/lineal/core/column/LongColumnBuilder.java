package io.lineal.core.column;

import io.lineal.core.Heap;

/** Builds a {@link LongColumn}. */
public final class LongColumnBuilder extends ColumnBuilder {
  private long[] values = new long[0];

  public void appendLong(long value) {
    reserveRows(1);
    values[rowCount++] = value;
  }

  @Override
  public LongColumn build() {
    return new LongColumn(rowCount, values, nulls);
  }

  @Override
  void resizeValues(int newCapacity) {
    values = Heap.copyArray(values, newCapacity);
  }

  @Override
  void writeEmptyValue() {
    values[rowCount] = 0;
  }

  @Override
  void writeRange(FlatColumn source, int start, int count) {
    System.arraycopy(((LongColumn) source).values(), start, values, rowCount, count);
  }

  @Override
  void writeRows(FlatColumn source, int[] rows, int offset, int count) {
    LongColumn.gatherValues(((LongColumn) source).values(), rows, offset, count, values, rowCount);
  }
}
