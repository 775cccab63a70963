package io.lineal.connect.arrow;

import io.lineal.core.column.Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.type.Field;
import io.lineal.execution.arrow.ArrowWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A small table whose values have the types of {@link JavaValues}. */
public record ArrowRows(List<Field> fields, List<List<@Nullable Object>> rows) {
  public static final ArrowRows EMPTY = new ArrowRows(List.of(), List.of());

  /** Returns an Arrow IPC stream with one batch. */
  public byte[] encodeStream() {
    Column[] columns = new Column[fields.size()];
    for (int index = 0; index < columns.length; index++) {
      List<@Nullable Object> values = new ArrayList<>();
      for (List<@Nullable Object> row : rows) {
        values.add(row.get(index));
      }
      columns[index] = JavaValues.createColumn(fields.get(index).type(), values);
    }
    return new ArrowWriter(fields).encodePage(new Page(rows.size(), columns));
  }
}
