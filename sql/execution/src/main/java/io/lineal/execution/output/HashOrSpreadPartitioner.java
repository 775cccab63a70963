package io.lineal.execution.output;

import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.plan.Partitioning;
import io.lineal.execution.key.Hashes;
import io.lineal.execution.key.RowHasher;

/** Partitions rows by their keys, but spreads the flagged rows by other columns. */
public final class HashOrSpreadPartitioner implements Partitioner {
  private final Partitioning.HashOrSpread partitioning;
  private final RowHasher keyHasher;
  private final RowHasher spreadHasher;

  public HashOrSpreadPartitioner(
      Partitioning.HashOrSpread partitioning, RowHasher keyHasher, RowHasher spreadHasher) {
    this.partitioning = partitioning;
    this.keyHasher = keyHasher;
    this.spreadHasher = spreadHasher;
  }

  @Override
  public long getConfigurationHash() {
    return partitioning.partitionCount();
  }

  @Override
  public void assignPartitions(int taskIndex, Page page, int[] partitions) {
    long[] keyHashes = keyHasher.hashRows(page.selectColumns(partitioning.columns()));
    long[] spreadHashes = spreadHasher.hashRows(page.selectColumns(partitioning.spreadColumns()));
    long[] flags = ((LongColumn) page.getColumn(partitioning.flagColumn()).flatten()).values();
    int partitionCount = partitioning.partitionCount();
    for (int row = 0; row < page.rowCount(); row++) {
      long mask = -flags[row];
      partitions[row] =
          Hashes.getPartition(
              (keyHashes[row] & ~mask) | (spreadHashes[row] & mask), partitionCount);
    }
  }
}
