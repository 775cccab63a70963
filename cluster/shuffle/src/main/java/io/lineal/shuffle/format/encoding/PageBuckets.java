package io.lineal.shuffle.format.encoding;

import io.lineal.shuffle.format.memory.SortArrays;
import java.util.Arrays;

/**
 * The rows of one input page, grouped by bucket. A bucket is a range of partitions whose rows of
 * one run can be sorted within the CPU cache. Reused for each page; not thread-safe.
 */
public final class PageBuckets {
  private static final int MAX_BUCKET_COUNT = 16;

  /** Each column has buffers per bucket, which alone must not fill a run of wide rows. */
  private static final int MAX_BUFFER_COUNT = 4096;

  private final int shift;
  private final int[] starts;
  private final SortArrays arrays;
  private int[] rows = new int[0];

  public PageBuckets(int partitionCount, int columnCount, SortArrays arrays) {
    this.arrays = arrays;
    int partitionBits = Integer.SIZE - Integer.numberOfLeadingZeros(partitionCount - 1);
    int maxBucketCount =
        Math.clamp(MAX_BUFFER_COUNT / Math.max(1, columnCount), 1, MAX_BUCKET_COUNT);
    int bucketBits = Integer.numberOfTrailingZeros(Integer.highestOneBit(maxBucketCount));
    shift = Math.max(0, partitionBits - bucketBits);
    starts = new int[((partitionCount - 1) >>> shift) + 2];
  }

  public int getBucketCount() {
    return starts.length - 1;
  }

  /** Is also defined for the bucket after the last. */
  public int getFirstPartition(int bucket) {
    return bucket << shift;
  }

  /** The result is valid until the writer sorts a bucket, which reuses the arrays. */
  public void groupRows(int[] partitions, int rowCount) {
    rows = arrays.reservePositions(rowCount);
    Arrays.fill(starts, 0);
    for (int row = 0; row < rowCount; row++) {
      starts[partitions[row] >>> shift]++;
    }
    for (int bucket = 1; bucket < starts.length; bucket++) {
      starts[bucket] += starts[bucket - 1];
    }
    for (int row = rowCount - 1; row >= 0; row--) {
      rows[--starts[partitions[row] >>> shift]] = row;
    }
  }

  /** Returns an array of one long per row, which each column overwrites in turn. */
  public long[] getScratchArray(int index) {
    return arrays.reserveWords(index, getRowCount());
  }

  /** Returns an array of one int per row, which each column overwrites in turn. */
  int[] getScratchInts(int index) {
    return arrays.reserveInts(index, getRowCount());
  }

  /** Returns the rows in their own order. */
  int[] listAllRows() {
    return arrays.reserveIndexes(getRowCount());
  }

  int getRowCount() {
    return starts[getBucketCount()];
  }

  /** The rows of bucket {@code b} are {@code getRows()[starts[b] .. starts[b + 1])}. */
  int[] getStarts() {
    return starts;
  }

  int[] getRows() {
    return rows;
  }
}
