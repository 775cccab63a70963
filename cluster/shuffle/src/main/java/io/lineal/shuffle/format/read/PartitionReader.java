package io.lineal.shuffle.format.read;

import io.lineal.core.Heap;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.DataType;
import io.lineal.shuffle.format.Selection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the partitions of some slices in rising order. A visit of a slice costs as much as decoding
 * dozens of rows. So where a slice has only a few rows of each partition, a group of partitions is
 * decoded at once, and its rows are then divided. See journal/small-tasks.md.
 */
final class PartitionReader implements PartitionSource {
  /** Cursors of this size are part of the fixed overhead of a slot. */
  static final int UNCHARGED_STATE_BYTES = 512 << 10;

  private static final int GROUP_BYTES_PER_SLICE = 1 << 10;

  /** A smaller group does not repay the copy of its rows. */
  private static final int MIN_GROUP_SIZE = 4;

  private static final int MAX_GROUP_SIZE = 1024;
  private static final long MAX_DECODED_BYTES = 16 << 20;
  private static final int MAX_PAGE_ROW_COUNT = 8 * Page.TARGET_ROW_COUNT;

  /** Bounds a value that takes almost no stored bytes, such as the text of a string pattern. */
  private static final int DECODED_BYTES_PER_VALUE = 128;

  /** The unread rows of the group's partition {@code i} are {@code starts[i] .. ends[i])}. */
  private record GroupPage(Page page, int[] starts, int[] ends) {}

  private final SliceMerger merger;
  private final int endPartition;
  private final long stateBytes;
  private final long maxDecodedBytes;
  private final int pageRowCount;
  private final int groupSize;
  private final List<GroupPage> groupPages = new ArrayList<>();
  private TaskRange group = new TaskRange(0, 0);
  private long decodedBytes;

  /**
   * @param memoryLimitBytes bounds {@link #getRetainedBytes}
   */
  PartitionReader(
      List<FetchedSlice> slices,
      List<DataType> types,
      TaskRange partitions,
      long memoryLimitBytes) {
    endPartition = partitions.end();
    stateBytes =
        Math.max(0, FetchedSlice.estimateStateBytes(slices, types.size()) - UNCHARGED_STATE_BYTES);
    long pageLimitBytes = Math.max(0, memoryLimitBytes - stateBytes);
    maxDecodedBytes = Math.min(pageLimitBytes / 4, MAX_DECODED_BYTES);
    pageRowCount = countPageRows(slices, types, maxDecodedBytes);
    groupSize = pageRowCount < Page.TARGET_ROW_COUNT ? 1 : chooseGroupSize(slices, partitions);
    // The last page of a group can double its size.
    merger =
        new SliceMerger(slices, types, pageLimitBytes - (groupSize > 1 ? 2 * maxDecodedBytes : 0));
  }

  @Override
  public @Nullable Page readPage(int partition) {
    if (partition < group.start()) {
      return null;
    }
    if (groupSize > 1 && partition >= group.end()) {
      decodeGroup(new TaskRange(partition, Math.min(partition + groupSize, endPartition)));
    }
    int index = partition - group.start();
    for (GroupPage source : groupPages) {
      int start = source.starts()[index];
      int count = Math.min(source.ends()[index] - start, Page.TARGET_ROW_COUNT);
      if (count > 0) {
        source.starts()[index] += count;
        return source.page().copyRange(start, count);
      }
    }
    if (partition + 1 == group.end()) {
      releaseGroup();
    }
    // A group that exceeded maxDecodedBytes has left rows in the slices.
    return merger.readPage(partition, partition + 1);
  }

  @Override
  public @Nullable Page readBroadcast() {
    return merger.readPage(0, Selection.ALL_PARTITIONS.end());
  }

  @Override
  public @Nullable Page readPartitions(int start, int end) {
    if (start < group.end()) {
      throw new IllegalStateException(
          "Partition %d was already decoded in the group %s".formatted(start, group));
    }
    return merger.readPartitions(start, end, Page.TARGET_ROW_COUNT);
  }

  @Override
  public long getRetainedBytes() {
    return stateBytes + merger.getRetainedBytes() + decodedBytes;
  }

  private void decodeGroup(TaskRange partitions) {
    releaseGroup();
    group = partitions;
    while (decodedBytes < maxDecodedBytes) {
      Page page = merger.readPartitions(group.start(), group.end(), pageRowCount);
      if (page == null) {
        return;
      }
      groupPages.add(sortRows(page));
      decodedBytes += page.getRetainedBytes() + (long) Long.BYTES * group.getTaskCount();
    }
  }

  private void releaseGroup() {
    groupPages.clear();
    decodedBytes = 0;
  }

  /**
   * Moves the rows while they are in the CPU cache, so that each task reads adjacent ones. The sort
   * is stable, so the rows of one slice keep their order.
   */
  private GroupPage sortRows(Page page) {
    int columnCount = page.columns().length - 1;
    long[] partitions = ((LongColumn) page.getColumn(columnCount)).values();
    int firstPartition = group.start();
    int[] starts = new int[group.getTaskCount()];
    for (int row = 0; row < page.rowCount(); row++) {
      starts[(int) partitions[row] - firstPartition]++;
    }
    for (int i = 1; i < starts.length; i++) {
      starts[i] += starts[i - 1];
    }
    int[] ends = starts.clone();
    int[] rows = Heap.allocateInts(page.rowCount());
    for (int row = page.rowCount() - 1; row >= 0; row--) {
      rows[--starts[(int) partitions[row] - firstPartition]] = row;
    }
    Page values = new Page(page.rowCount(), Arrays.copyOf(page.columns(), columnCount));
    return new GroupPage(values.gatherRows(rows, 0, rows.length), starts, ends);
  }

  private static int chooseGroupSize(List<FetchedSlice> slices, TaskRange partitions) {
    long storedBytes = 1;
    for (FetchedSlice slice : slices) {
      for (Extent extent : slice.extents()) {
        storedBytes += extent.length();
      }
    }
    int partitionCount = partitions.getTaskCount();
    double size = (double) GROUP_BYTES_PER_SLICE * slices.size() * partitionCount / storedBytes;
    int groupSize = (int) Math.min(size, Math.min(partitionCount, MAX_GROUP_SIZE));
    return groupSize < MIN_GROUP_SIZE ? 1 : groupSize;
  }

  /**
   * Returns the rows that fit in {@code maxBytes} even if each repeats the longest entry of its
   * run's dictionaries, which are in the header. It is 0 for nested values, which have no bound.
   */
  private static int countPageRows(List<FetchedSlice> slices, List<DataType> types, long maxBytes) {
    if (types.stream().anyMatch(type -> !type.children().isEmpty())) {
      return 0;
    }
    long maxHeaderBytes = 0;
    for (FetchedSlice slice : slices) {
      maxHeaderBytes = Math.max(maxHeaderBytes, slice.header().length());
    }
    long rowBytes = maxHeaderBytes + DECODED_BYTES_PER_VALUE * (types.size() + 1L);
    return (int) Math.min(maxBytes / rowBytes, MAX_PAGE_ROW_COUNT);
  }
}
