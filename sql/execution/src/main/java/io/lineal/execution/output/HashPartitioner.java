package io.lineal.execution.output;

import io.lineal.core.column.Page;
import io.lineal.core.plan.Partitioning;
import io.lineal.execution.key.Hashes;
import io.lineal.execution.key.RowHasher;

/** Partitions rows by the hash of some columns. */
public final class HashPartitioner implements Partitioner {
  private final Partitioning.Hash partitioning;
  private final RowHasher hasher;

  /**
   * @param keyHasher hashes the columns of {@code partitioning}
   */
  public HashPartitioner(Partitioning.Hash partitioning, RowHasher keyHasher) {
    this.partitioning = partitioning;
    hasher = keyHasher;
  }

  @Override
  public void assignPartitions(int taskIndex, Page page, int[] partitions) {
    long[] hashes = hasher.hashRows(page.selectColumns(partitioning.columns()));
    int partitionCount = partitioning.partitionCount();
    for (int i = 0; i < page.rowCount(); i++) {
      partitions[i] = Hashes.getPartition(hashes[i], partitionCount);
    }
  }

  @Override
  public long getConfigurationHash() {
    return partitioning.partitionCount();
  }
}
