package io.lineal.core.plan;

import java.util.List;

/**
 * A second plan of a job, which broadcasts no join input that only an estimate shows to be small.
 * It replaces the uncommitted stages if a broadcast is measured to be far larger than estimated.
 *
 * @param stages their ids follow those of the first plan, from which they read nothing
 * @param broadcasts the first plan's broadcasts to measure. No stage that is needed from their
 *     commit group on is shared with an earlier group, in either plan
 */
public record FallbackPlan(List<StagePlan> stages, List<EstimatedBroadcast> broadcasts) {
  private static final int THRESHOLD_MARGIN = 2;

  /** Returns whether a broadcast is so close to the threshold that it never starts a fallback. */
  public static boolean isAlwaysKept(double byteCount, long broadcastThreshold) {
    return byteCount <= (double) THRESHOLD_MARGIN * broadcastThreshold;
  }

  /**
   * A stage whose output a join broadcasts.
   *
   * @param commitGroup that of the join
   * @param rowWidth the estimated bytes of the columns that the join reads
   * @param byteShare their estimated share of the stage's output
   */
  public record EstimatedBroadcast(
      int stageId, int commitGroup, double rowWidth, double byteShare) {
    /** The output is compressed, so its rows can take far more memory than its bytes suggest. */
    public double computeSize(long rowCount, long outputBytes) {
      return Math.max(rowWidth * (double) rowCount, byteShare * (double) outputBytes);
    }
  }
}
