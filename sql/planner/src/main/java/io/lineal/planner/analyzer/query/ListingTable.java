package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.file.InputFile;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.RowAddresses;
import io.lineal.core.table.TableScan;
import io.lineal.core.type.Field;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link RowAddresses#FILE_KEY} of each file of {@code files}, as a table of one column. */
record ListingTable(TableScan files) implements Catalog.Table {
  @Override
  public List<Field> getSchema() {
    return List.of(RowAddresses.FILE_KEY);
  }

  @Override
  public long estimateRowCount() {
    return files.splits().fileCount();
  }

  @Override
  public Catalog.ColumnStatistics estimateStatistics(int column) {
    return new Catalog.ColumnStatistics(estimateRowCount() * Long.BYTES, null, null, null);
  }

  @Override
  public TableScan planScan(List<Integer> columns, @Nullable Expression pruningPredicate) {
    // A file of one byte is listed by one task, and a million such files need no further task.
    return files
        .mapFiles(file -> new InputFile(file.uri(), 1, null, file.partitionValues()))
        .withDeletes(null)
        .markAsListing()
        .withSchema(getSchema(), columns, null);
  }
}
