package io.lineal.shuffle.transport.fetch;

import io.lineal.core.message.BatchId;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.DataType;
import io.lineal.shuffle.format.Selection;
import io.lineal.shuffle.routing.SegmentList;
import io.lineal.shuffle.transport.store.Checkpoints;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One input of one batch.
 *
 * @param producerTasks all tasks of the producer, or the part that a skew split reads
 * @param partitions the reader's tasks, or null to read all partitions as task 0 (a broadcast)
 * @param columns the producer's column for each output column
 */
public record ReadRequest(
    BatchId reader,
    SegmentList segmentList,
    Checkpoints checkpoints,
    TaskRange producerTasks,
    @Nullable TaskRange partitions,
    List<Integer> columns,
    List<DataType> types) {
  boolean isBroadcast() {
    return partitions == null;
  }

  ReadRequest withPartitions(TaskRange part) {
    return isBroadcast()
        ? this
        : new ReadRequest(reader, segmentList, checkpoints, producerTasks, part, columns, types);
  }

  Selection createSelection() {
    return new Selection(
        Objects.requireNonNullElse(partitions, Selection.ALL_PARTITIONS),
        List.copyOf(new TreeSet<>(columns)));
  }
}
