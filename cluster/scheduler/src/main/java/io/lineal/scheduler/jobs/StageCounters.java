package io.lineal.scheduler.jobs;

import io.lineal.core.message.BatchMetrics;
import io.lineal.scheduler.status.StageActivity;
import io.lineal.scheduler.workers.Execution;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What one leader counts for the status of each stage of a job, across its attempts. */
public final class StageCounters {
  private final BatchMetrics[] discardedMetrics;
  private final int[] speculativeBatchCounts;
  private final int[] restoreCounts;

  StageCounters(int stageCount) {
    discardedMetrics = new BatchMetrics[stageCount + 1];
    speculativeBatchCounts = new int[stageCount + 1];
    restoreCounts = new int[stageCount + 1];
    Arrays.fill(discardedMetrics, BatchMetrics.ZERO);
  }

  void addDiscardedMetrics(int stageId, BatchMetrics metrics) {
    discardedMetrics[stageId] = discardedMetrics[stageId].add(metrics);
  }

  /** Keeps the CPU time of the executions that the job's end stops, whose reports come too late. */
  public void addRunningTime(StageRuntime run) {
    addDiscardedMetrics(run.stage.getId(), sumRunningTime(run));
  }

  public void countSpeculativeBatch(int stageId) {
    speculativeBatchCounts[stageId]++;
  }

  public void countRestore(int stageId) {
    restoreCounts[stageId]++;
  }

  StageActivity createActivity(int stageId, @Nullable StageRuntime run) {
    return new StageActivity(
        run == null ? 0 : run.claims.getClaimedTaskCount(),
        run == null ? 0 : run.getMissingTaskCount(),
        speculativeBatchCounts[stageId],
        restoreCounts[stageId],
        run == null
            ? discardedMetrics[stageId]
            : discardedMetrics[stageId].add(sumRunningTime(run)));
  }

  private static BatchMetrics sumRunningTime(StageRuntime run) {
    long cpuNanos = run.claims.listExecutions().stream().mapToLong(Execution::getCpuNanos).sum();
    return new BatchMetrics(0, cpuNanos, 0, 0, 0, 0, 0, 0, 0);
  }
}
