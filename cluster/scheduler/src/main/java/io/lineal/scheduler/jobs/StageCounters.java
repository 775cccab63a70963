package io.lineal.scheduler.jobs;

import io.lineal.core.message.BatchMetrics;
import io.lineal.scheduler.status.StageActivity;
import io.lineal.scheduler.workers.Execution;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one leader counts for the status of each stage of a job, across its attempts. */
public final class StageCounters {
  private final Map<Integer, BatchMetrics> discardedMetrics = new HashMap<>();
  private final Map<Integer, Integer> speculativeBatchCounts = new HashMap<>();
  private final Map<Integer, Integer> restoreCounts = new HashMap<>();

  void addDiscardedMetrics(int stageId, BatchMetrics metrics) {
    discardedMetrics.merge(stageId, metrics, BatchMetrics::add);
  }

  /** Keeps the CPU time of the executions that the job's end stops, whose reports come too late. */
  public void addRunningTime(StageRuntime run) {
    addDiscardedMetrics(run.stage.getId(), sumRunningTime(run));
  }

  public void countSpeculativeBatch(int stageId) {
    speculativeBatchCounts.merge(stageId, 1, Integer::sum);
  }

  public void countRestore(int stageId) {
    restoreCounts.merge(stageId, 1, Integer::sum);
  }

  StageActivity createActivity(int stageId, @Nullable StageRuntime run) {
    BatchMetrics discarded = discardedMetrics.getOrDefault(stageId, BatchMetrics.ZERO);
    return new StageActivity(
        run == null ? 0 : run.claims.getClaimedTaskCount(),
        run == null ? 0 : run.getMissingTaskCount(),
        speculativeBatchCounts.getOrDefault(stageId, 0),
        restoreCounts.getOrDefault(stageId, 0),
        run == null ? discarded : discarded.add(sumRunningTime(run)));
  }

  private static BatchMetrics sumRunningTime(StageRuntime run) {
    long cpuNanos = run.claims.listExecutions().stream().mapToLong(Execution::getCpuNanos).sum();
    return new BatchMetrics(0, cpuNanos, 0, 0, 0, 0, 0, 0, 0);
  }
}
