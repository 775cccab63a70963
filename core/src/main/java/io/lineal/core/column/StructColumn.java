package io.lineal.core.column;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Every field has {@code rowCount} rows, and is null wherever the struct is null. */
public record StructColumn(int rowCount, List<Column> fields, boolean @Nullable [] nulls)
    implements FlatColumn {
  @Override
  public StructColumn gatherRows(int[] rows, int offset, int count) {
    return new StructColumn(
        count,
        fields.stream().map(field -> field.gatherRows(rows, offset, count)).toList(),
        NullFlags.gatherFlags(nulls, rows, offset, count));
  }

  @Override
  public long getRetainedBytes() {
    return fields.stream().mapToLong(Column::getRetainedBytes).sum()
        + NullFlags.getRetainedBytes(nulls);
  }
}
