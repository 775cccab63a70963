package io.lineal.shuffle.format;

import io.lineal.core.task.TaskRange;
import java.util.List;

/**
 * What a batch reads of every segment of one input.
 *
 * @param columns distinct column indexes in rising order
 */
public record Selection(TaskRange partitions, List<Integer> columns) {
  public static final TaskRange ALL_PARTITIONS = new TaskRange(0, Integer.MAX_VALUE);
}
