package io.lineal.core.column;

/** Every row is row 0 of {@code value}. */
public record ConstantColumn(int rowCount, FlatColumn value) implements Column {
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
    return value.gatherRows(new int[rowCount], 0, rowCount);
  }

  @Override
  public long getRetainedBytes() {
    return value.getRetainedBytes();
  }
}
