package io.lineal.execution.output;

import io.lineal.core.column.Page;
import java.util.function.IntUnaryOperator;

/**
 * A partitioner whose result depends on a row's task, which varies within a page of fused tasks.
 */
public interface PerTaskPartitioner extends Partitioner {
  /**
   * Like {@link #assignPartitions}; {@code getTaskIndex} maps a row of {@code page} to its task.
   */
  void assignByTask(IntUnaryOperator getTaskIndex, Page page, int[] partitions);

  @Override
  default void assignPartitions(int taskIndex, Page page, int[] partitions) {
    assignByTask(_ -> taskIndex, page, partitions);
  }
}
