package io.lineal.scheduler.policy;

import io.lineal.core.message.BatchMetrics;
import io.lineal.scheduler.state.AttemptState;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.scheduler.state.StageState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * The projected size of one stage.
 *
 * @param seconds its time if it has the cluster to itself
 * @param batchSeconds the mean time of one batch, or 0 before the first has finished
 * @param taskSeconds the mean time of one task, the least that a repair takes
 * @param outputBytes 0 before the first batch has finished
 */
public record StageEstimate(
    double seconds,
    double remainingSeconds,
    double batchSeconds,
    double taskSeconds,
    double outputBytes) {
  /**
   * Projects each stage, in the order of ids, from its finished batches. A stage without any gets
   * the job's measured time per byte of the planner's estimate.
   */
  public static List<StageEstimate> estimateStages(DurableJob job, int slotCount, long nowMillis) {
    double measuredSeconds = 0;
    double measuredBytes = 1;
    for (StageState stage : job.getStages()) {
      AttemptState attempt = stage.findAttempt();
      // The time of a stage that cannot use all slots is mostly latency.
      if (attempt != null
          && attempt.getAcceptedTaskCount() > 0
          && attempt.getTaskCount() >= slotCount) {
        measuredSeconds += projectAttempt(attempt, slotCount).seconds();
        measuredBytes += (double) stage.getPlan().estimatedBytes();
      }
    }
    List<StageEstimate> estimates = new ArrayList<>();
    for (StageState stage : job.getStages()) {
      // The stages that the job does not use take no time.
      while (estimates.size() < stage.getId() - 1) {
        estimates.add(new StageEstimate(0, 0, 0, 0, 0));
      }
      AttemptState attempt = stage.findAttempt();
      if (attempt != null && attempt.getAcceptedTaskCount() > 0) {
        estimates.add(projectAttempt(attempt, slotCount));
      } else {
        // A stage whose first batches are slow is expected to run as long again.
        double elapsedSeconds =
            attempt == null || attempt.isSealed()
                ? 0
                : (nowMillis - attempt.getStartTimeMillis()) / 1000.0;
        double seconds =
            Math.max(
                elapsedSeconds,
                measuredSeconds / measuredBytes * (double) stage.getPlan().estimatedBytes());
        estimates.add(new StageEstimate(seconds, seconds, 0, 0, 0));
      }
    }
    return estimates;
  }

  /**
   * Extrapolates a counter of the accepted batches to all tasks. It is 0 before the first batch.
   */
  static double projectTotal(StageState stage, ToLongFunction<BatchMetrics> counter) {
    AttemptState attempt = stage.findAttempt();
    return attempt == null || attempt.getAcceptedTaskCount() == 0
        ? 0
        : (double) counter.applyAsLong(attempt.getMetrics())
            * attempt.getTaskCount()
            / attempt.getAcceptedTaskCount();
  }

  private static StageEstimate projectAttempt(AttemptState attempt, int slotCount) {
    double completedShare = (double) attempt.getAcceptedTaskCount() / attempt.getTaskCount();
    double slotSeconds = attempt.getMetrics().wallNanos() / 1e9;
    double seconds = slotSeconds / completedShare / Math.min(slotCount, attempt.getTaskCount());
    return new StageEstimate(
        seconds,
        seconds * (1 - completedShare),
        slotSeconds / attempt.getSegments().size(),
        slotSeconds / attempt.getAcceptedTaskCount(),
        attempt.getMetrics().outputBytes() / completedShare);
  }
}
