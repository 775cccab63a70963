package io.lineal.planner.logical;

import io.lineal.core.file.SchemaGuesses;
import io.lineal.core.table.Catalog;
import java.util.List;

/** The rows of {@link #table}, with computed columns after its own. */
public interface ExtendedTable extends Catalog.Table {
  Catalog.Table table();

  static Catalog.Table unwrapTable(Catalog.Table table) {
    return table instanceof ExtendedTable extended ? unwrapTable(extended.table()) : table;
  }

  @Override
  default SchemaGuesses getGuesses() {
    return table().getGuesses();
  }

  @Override
  default boolean dependsOnReadColumns() {
    return table().dependsOnReadColumns();
  }

  @Override
  default long estimateRowCount() {
    return table().estimateRowCount();
  }

  @Override
  default Catalog.ColumnStatistics estimateStatistics(int column) {
    return column < table().getSchema().size()
        ? table().estimateStatistics(column)
        : new Catalog.ColumnStatistics(estimateRowCount() * Long.BYTES, null, null, null);
  }

  @Override
  default List<String> listLocations() {
    return table().listLocations();
  }
}
