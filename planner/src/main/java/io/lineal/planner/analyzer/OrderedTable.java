package io.lineal.planner.analyzer;

import io.lineal.core.plan.Expression;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.TableScan;
import io.lineal.core.type.Field;
import io.lineal.planner.logical.ExtendedTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The table of a cache, which stores the keys of {@link SourceOrder} in {@code keyFields}. */
record OrderedTable(Catalog.Table table, List<Integer> keyFields) implements ExtendedTable {
  @Override
  public List<Field> getSchema() {
    return table.getSchema();
  }

  @Override
  public void prefetchStatistics() {
    table.prefetchStatistics();
  }

  @Override
  public TableScan planScan(List<Integer> columns, @Nullable Expression pruningPredicate) {
    return table.planScan(columns, pruningPredicate);
  }
}
