package io.lineal.execution.output;

import io.lineal.core.column.Page;
import io.lineal.execution.key.Hashes;

/** Sends rows to the partitions in turn. A task starts at a partition that depends on it alone. */
public final class RoundRobinPartitioner implements Partitioner {
  private final int partitionCount;
  private int currentTask = -1;
  private int nextPartition;

  public RoundRobinPartitioner(int partitionCount) {
    this.partitionCount = partitionCount;
  }

  @Override
  public void assignPartitions(int taskIndex, Page page, int[] partitions) {
    if (taskIndex != currentTask) {
      currentTask = taskIndex;
      nextPartition = Hashes.getPartition(taskIndex, partitionCount);
    }
    for (int i = 0; i < page.rowCount(); i++) {
      partitions[i] = nextPartition;
      nextPartition = nextPartition + 1 == partitionCount ? 0 : nextPartition + 1;
    }
  }

  @Override
  public long getConfigurationHash() {
    return partitionCount;
  }
}
