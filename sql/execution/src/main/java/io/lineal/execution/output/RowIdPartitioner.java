package io.lineal.execution.output;

import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.table.RowIds;

/** Sends each row to the partition of the scan task that its row id names. */
public record RowIdPartitioner(Partitioning.ByRowId partitioning) implements Partitioner {
  @Override
  public void assignPartitions(int taskIndex, Page page, int[] partitions) {
    long[] rowIds = ((LongColumn) page.getColumn(partitioning.column()).flatten()).values();
    for (int row = 0; row < page.rowCount(); row++) {
      partitions[row] = RowIds.getTaskIndex(rowIds[row]);
    }
  }

  @Override
  public long getConfigurationHash() {
    return partitioning.partitionCount();
  }
}
