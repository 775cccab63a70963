package io.lineal.testing.sql;

import io.lineal.core.expression.Expression;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.TableDeclaration;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableVersion;
import io.lineal.core.type.Field;
import java.util.List;
import java.util.function.Function;

/** Multiplies the row counts of small tables, so that they get the plans of large ones. */
record ScaledCatalog(Catalog catalog, Function<String, Long> factorByTable) implements Catalog {
  private record ScaledTable(Table table, long factor) implements Table {
    @Override
    public List<Field> getSchema() {
      return table.getSchema();
    }

    @Override
    public long estimateRowCount() {
      return table.estimateRowCount() * factor;
    }

    @Override
    public ColumnStatistics estimateStatistics(int column) {
      ColumnStatistics statistics = table.estimateStatistics(column);
      Long distinctCount = column % 2 == 0 ? Long.valueOf(estimateRowCount() / (column + 1)) : null;
      return new ColumnStatistics(
          statistics.uncompressedBytes() * factor, distinctCount, null, null);
    }

    @Override
    public TableScan planScan(List<Integer> columns, Expression pruningPredicate) {
      return table.planScan(columns, pruningPredicate);
    }
  }

  @Override
  public Table findTable(String name, TableVersion version) {
    Table table = catalog.findTable(name, version);
    long factor = factorByTable.apply(name);
    return table == null || factor == 1 ? table : new ScaledTable(table, factor);
  }

  @Override
  public TableTarget planWrite(
      String name, TableTarget.WriteMode mode, TableDeclaration declaration, boolean readByJob) {
    return catalog.planWrite(name, mode, declaration, readByJob);
  }
}
