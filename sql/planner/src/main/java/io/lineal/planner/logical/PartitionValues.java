package io.lineal.planner.logical;

import io.lineal.core.expression.Expression;
import io.lineal.core.table.PartitionField;
import io.lineal.core.table.TableLayout;
import io.lineal.core.table.Transform;
import io.lineal.core.type.DataType;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;

/** Builds the expressions that compute a table's partition values and sort keys. */
public final class PartitionValues {
  private PartitionValues() {}

  /** {@code columns} returns the expression of the table's column with an index. */
  public static List<Expression> createValues(TableLayout layout, IntFunction<Expression> columns) {
    return Lists.map(layout.partitionFields(), field -> createValue(layout, field, columns));
  }

  public static Expression createValue(
      TableLayout layout, PartitionField field, IntFunction<Expression> columns) {
    DataType type = layout.getValueType(field);
    Transform transform = field.transform();
    String function = "system." + transform.kind().name().toLowerCase(Locale.ROOT);
    return switch (transform.kind()) {
      case VOID -> Expressions.createNull(type);
      case IDENTITY -> createSource(layout, field, columns);
      case YEAR, MONTH, DAY, HOUR ->
          Expressions.createCall(function + "s", type, createSource(layout, field, columns));
      case BUCKET, TRUNCATE ->
          Expressions.createCall(
              function,
              type,
              Expressions.createInt(transform.parameter()),
              createSource(layout, field, columns));
    };
  }

  private static Expression createSource(
      TableLayout layout, PartitionField field, IntFunction<Expression> columns) {
    List<Integer> indexes = layout.findSourceIndexes(field);
    Expression source = columns.apply(indexes.getFirst());
    for (int index : indexes.subList(1, indexes.size())) {
      source =
          Expressions.createCall(
              "get_field",
              source.type().children().get(index).type(),
              source,
              Expressions.createInt(index));
    }
    return source;
  }
}
