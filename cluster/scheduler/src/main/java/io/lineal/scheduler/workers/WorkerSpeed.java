package io.lineal.scheduler.workers;

import io.lineal.scheduler.policy.Decay;

/**
 * The throughput of one slot of a worker, relative to the mean slot in the same stages. It includes
 * the time that the worker spends on transfers beside its batches.
 */
public final class WorkerSpeed {
  /** Each worker starts with this much work at the mean speed, so that short stages are noise. */
  private static final double PRIOR_NANOS = 0.5e9;

  /** Larger differences come from the rows, or are faults, which the slowdown covers. */
  private static final double MAX_RATIO = 3;

  private double expectedNanos;
  private double actualNanos;

  /** Both times are per slot of the worker. */
  public void addMeasurement(double expected, double actual) {
    double decay = Decay.computeWeight(actual / 1e6);
    expectedNanos = expectedNanos * decay + expected;
    actualNanos = actualNanos * decay + actual;
  }

  void assumeLowestSpeed() {
    actualNanos = (MAX_RATIO - 1) * PRIOR_NANOS;
  }

  public double getRatio() {
    return Math.clamp(
        (expectedNanos + PRIOR_NANOS) / (actualNanos + PRIOR_NANOS), 1 / MAX_RATIO, MAX_RATIO);
  }
}
