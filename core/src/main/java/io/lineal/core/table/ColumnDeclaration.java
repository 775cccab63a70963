package io.lineal.core.table;

import io.lineal.core.type.DataType;
import org.jspecify.annotations.Nullable;

/**
 * What CREATE TABLE declared for a column besides its stored type.
 *
 * @param narrowType TINYINT or SMALLINT for an INT column, which Iceberg has no types for
 * @param maxLength the n of VARCHAR(n)
 * @param isParquetPartition whether the column partitions a table created with USING parquet
 */
public record ColumnDeclaration(
    @Nullable String comment,
    @Nullable DataType narrowType,
    @Nullable Integer maxLength,
    boolean isNotNull,
    boolean isParquetPartition) {
  public static final ColumnDeclaration EMPTY =
      new ColumnDeclaration(null, null, null, false, false);

  public ColumnDeclaration withParquetPartition() {
    return new ColumnDeclaration(comment, narrowType, maxLength, isNotNull, true);
  }
}
