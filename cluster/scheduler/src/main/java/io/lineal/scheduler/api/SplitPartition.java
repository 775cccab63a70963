package io.lineal.scheduler.api;

import io.lineal.core.task.TaskRange;
import java.util.List;

/**
 * An oversized partition that several tasks share. The task with the partition's index reads the
 * first range, and the others get task indexes after the stage's planned tasks.
 *
 * @param producerRanges disjoint ranges that together cover the tasks of {@code producerStageId}
 */
public record SplitPartition(int partition, int producerStageId, List<TaskRange> producerRanges) {}
