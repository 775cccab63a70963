package io.lineal.execution.output;

import io.lineal.core.column.Page;
import java.util.Arrays;

/** Sends all rows of a task to one partition. */
public final class TaskPartitioner implements Partitioner {
  private final int partitionCount;

  public TaskPartitioner(int partitionCount) {
    this.partitionCount = partitionCount;
  }

  @Override
  public void assignPartitions(int taskIndex, Page page, int[] partitions) {
    Arrays.fill(partitions, 0, page.rowCount(), getPartition(taskIndex));
  }

  public int getPartition(int taskIndex) {
    return taskIndex % partitionCount;
  }

  @Override
  public long getConfigurationHash() {
    return partitionCount;
  }
}
