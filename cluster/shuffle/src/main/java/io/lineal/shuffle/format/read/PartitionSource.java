package io.lineal.shuffle.format.read;

import io.lineal.core.column.Page;
import org.jspecify.annotations.Nullable;

/** The rows of some slices, by partition in rising order. */
public sealed interface PartitionSource permits PartitionReader, RescanningReader, SpillingReader {
  /** Returns more rows of {@code partition}, or null. Earlier partitions are discarded. */
  @Nullable Page readPage(int partition);

  /** Returns more rows of all partitions, or null. */
  @Nullable Page readBroadcast();

  /** Returns more rows of {@code start .. end)} with a BIGINT column of partitions, or null. */
  @Nullable Page readPartitions(int start, int end);

  long getRetainedBytes();
}
