package io.lineal.scheduler.policy;

/** The rate at which the leader forgets how late or how slow a worker was. */
public final class Decay {
  private static final double HALF_LIFE_MILLIS = 20_000;

  private Decay() {}

  /** Returns the weight that an observation has after {@code ageMillis}. */
  public static double computeWeight(double ageMillis) {
    return StrictMath.pow(0.5, ageMillis / HALF_LIFE_MILLIS);
  }
}
