package io.lineal.core.message;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import io.lineal.core.task.ExecutionId;
import io.lineal.core.task.TaskRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The accepted segments that one worker serves.
 *
 * @param worker null for segments that no worker serves
 * @param producing whether the worker has further batches of the attempt, which only times
 *     prefetches
 */
@JsonSerialize(using = SegmentSourceCodec.Serializer.class)
@JsonDeserialize(using = SegmentSourceCodec.Deserializer.class)
public record SegmentSource(
    @Nullable WorkerAddress worker, List<Segment> segments, boolean producing) {
  public SegmentSource(@Nullable WorkerAddress worker, List<Segment> segments) {
    this(worker, segments, false);
  }

  /** A segment; {@code checkpointed} says whether its copy in the store is complete. */
  public record Segment(ExecutionId executionId, TaskRange tasks, boolean checkpointed) {}
}
