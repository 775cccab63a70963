package io.lineal.shuffle.write;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.PackedLongWriter;
import io.lineal.shuffle.encoding.RunOrder;
import io.lineal.shuffle.memory.SortArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Counting sort of one run's rows by partition, and the division of the result into pages. */
final class RunLayout {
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
  private final List<Directory> pages = new ArrayList<>();
  private final long[] pagePartitions;
  private final long[] pageRowCounts;
  private int pageEntryCount;
  private int pageRowCount;
  private final RunOrder order;

  /**
   * Replaces the partition of each row, which {@code arrays} holds as its position, by the row's
   * sorted position.
   */
  RunLayout(SortArrays arrays, int rowCount, int partitionCount, int targetPageRows) {
    int[] partitions = arrays.reservePositions(rowCount);
    this.targetPageRows = targetPageRows;
    pagePartitions = new long[targetPageRows];
    pageRowCounts = new long[targetPageRows];
    int[] cursors = countRows(partitions, rowCount, partitionCount);
    int position = 0;
    for (int partition = 0; partition < partitionCount; partition++) {
      int count = cursors[partition];
      cursors[partition] = position;
      position += count;
      addPartition(partition, count);
    }
    endPage();
    assignPositions(partitions, rowCount, cursors);
    int[] pageStarts = new int[pages.size() + 1];
    for (int page = 0; page < pages.size(); page++) {
      pageStarts[page + 1] = pageStarts[page] + pages.get(page).rowCount();
    }
    order = new RunOrder(partitions, pageStarts, arrays);
  }

  RunOrder getOrder() {
    return order;
  }

  Directory getDirectory(int page) {
    return pages.get(page);
  }

  private static int[] countRows(int[] partitions, int rowCount, int partitionCount) {
    int[] counts = new int[partitionCount];
    for (int row = 0; row < rowCount; row++) {
      counts[partitions[row]]++;
    }
    return counts;
  }

  private static void assignPositions(int[] partitions, int rowCount, int[] cursors) {
    for (int row = 0; row < rowCount; row++) {
      partitions[row] = cursors[partitions[row]]++;
    }
  }

  /** Pages end at partition boundaries, unless a partition alone has over twice the target. */
  private void addPartition(int partition, int rowCount) {
    if (rowCount >= targetPageRows) {
      endPage();
    }
    int remaining = rowCount;
    while (remaining > 0) {
      int count = Math.ceilDiv(remaining, Math.ceilDiv(remaining, 2 * targetPageRows));
      pagePartitions[pageEntryCount] = partition;
      pageRowCounts[pageEntryCount++] = count;
      pageRowCount += count;
      remaining -= count;
      if (pageRowCount >= targetPageRows || remaining > 0) {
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
