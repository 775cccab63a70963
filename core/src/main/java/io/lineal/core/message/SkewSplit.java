package io.lineal.core.message;

import io.lineal.core.task.TaskRange;

/**
 * Restricts a task to a part of one oversized partition. The task reads its other inputs whole.
 *
 * @param producerTasks the task reads only the segments of {@code producerStageId} inside this
 *     range, whose ends are segment boundaries
 */
public record SkewSplit(int partition, int producerStageId, TaskRange producerTasks) {}
