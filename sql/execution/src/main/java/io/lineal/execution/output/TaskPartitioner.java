package io.lineal.execution.output;

import io.lineal.core.column.Page;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** Sends all rows of a task to one partition. */
public final class TaskPartitioner implements PerTaskPartitioner {
  private final int partitionCount;

  public TaskPartitioner(int partitionCount) {
    this.partitionCount = partitionCount;
  }

  @Override
  public void assignByTask(IntUnaryOperator getTaskIndex, Page page, int[] partitions) {
    for (int row = 0; row < page.rowCount(); row++) {
      partitions[row] = getTaskIndex.applyAsInt(row) % partitionCount;
    }
  }

  @Override
  public void assignPartitions(int taskIndex, Page page, int[] partitions) {
    Arrays.fill(partitions, 0, page.rowCount(), taskIndex % partitionCount);
  }

  @Override
  public long getConfigurationHash() {
    return partitionCount;
  }
}
