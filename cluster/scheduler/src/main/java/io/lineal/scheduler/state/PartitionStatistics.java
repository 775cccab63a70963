package io.lineal.scheduler.state;

import io.lineal.core.message.PartitionSizes;
import java.util.HashMap;
import java.util.Map;

/** The approximate bytes of each partition of a stage attempt's output. */
public final class PartitionStatistics {
  private final int partitionCount;
  private final long[] bucketBytes;
  private final Map<Integer, Long> heavyBytes = new HashMap<>();

  PartitionStatistics(int partitionCount) {
    this.partitionCount = partitionCount;
    this.bucketBytes = new long[PartitionSizes.getBucketCount(partitionCount)];
  }

  void addSizes(PartitionSizes sizes) {
    for (int bucket = 0; bucket < sizes.bucketBytes().length; bucket++) {
      bucketBytes[bucket] += sizes.bucketBytes()[bucket];
    }
    for (int index = 0; index < sizes.heavyPartitions().length; index++) {
      heavyBytes.merge(sizes.heavyPartitions()[index], sizes.heavyBytes()[index], Long::sum);
    }
  }

  /**
   * Returns the reported heavy bytes of each partition, plus an equal share of its bucket's rest.
   */
  public long[] estimatePartitionBytes() {
    long[] partitionBytes = new long[partitionCount];
    long[] remainingBytes = bucketBytes.clone();
    heavyBytes.forEach(
        (partition, bytes) -> {
          partitionBytes[partition] = bytes;
          remainingBytes[PartitionSizes.getBucket(partition, partitionCount)] -= bytes;
        });
    int[] bucketSizes = new int[bucketBytes.length];
    for (int partition = 0; partition < partitionCount; partition++) {
      bucketSizes[PartitionSizes.getBucket(partition, partitionCount)]++;
    }
    for (int partition = 0; partition < partitionCount; partition++) {
      int bucket = PartitionSizes.getBucket(partition, partitionCount);
      partitionBytes[partition] += Math.max(0, remainingBytes[bucket]) / bucketSizes[bucket];
    }
    return partitionBytes;
  }
}
