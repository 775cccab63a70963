package io.lineal.planner.inspection;

import io.lineal.core.column.JavaValues;
import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The result of SHOW or DESCRIBE, which is complete when the job is planned. */
public final class ResultRows {
  private final List<Field> fields;
  private final List<List<Expression>> rows = new ArrayList<>();

  /** All columns are strings, except for {@code isTemporary}. */
  public ResultRows(String... columnNames) {
    fields =
        Stream.of(columnNames)
            .map(
                name ->
                    new Field(
                        name, name.equals("isTemporary") ? DataType.BOOLEAN : DataType.STRING))
            .toList();
  }

  public static ResultRows createColumn(String columnName, List<String> values) {
    ResultRows result = new ResultRows(columnName);
    values.forEach(result::addRow);
    return result;
  }

  public ResultRows addRow(@Nullable Object... values) {
    rows.add(
        IntStream.range(0, fields.size())
            .<Expression>mapToObj(i -> JavaValues.createLiteral(fields.get(i).type(), values[i]))
            .toList());
    return this;
  }

  public List<Field> getFields() {
    return fields;
  }

  public List<List<Expression>> getRows() {
    return rows;
  }
}
