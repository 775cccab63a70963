package io.lineal.shuffle.format.write;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.PackedLongWriter;
import io.lineal.shuffle.format.encoding.BucketOrder;
import io.lineal.shuffle.format.encoding.BucketedLongs;
import io.lineal.shuffle.format.encoding.PageBuckets;
import io.lineal.shuffle.format.memory.SortArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Counting sort of one bucket's rows by partition, and the division of the result into pages. */
final class BucketLayout {
  /**
   * The partition directory of a page.
   *
   * @param partitions the partitions that have rows in the page, in rising order
   */
  record Directory(int rowCount, long[] partitions, long[] rowCounts) {
    void writeDirectory(ByteWriter output) {
      output.writeVarLong(rowCount);
      output.writeVarLong(partitions.length);
      PackedLongWriter.writeLongs(partitions, 0, partitions.length, output);
      PackedLongWriter.writeLongs(rowCounts, 0, rowCounts.length, output);
    }
  }

  private final int targetPageRows;
  private final int maxPageRows;
  private final List<Directory> pages = new ArrayList<>();
  private final long[] pagePartitions;
  private final long[] pageRowCounts;
  private int pageEntryCount;
  private int pageRowCount;
  private final BucketOrder order;

  BucketLayout(
      BucketedLongs runPartitions,
      PageBuckets buckets,
      int bucket,
      SortArrays arrays,
      int targetPageRows,
      int maxPageRows,
      int gridPartitionCount) {
    int rowCount = runPartitions.getCount(bucket);
    this.targetPageRows = targetPageRows;
    this.maxPageRows = maxPageRows;
    int firstPartition = buckets.getFirstPartition(bucket);
    int[] cursors = new int[buckets.getFirstPartition(bucket + 1) - firstPartition];
    pagePartitions = new long[Math.min(2 * targetPageRows, cursors.length)];
    pageRowCounts = new long[pagePartitions.length];
    long[] partitions =
        runPartitions.scatterLongs(
            bucket, arrays.reserveIndexes(rowCount), arrays.reserveWords(0, rowCount));
    countRows(partitions, rowCount, firstPartition, cursors);
    int position = 0;
    for (int i = 0; i < cursors.length; i++) {
      int count = cursors[i];
      cursors[i] = position;
      position += count;
      if (((firstPartition + i) & (gridPartitionCount - 1)) == 0) {
        endPage();
      }
      addPartition(firstPartition + i, count);
    }
    endPage();
    int[] positions = arrays.reservePositions(rowCount);
    assignPositions(partitions, rowCount, firstPartition, cursors, positions);
    int[] pageStarts = new int[pages.size() + 1];
    for (int page = 0; page < pages.size(); page++) {
      pageStarts[page + 1] = pageStarts[page] + pages.get(page).rowCount();
    }
    order = new BucketOrder(bucket, positions, pageStarts, arrays);
  }

  BucketOrder getOrder() {
    return order;
  }

  Directory getDirectory(int page) {
    return pages.get(page);
  }

  private static void countRows(long[] partitions, int rowCount, int firstPartition, int[] counts) {
    for (int row = 0; row < rowCount; row++) {
      counts[(int) partitions[row] - firstPartition]++;
    }
  }

  private static void assignPositions(
      long[] partitions, int rowCount, int firstPartition, int[] cursors, int[] positions) {
    for (int row = 0; row < rowCount; row++) {
      positions[row] = cursors[(int) partitions[row] - firstPartition]++;
    }
  }

  /**
   * Ends a page between grid boundaries only if it would have over twice the target. A larger
   * partition gets pages of its own, so the reader knows that no other page continues a partition.
   */
  private void addPartition(int partition, int rowCount) {
    if (pageRowCount + rowCount > 2 * targetPageRows) {
      endPage();
    }
    int remaining = rowCount;
    while (remaining > 0) {
      int count = Math.ceilDiv(remaining, Math.ceilDiv(remaining, maxPageRows));
      pagePartitions[pageEntryCount] = partition;
      pageRowCounts[pageEntryCount++] = count;
      pageRowCount += count;
      remaining -= count;
      if (rowCount > 2 * targetPageRows) {
        endPage();
      }
    }
  }

  private void endPage() {
    if (pageRowCount > 0) {
      pages.add(
          new Directory(
              pageRowCount,
              Arrays.copyOf(pagePartitions, pageEntryCount),
              Arrays.copyOf(pageRowCounts, pageEntryCount)));
      pageEntryCount = 0;
      pageRowCount = 0;
    }
  }
}
