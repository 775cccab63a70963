package io.lineal.execution.output;

import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.table.RowIds;
import java.util.function.IntUnaryOperator;

/**
 * Sends each row to the partition of the scan task that its row id names. The rows without an id
 * are spread by their own task.
 */
public record RowIdPartitioner(Partitioning.ByRowId partitioning) implements PerTaskPartitioner {
  @Override
  public void assignByTask(IntUnaryOperator getTaskIndex, Page page, int[] partitions) {
    LongColumn rowIds = (LongColumn) page.getColumn(partitioning.column()).flatten();
    for (int row = 0; row < page.rowCount(); row++) {
      partitions[row] =
          rowIds.isNull(row)
              ? getTaskIndex.applyAsInt(row) % partitioning.partitionCount()
              : RowIds.getTaskIndex(rowIds.values()[row]);
    }
  }

  @Override
  public long getConfigurationHash() {
    return partitioning.partitionCount();
  }
}
