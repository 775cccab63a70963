package io.lineal.scheduler.state;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.PartitionSizes;
import io.lineal.core.table.OutputFiles;
import io.lineal.core.task.TaskRange;

/**
 * The accepted output of a range of tasks. When a part of a lost segment is recomputed, the rest
 * stays as a segment with a narrower range, whose id then matches no file.
 *
 * @param workerId the worker that wrote it
 */
public record Segment(
    BatchId id, String workerId, boolean checkpointed, OutputFiles files, PartitionSizes sizes) {
  public TaskRange getTasks() {
    return id.tasks();
  }

  Segment withCheckpoint(boolean readable) {
    return new Segment(id, workerId, readable, files, sizes);
  }

  Segment createRemainder(int start, int end) {
    BatchId remainderId = new BatchId(id.stage(), id.executionId(), new TaskRange(start, end));
    return new Segment(remainderId, workerId, false, OutputFiles.NONE, PartitionSizes.NONE);
  }
}
