package io.lineal.scheduler.policy;

import io.lineal.core.plan.PlanScans;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.TableScan;
import io.lineal.scheduler.state.AttemptState;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.scheduler.state.StageState;
import java.util.Arrays;
import java.util.List;

/**
 * Corrects the weights of a table's second scan by the row counts of its first. Tasks have equal
 * byte ranges, but a large Parquet page goes to one of the tasks that it covers and leaves the
 * others empty. That task must start early, or the stage ends with it (journal/lookup-order.md).
 */
final class RescanWeights {
  /** A task with fewer times the mean rows delays the stage too little for a batch of its own. */
  private static final int MIN_COVERED_TASK_COUNT = 4;

  /** The reader divides a larger page. */
  private static final int MAX_COVERED_TASK_COUNT = 16;

  private RescanWeights() {}

  /** Leaves {@code weights} unchanged unless an ancestor of {@code stage} has scanned its tasks. */
  static void correctWeights(DurableJob job, StagePlan stage, long[] weights) {
    job.getGraph().getAncestors(stage.id()).stream()
        .mapToObj(job::getStage)
        .filter(ancestor -> hasCountedRows(ancestor, weights.length))
        .filter(ancestor -> hasSameScan(ancestor.getPlan(), stage))
        .findFirst()
        .ifPresent(ancestor -> moveWeights(ancestor.getAttempt().copyRowCounts(), weights));
  }

  /** After a selective filter, a task without output may still have read many rows. */
  private static boolean hasCountedRows(StageState stage, int taskCount) {
    AttemptState attempt = stage.findAttempt();
    return attempt != null
        && attempt.isSealed()
        && attempt.getTaskCount() == taskCount
        && 2 * attempt.getRowCount() >= stage.getPlan().estimatedSourceRowCount();
  }

  private static boolean hasSameScan(StagePlan first, StagePlan second) {
    List<TableScan> scans = PlanScans.listScans(second);
    return PlanScans.listScans(first).stream()
        .anyMatch(
            scan ->
                scan.location().equals(scans.getFirst().location())
                    && scan.splits().byteCount() == scans.getFirst().splits().byteCount());
  }

  /** Gives a task with n times the mean rows the weights of up to n - 1 adjacent empty tasks. */
  static void moveWeights(long[] rowCounts, long[] weights) {
    double meanRowCount = Math.max(1, Arrays.stream(rowCounts).average().orElse(0));
    for (int task = 0; task < weights.length; task++) {
      int coveredCount = (int) Math.min(rowCounts[task] / meanRowCount, MAX_COVERED_TASK_COUNT);
      int start = task;
      int end = task + 1;
      while (coveredCount >= MIN_COVERED_TASK_COUNT && end - start < coveredCount) {
        boolean canTakePrevious = start > 0 && rowCounts[start - 1] == 0 && weights[start - 1] > 0;
        boolean canTakeNext = end < weights.length && rowCounts[end] == 0;
        if (!canTakePrevious && !canTakeNext) {
          break;
        }
        int emptyTask =
            canTakePrevious && (!canTakeNext || task - start < end - task) ? --start : end++;
        weights[task] += weights[emptyTask];
        weights[emptyTask] = 0;
      }
    }
  }
}
