package io.lineal.scheduler.policy;

/**
 * The CPU time per operator step in one stage attempt. A batch with heavy rows takes more steps,
 * and a batch on a slow processor, or in code that is not compiled yet, takes longer for each.
 */
public final class StepCost {
  private long totalCpuNanos;
  private long totalStepCount;

  public void addProgress(long cpuNanos, long stepCount) {
    totalCpuNanos += cpuNanos;
    totalStepCount += stepCount;
  }

  /**
   * Returns the share of a batch's CPU time in which the other batches took as many steps, or 1 if
   * that is more or unknown. The batch's own progress must have been added.
   */
  public double computeEfficiency(long cpuNanos, long stepCount) {
    long otherStepCount = totalStepCount - stepCount;
    if (cpuNanos <= 0 || otherStepCount <= 0) {
      return 1;
    }
    double nanosPerStep = (double) (totalCpuNanos - cpuNanos) / otherStepCount;
    return Math.clamp(nanosPerStep * (double) stepCount / cpuNanos, 0, 1);
  }
}
