package io.lineal.execution.output;

import io.lineal.core.column.Page;

/** Assigns output rows to shuffle partitions. Not thread-safe. */
public interface Partitioner {
  /** Writes the partition of each row of a page of task {@code taskIndex} to {@code partitions}. */
  void assignPartitions(int taskIndex, Page page, int[] partitions);

  /** Returns a hash of whatever decides a row's partition, other than its values and its task. */
  long getConfigurationHash();
}
