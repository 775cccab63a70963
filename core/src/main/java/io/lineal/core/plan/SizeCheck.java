package io.lineal.core.plan;

/**
 * The estimate of a stage's output, which the scheduler compares with the sealed stage.
 *
 * @param commitGroup that of the operator which reads the output
 * @param signature identifies the rows in any plan of the job
 * @param rowWidth the estimated bytes of the columns that the operator reads
 * @param byteShare their estimated share of the stage's output
 * @param otherStageId for {@link Role#SHUFFLED_BUILD}, the stage that shuffles the join's other
 *     input; otherwise 0
 */
public record SizeCheck(
    int stageId,
    Role role,
    int commitGroup,
    long signature,
    double rowCount,
    double rowWidth,
    double byteShare,
    int otherStageId) {
  public enum Role {
    /** Its size only informs the revisions that other stages cause. */
    SHUFFLE,
    /** A join broadcasts it, and only the estimate shows it to be small. */
    BROADCAST,
    /** A join could broadcast it if it were small, which would save a large shuffle. */
    SHUFFLED_BUILD
  }

  private static final int THRESHOLD_MARGIN = 2;

  /** Returns whether a broadcast is so close to the threshold that it never causes a revision. */
  public static boolean isAlwaysKept(double byteCount, long broadcastThreshold) {
    return byteCount <= (double) THRESHOLD_MARGIN * broadcastThreshold;
  }

  /** The output is compressed, so its rows can take far more memory than its bytes suggest. */
  public double computeSize(long measuredRowCount, long outputBytes) {
    return Math.max(rowWidth * (double) measuredRowCount, byteShare * (double) outputBytes);
  }
}
