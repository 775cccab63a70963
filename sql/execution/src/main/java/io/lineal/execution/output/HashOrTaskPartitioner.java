package io.lineal.execution.output;

import io.lineal.core.column.Column;
import io.lineal.core.column.Page;
import io.lineal.core.plan.Partitioning;
import io.lineal.execution.key.RowHasher;

/** Partitions rows by hash, but keeps those with a NULL key together by task. */
public final class HashOrTaskPartitioner implements Partitioner {
  private final Partitioning.HashOrTask partitioning;
  private final HashPartitioner hashPartitioner;
  private final int taskCount;

  public HashOrTaskPartitioner(
      Partitioning.HashOrTask partitioning, RowHasher keyHasher, int taskCount) {
    this.partitioning = partitioning;
    this.taskCount = taskCount;
    hashPartitioner =
        new HashPartitioner(
            new Partitioning.Hash(partitioning.columns(), partitioning.partitionCount()),
            keyHasher);
  }

  @Override
  public void assignPartitions(int taskIndex, Page page, int[] partitions) {
    hashPartitioner.assignPartitions(taskIndex, page, partitions);
    int taskPartition = (int) ((long) taskIndex * partitioning.partitionCount() / taskCount);
    Column key = page.getColumn(partitioning.nullColumn());
    boolean[] nulls = Column.getBase(key).nulls();
    for (int row = 0; nulls != null && row < page.rowCount(); row++) {
      partitions[row] = nulls[Column.getBaseRow(key, row)] ? taskPartition : partitions[row];
    }
  }

  @Override
  public long getConfigurationHash() {
    return partitioning.partitionCount();
  }
}
