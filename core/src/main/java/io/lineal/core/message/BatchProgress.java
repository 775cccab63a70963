package io.lineal.core.message;

import io.lineal.core.task.ExecutionId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far a running batch is.
 *
 * @param cpuNanos of the thread that runs it
 * @param stepCount the pages that its operators have handled
 * @param waits its oldest unfinished fetches
 * @param storeWait the server of the store on which it has been blocked longest
 * @param processCpuNanos as in {@link BatchMetrics}
 */
public record BatchProgress(
    ExecutionId executionId,
    long cpuNanos,
    long stepCount,
    List<SourceWait> waits,
    @Nullable StoreWait storeWait,
    long processCpuNanos,
    long inputRowCount) {

  public BatchProgress(
      ExecutionId executionId,
      long cpuNanos,
      long stepCount,
      List<SourceWait> waits,
      @Nullable StoreWait storeWait) {
    this(executionId, cpuNanos, stepCount, waits, storeWait, cpuNanos, 0);
  }

  public BatchProgress(
      ExecutionId executionId, long cpuNanos, long stepCount, List<SourceWait> waits) {
    this(executionId, cpuNanos, stepCount, waits, null);
  }

  /**
   * All waits of a batch for one server.
   *
   * @param server the same text on all workers
   * @param throttled whether the server was refusing this worker's requests during the last wait
   */
  public record StoreWait(String server, long waitNanos, boolean throttled) {}

  /**
   * An unfinished fetch of segments of stage {@code stageId} from one worker.
   *
   * @param sourceCount the workers from which the batch still fetches that stage
   * @param silent whether no byte has arrived for a heartbeat interval
   */
  public record SourceWait(int stageId, String workerId, int sourceCount, boolean silent) {}
}
