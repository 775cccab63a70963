package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.file.InputFile;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.TableScan;
import io.lineal.core.type.Field;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.ExtendedTable;
import io.lineal.planner.logical.Lists;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A table whose schema ends with {@link InputFile#POSITION_COLUMN}. */
record PositionedTable(Catalog.Table table) implements ExtendedTable {
  @Override
  public List<Field> getSchema() {
    return Lists.append(table.getSchema(), InputFile.POSITION_COLUMN);
  }

  /** A position is a row's index or byte offset, so 40 bits suffice for a file of 1 TB. */
  @Override
  public TableScan planScan(List<Integer> columns, @Nullable Expression pruningPredicate) {
    TableScan scan =
        table.planScan(List.of(), AddressedTable.selectConjuncts(pruningPredicate, table));
    AtomicLong nextStart = new AtomicLong(Long.MIN_VALUE);
    return scan.withSchema(getSchema(), columns, scan.pruningPredicate())
        .mapFiles(
            file ->
                file.addPartitionValue(
                    InputFile.POSITION_COLUMN.name(),
                    Expressions.createBigint(nextStart.getAndAdd(1L << 40))));
  }
}
