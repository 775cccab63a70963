package io.lineal.functions.expression;

import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Int128Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.StructColumn;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Flattens one argument, page after page. It expands a constant only once. */
public final class Flattener {
  private @Nullable FlatColumn constantValue;
  private @Nullable FlatColumn expansion;

  public FlatColumn flattenColumn(Column column) {
    if (!(column instanceof ConstantColumn constant)) {
      return column.flatten();
    }
    int rowCount = column.rowCount();
    if (expansion == null
        || !Objects.equals(constantValue, constant.value())
        || expansion.rowCount() < rowCount) {
      constantValue = constant.value();
      expansion = constant.flatten();
    }
    return switch (expansion) {
      case LongColumn longs -> new LongColumn(rowCount, longs.values(), longs.nulls());
      case Int128Column wide -> new Int128Column(rowCount, wide.high(), wide.low(), wide.nulls());
      case BytesColumn bytes ->
          new BytesColumn(rowCount, bytes.bytes(), bytes.offsets(), bytes.nulls());
      case ArrayColumn array ->
          new ArrayColumn(rowCount, array.elements(), array.offsets(), array.nulls());
      case StructColumn _ -> constant.flatten();
    };
  }
}
