package io.lineal.core.column;

import io.lineal.core.Heap;
import io.lineal.core.type.DataType;
import java.util.Arrays;

/** Every row is row 0 of {@code value}. */
public record ConstantColumn(int rowCount, FlatColumn value) implements Column {
  public static ConstantColumn createNulls(DataType type, int rowCount) {
    ColumnBuilder builder = ColumnBuilder.create(type);
    builder.appendNull();
    return new ConstantColumn(rowCount, builder.build());
  }

  @Override
  public boolean isNull(int row) {
    return value.isNull(0);
  }

  @Override
  public boolean mayHaveNulls() {
    return value.isNull(0);
  }

  @Override
  public ConstantColumn gatherRows(int[] rows, int offset, int count) {
    return new ConstantColumn(count, value);
  }

  @Override
  public FlatColumn flatten() {
    if (value instanceof LongColumn(_, long[] values, _) && !value.isNull(0)) {
      long[] result = Heap.allocateLongs(rowCount);
      if (values[0] != 0) {
        Arrays.fill(result, values[0]);
      }
      return new LongColumn(rowCount, result, null);
    }
    return value.gatherRows(Heap.allocateInts(rowCount), 0, rowCount);
  }

  @Override
  public long getRetainedBytes() {
    return value.getRetainedBytes();
  }
}
