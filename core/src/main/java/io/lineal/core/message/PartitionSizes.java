package io.lineal.core.message;

import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * The approximate stored bytes of a segment's partitions. They size batches and skew splits, and
 * never decide what is read (F24).
 *
 * @param bucketBytes the bytes of each run of adjacent partitions, see {@link #getBucket}
 * @param heavyPartitions the largest partitions that exceed twice the mean
 */
public record PartitionSizes(long[] bucketBytes, int[] heavyPartitions, long[] heavyBytes) {
  /** The sizes of a batch that writes no segment. */
  public static final PartitionSizes NONE =
      new PartitionSizes(new long[0], new int[0], new long[0]);

  private static final int MAX_BUCKET_COUNT = 64;
  private static final int MAX_HEAVY_COUNT = 64;

  // Further partitions are listed only if they are too large for chance, such as the 64 salts of
  // each of the next hottest keys. Owners balance their ranges by them.
  private static final int MAX_OUTLIER_COUNT = 512;
  private static final int OUTLIER_FACTOR = 16;
  private static final long MIN_OUTLIER_BYTES = 1024;

  /** Summarizes the bytes of every partition of a segment. */
  public static PartitionSizes summarize(long[] partitionBytes) {
    int partitionCount = partitionBytes.length;
    long[] bucketBytes = new long[getBucketCount(partitionCount)];
    long totalBytes = 0;
    for (int partition = 0; partition < partitionCount; partition++) {
      bucketBytes[getBucket(partition, partitionCount)] += partitionBytes[partition];
      totalBytes += partitionBytes[partition];
    }
    long threshold = 2 * totalBytes / partitionCount;
    // In a sparse segment, one row alone is many times the mean.
    long outlierBytes = Math.max(OUTLIER_FACTOR * totalBytes / partitionCount, MIN_OUTLIER_BYTES);
    PriorityQueue<Integer> largest =
        new PriorityQueue<>(Comparator.comparingLong(partition -> partitionBytes[partition]));
    for (int partition = 0; partition < partitionCount; partition++) {
      if (partitionBytes[partition] > threshold) {
        largest.add(partition);
        if (largest.size() > MAX_OUTLIER_COUNT
            || (largest.size() > MAX_HEAVY_COUNT
                && partitionBytes[largest.element()] < outlierBytes)) {
          threshold = partitionBytes[largest.remove()];
        }
      }
    }
    int[] heavyPartitions = largest.stream().mapToInt(Integer::intValue).toArray();
    long[] heavyBytes = new long[heavyPartitions.length];
    Arrays.setAll(heavyBytes, index -> partitionBytes[heavyPartitions[index]]);
    return new PartitionSizes(bucketBytes, heavyPartitions, heavyBytes);
  }

  public long sumBytes() {
    return Arrays.stream(bucketBytes).sum();
  }

  public static int getBucketCount(int partitionCount) {
    return Math.min(partitionCount, MAX_BUCKET_COUNT);
  }

  public static int getBucket(int partition, int partitionCount) {
    return (int) ((long) partition * getBucketCount(partitionCount) / partitionCount);
  }
}
