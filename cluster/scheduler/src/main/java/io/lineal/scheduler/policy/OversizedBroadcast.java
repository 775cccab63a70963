package io.lineal.scheduler.policy;

import io.lineal.core.plan.FallbackPlan;
import io.lineal.core.settings.PlannerSettings;
import io.lineal.scheduler.state.AttemptState;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.scheduler.state.StageState;
import org.jspecify.annotations.Nullable;

/** A sealed broadcast whose measured size makes its join more expensive than the fallback plan. */
public record OversizedBroadcast(int stageId, double byteCount) {
  /** A worker has 14% of its heap for hash tables, and a table takes about twice its rows. */
  private static final int WORKER_MEMORY_DIVISOR = 16;

  /** Up to this multiple of the threshold, a table per worker costs less than a restart. */
  private static final int RESIDENT_THRESHOLD_MARGIN = 8;

  /**
   * Returns an input of {@code consumer} that every task would read whole, or whose copies on all
   * workers exceed the bytes that a shuffle would move; null if there is none.
   *
   * @param workerMemoryBytes the mean heap of a worker
   */
  public static @Nullable OversizedBroadcast findInput(
      DurableJob job, StageState consumer, int workerCount, long workerMemoryBytes) {
    long threshold = job.getSetting(PlannerSettings.BROADCAST_THRESHOLD);
    double cheapBytes =
        Math.max(
            (double) RESIDENT_THRESHOLD_MARGIN * threshold,
            (double) consumer.getPlan().estimatedBytes() / workerCount);
    double maxBytes = Math.min(cheapBytes, (double) workerMemoryBytes / WORKER_MEMORY_DIVISOR);
    for (FallbackPlan.EstimatedBroadcast broadcast : job.listEstimatedInputs(consumer)) {
      AttemptState producer = job.getStage(broadcast.stageId()).getAttempt();
      double byteCount =
          broadcast.computeSize(producer.getRowCount(), producer.getMetrics().outputBytes());
      if (byteCount > maxBytes && !FallbackPlan.isAlwaysKept(byteCount, threshold)) {
        return new OversizedBroadcast(broadcast.stageId(), byteCount);
      }
    }
    return null;
  }
}
