package io.lineal.shuffle.format.read;

import io.lineal.core.task.TaskRange;
import io.lineal.core.type.DataType;
import io.lineal.shuffle.format.SizeLimits;
import io.lineal.shuffle.format.memory.ByteRange;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;

/**
 * Chooses how an input is read. A cursor takes memory for each column of each slice, and every
 * batch has a slice of every run of the shuffle. See journal/shuffle-memory.md.
 */
public final class PartitionSources {
  /** The cursors of one pass of a {@link RescanningReader}. */
  private static final long SMALL_PASS_BYTES = 512 << 10;

  /** With more cursors than this, and few partitions, rescanning is faster than one merge. */
  private static final long MAX_CACHED_STATE_BYTES = 16 << 20;

  private static final int MAX_FAST_RESCAN_COUNT = 2;

  /**
   * With more partitions, a file of decoded rows costs less than opening every slice again for
   * each.
   */
  private static final int MAX_RESCAN_COUNT = 4;

  private PartitionSources() {}

  /**
   * @param memoryLimitBytes bounds {@link PartitionSource#getRetainedBytes}. The cursors of the
   *     open slices take at most half of it.
   * @param spiller appends a frame to a file that nothing else writes meanwhile
   */
  public static PartitionSource openSlices(
      List<FetchedSlice> slices,
      List<DataType> types,
      TaskRange partitions,
      long memoryLimitBytes,
      Function<ByteRange, Extent.OnDisk> spiller) {
    long stateBytes = FetchedSlice.estimateStateBytes(slices, types.size());
    long maxStateBytes =
        SizeLimits.ARE_MINIMAL
            ? 2 << 10
            : PartitionReader.UNCHARGED_STATE_BYTES + memoryLimitBytes / 2;
    int partitionCount = partitions.getTaskCount();
    if (stateBytes <= maxStateBytes
        && (stateBytes <= MAX_CACHED_STATE_BYTES || partitionCount > MAX_FAST_RESCAN_COUNT)) {
      return new PartitionReader(slices, types, partitions, memoryLimitBytes);
    }
    boolean rescans = partitionCount <= MAX_RESCAN_COUNT;
    List<List<FetchedSlice>> passes =
        divideSlices(
            slices,
            types.size(),
            Math.min(maxStateBytes, rescans ? SMALL_PASS_BYTES : MAX_CACHED_STATE_BYTES));
    Function<TaskRange, Iterator<PartitionReader>> scanner =
        range ->
            passes.stream()
                .map(pass -> new PartitionReader(pass, types, range, memoryLimitBytes))
                .iterator();
    return rescans
        ? new RescanningReader(scanner)
        : new SpillingReader(scanner.apply(partitions), partitions, spiller);
  }

  /** Each pass has at least one slice, unless there is none. */
  private static List<List<FetchedSlice>> divideSlices(
      List<FetchedSlice> slices, int columnCount, long maxStateBytes) {
    List<List<FetchedSlice>> passes = new ArrayList<>();
    int start = 0;
    long stateBytes = 0;
    for (int index = 0; index < slices.size(); index++) {
      long sliceBytes = slices.get(index).estimateStateBytes(columnCount);
      if (index > start && stateBytes + sliceBytes > maxStateBytes) {
        passes.add(slices.subList(start, index));
        start = index;
        stateBytes = 0;
      }
      stateBytes += sliceBytes;
    }
    passes.add(slices.subList(start, slices.size()));
    return passes;
  }
}
