package io.lineal.planner.logical;

import io.lineal.core.expression.Expression;
import io.lineal.core.table.TableScan;
import io.lineal.core.type.Field;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds no column to {@link #table}, and only tells the planner what the stored ones mean. */
public interface ForwardingTable extends ExtendedTable {
  @Override
  default List<Field> getSchema() {
    return table().getSchema();
  }

  @Override
  default void prefetchStatistics() {
    table().prefetchStatistics();
  }

  @Override
  default TableScan planScan(List<Integer> columns, @Nullable Expression pruningPredicate) {
    return table().planScan(columns, pruningPredicate);
  }
}
