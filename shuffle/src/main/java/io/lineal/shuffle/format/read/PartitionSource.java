package io.lineal.shuffle.format.read;

import io.lineal.core.column.Page;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.DataType;
import io.lineal.shuffle.format.memory.ByteRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The rows of some slices, by partition in rising order. */
public sealed interface PartitionSource permits PartitionReader, MultipassReader {
  /**
   * @param memoryLimitBytes bounds {@link #getRetainedBytes}. The cursors of the open slices take
   *     at most half of it.
   * @param spiller appends a frame to a file that nothing else writes meanwhile
   */
  static PartitionSource openSlices(
      List<Slice> slices,
      List<DataType> types,
      TaskRange partitions,
      long memoryLimitBytes,
      Function<ByteRange, Extent.OnDisk> spiller) {
    List<List<Slice>> passes = new ArrayList<>();
    long maxStateBytes = PartitionReader.UNCHARGED_STATE_BYTES + memoryLimitBytes / 2;
    int start = 0;
    long stateBytes = 0;
    for (int index = 0; index < slices.size(); index++) {
      long sliceBytes = slices.get(index).estimateStateBytes(types.size());
      if (index > start && stateBytes + sliceBytes > maxStateBytes) {
        passes.add(slices.subList(start, index));
        start = index;
        stateBytes = 0;
      }
      stateBytes += sliceBytes;
    }
    if (passes.isEmpty()) {
      return new PartitionReader(slices, types, partitions, memoryLimitBytes);
    }
    passes.add(slices.subList(start, slices.size()));
    return new MultipassReader(
        passes.stream()
            .map(pass -> new PartitionReader(pass, types, partitions, memoryLimitBytes))
            .iterator(),
        partitions,
        spiller);
  }

  /** Returns more rows of {@code partition}, or null. Earlier partitions are discarded. */
  @Nullable Page readPage(int partition);

  /** Returns more rows of all partitions, or null. */
  @Nullable Page readBroadcast();

  /** Returns more rows of {@code start .. end)} with a BIGINT column of partitions, or null. */
  @Nullable Page readPartitions(int start, int end);

  long getRetainedBytes();
}
