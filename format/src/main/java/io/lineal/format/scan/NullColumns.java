package io.lineal.format.scan;

import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.type.DataType;

/** The values of a column that a file does not have. */
public final class NullColumns {
  private NullColumns() {}

  public static Column createNulls(DataType type, int rowCount) {
    ColumnBuilder builder = ColumnBuilder.create(type);
    builder.appendNull();
    return new ConstantColumn(rowCount, builder.build());
  }
}
