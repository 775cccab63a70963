package io.lineal.connect.translation;

import io.lineal.connect.arrow.ArrowRows;
import io.lineal.core.table.ColumnDescription;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Lists;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes rows that a client has sent, or that the server has computed, into the plan. */
final class LocalRows {
  private LocalRows() {}

  static ColumnDescription createColumn(String name, DataType type) {
    return new ColumnDescription(name, type, false, null);
  }

  static Step createStep(ArrowRows rows) {
    return createStep(
        Lists.map(rows.fields(), field -> createColumn(field.name(), field.type())), rows.rows());
  }

  static Step createSingleRow() {
    return createStep(List.of(), List.of(List.of()));
  }

  static Step createStep(List<ColumnDescription> columns, List<List<@Nullable Object>> rows) {
    return createStep(columns, Lists.map(columns, ColumnDescription::type), rows);
  }

  static Step createStep(
      List<ColumnDescription> columns,
      List<DataType> valueTypes,
      List<List<@Nullable Object>> rows) {
    Step step =
        new Step("local")
            .addAll(
                Lists.map(columns, column -> Types.formatDeclaration(column.name(), column.type())))
            .addAll(Lists.map(columns, column -> !column.isNotNull()));
    for (List<@Nullable Object> row : rows) {
      step.addAll(
          IntStream.range(0, row.size())
              .mapToObj(
                  i ->
                      row.get(i) == null
                          ? "NULL"
                          : SqlLiterals.formatValue(valueTypes.get(i), row.get(i)))
              .toList());
    }
    return step;
  }
}
