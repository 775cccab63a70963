package io.lineal.core.column;

import org.jspecify.annotations.Nullable;

/** A column with one stored value per row. The value stored for a null row is zero or empty. */
public sealed interface FlatColumn extends Column
    permits LongColumn, Int128Column, BytesColumn, ArrayColumn, StructColumn {
  /** Returns the null flags, or null if no row is null. */
  boolean @Nullable [] nulls();

  @Override
  FlatColumn gatherRows(int[] rows, int offset, int count);

  @Override
  default boolean isNull(int row) {
    boolean[] nulls = nulls();
    return nulls != null && nulls[row];
  }

  @Override
  default boolean mayHaveNulls() {
    return nulls() != null;
  }

  @Override
  default FlatColumn flatten() {
    return this;
  }
}
