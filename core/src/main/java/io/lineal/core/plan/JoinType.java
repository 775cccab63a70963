package io.lineal.core.plan;

/** Join semantics in terms of the streamed probe side and the hashed build side. */
public enum JoinType {
  INNER,
  PROBE_OUTER,
  BUILD_OUTER,
  FULL_OUTER,
  PROBE_SEMI,
  PROBE_ANTI,
  BUILD_SEMI,
  BUILD_ANTI,
  /** PROBE_OUTER that fails with SUBQUERY_MULTIPLE_ROWS if a probe row has two matches. */
  SINGLE,
  /** Each probe row once, with a BOOLEAN that says whether it has a match (EXISTS). */
  MARK,
  /**
   * MARK with the three-valued result of IN. The last key pair is the IN comparison; the other keys
   * and the residual select the candidates. Without a match, the mark is NULL if a candidate exists
   * and the probe value or some candidate's value is NULL.
   */
  NULL_AWARE_MARK;

  /** Returns whether each output row follows from one probe row and the whole build side. */
  public boolean isPerProbeRow() {
    return this != BUILD_OUTER && this != FULL_OUTER && this != BUILD_SEMI && this != BUILD_ANTI;
  }
}
