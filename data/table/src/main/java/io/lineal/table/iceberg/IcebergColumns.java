package io.lineal.table.iceberg;

import io.lineal.core.table.ColumnDescription;
import io.lineal.core.type.Field;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;

/** Converts top-level columns with their comments and constraints. */
public final class IcebergColumns {
  private IcebergColumns() {}

  public static List<ColumnDescription> describeColumns(String tableName, Schema schema) {
    return IcebergSchemas.convertSchema(tableName, schema).stream()
        .map(
            field -> {
              Types.NestedField column = schema.asStruct().field(field.name());
              return new ColumnDescription(
                  field.name(), field.type(), column.isRequired(), column.doc());
            })
        .toList();
  }

  /** Numbers the fields from 1. */
  public static Schema createSchema(List<ColumnDescription> columns) {
    AtomicInteger lastId = new AtomicInteger();
    Schema schema =
        IcebergSchemas.createSchema(
            columns.stream().map(column -> new Field(column.name(), column.type())).toList(),
            _ -> lastId.incrementAndGet());
    return new Schema(
        columns.stream()
            .map(
                column ->
                    Types.NestedField.from(schema.asStruct().field(column.name()))
                        .isOptional(!column.isNotNull())
                        .withDoc(column.comment())
                        .build())
            .toList());
  }
}
