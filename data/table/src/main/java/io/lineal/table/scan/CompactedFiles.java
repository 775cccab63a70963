package io.lineal.table.scan;

import io.lineal.core.expression.Expression;
import io.lineal.core.file.FileList;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.TableScan;
import io.lineal.core.type.Field;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The files that a compaction rewrites, in the order of their partitions. Every scan reads all.
 *
 * @param taskStarts see {@link TableScan#markAsCompaction}
 * @param hasEarlierSpec whether a file may have rows of several current partitions
 */
public record CompactedFiles(
    IcebergTable table,
    FileList files,
    long rowCount,
    List<Long> taskStarts,
    boolean hasEarlierSpec)
    implements Catalog.Table {
  @Override
  public List<Field> getSchema() {
    return table.getSchema();
  }

  @Override
  public long estimateRowCount() {
    return rowCount;
  }

  @Override
  public Catalog.ColumnStatistics estimateStatistics(int column) {
    Catalog.ColumnStatistics all = table.estimateStatistics(column);
    double share = (double) rowCount / Math.max(1, table.estimateRowCount());
    return new Catalog.ColumnStatistics(
        (long) (all.uncompressedBytes() * share),
        all.distinctCount(),
        all.minimum(),
        all.maximum());
  }

  @Override
  public TableScan planScan(List<Integer> columns, @Nullable Expression pruningPredicate) {
    return table.createScan(files, columns, null).markAsCompaction(taskStarts);
  }
}
