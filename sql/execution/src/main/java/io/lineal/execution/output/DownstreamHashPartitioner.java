package io.lineal.execution.output;

import io.lineal.core.column.Page;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.Partitioning;
import io.lineal.execution.key.Hashes;
import io.lineal.execution.key.RowHasher;
import java.util.List;

/** Partitions rows by the keys of a later shuffle, but spreads the rows of frequent keys. */
public final class DownstreamHashPartitioner implements Partitioner {
  private final Partitioning.LaterHash partitioning;
  private final RowHasher groupHasher;
  private final FrequentKeys frequentKeys;
  private final DownstreamKeyHasher keyHasher;
  private final List<Integer> keyColumns;

  /**
   * @param groupHasher hashes the {@code columns} of {@code partitioning}
   */
  public DownstreamHashPartitioner(
      Partitioning.LaterHash partitioning, RowHasher groupHasher, FrequentKeys frequentKeys) {
    this.partitioning = partitioning;
    this.groupHasher = groupHasher;
    this.frequentKeys = frequentKeys;
    keyHasher = new DownstreamKeyHasher(partitioning.laterKeys());
    keyColumns =
        partitioning.laterKeys().stream()
            .filter(ColumnReference.class::isInstance)
            .map(key -> ((ColumnReference) key).index())
            .toList();
  }

  @Override
  public void assignPartitions(int taskIndex, Page page, int[] partitions) {
    long[] keyHashes = keyHasher.hashRows(page.selectColumns(keyColumns));
    long[] groupHashes = groupHasher.hashRows(page.selectColumns(partitioning.columns()));
    int partitionCount = partitioning.partitionCount();
    for (int row = 0; row < page.rowCount(); row++) {
      long mask = frequentKeys.getMask(keyHashes[row]);
      long hash = (keyHashes[row] & ~mask) | (groupHashes[row] & mask);
      partitions[row] = Hashes.getPartition(hash, partitionCount);
    }
  }

  @Override
  public long getConfigurationHash() {
    return Hashes.combine(frequentKeys.getHash(), partitioning.partitionCount());
  }
}
