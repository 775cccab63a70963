package io.lineal.shuffle.api;

import io.lineal.core.column.Page;
import io.lineal.core.message.BatchProgress;
import io.lineal.core.task.ShuffleSize;
import io.lineal.core.task.TaskInput;
import io.lineal.core.task.TaskRange;
import io.lineal.shuffle.transport.fetch.ShuffleInput;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one input of a batch. The first read waits until every producer task is covered
 * exactly once (invariant 3), and throws SEGMENT_UNAVAILABLE if a segment is lost or damaged.
 */
public final class ExchangeSource implements TaskInput {
  /**
   * @param checkpointReadCount the segments that were read from the store
   */
  public record Counters(long fetchedBytes, long spilledBytes, long checkpointReadCount) {}

  private final ShuffleInput input;

  ExchangeSource(ShuffleInput input) {
    this.input = input;
  }

  @Override
  public @Nullable Page readPage(int taskIndex) {
    return input.readPage(taskIndex);
  }

  @Override
  public @Nullable Page readTasks(TaskRange tasks) {
    return input.readTasks(tasks);
  }

  /** Waits like the first read. */
  public ShuffleSize awaitSize() {
    return input.awaitSize();
  }

  /** Waits until the source is fetched or closed. */
  public void awaitFetch() {
    input.awaitFetch();
  }

  /** Bounds {@link #getRetainedBytes}. It must precede the first read. */
  public void setMemoryLimit(long byteCount) {
    input.setMemoryLimit(byteCount);
  }

  @Override
  public long getRetainedBytes() {
    return input.getRetainedBytes();
  }

  /** Returns the oldest fetches that have lasted for {@code interval}. Any thread may call this. */
  public List<BatchProgress.SourceWait> listWaits(int stageId, Duration interval) {
    return input.listWaits(stageId, interval);
  }

  public Counters getCounters() {
    return new Counters(
        input.getFetchedBytes(), input.getSpilledBytes(), input.getCheckpointReadCount());
  }

  @Override
  public void close() {
    input.close();
  }
}
