package io.lineal.core.message;

import org.jspecify.annotations.Nullable;

/** One attempt of one stage of a job. Attempts start at 1, and each rollback adds 1. */
public record StageAttempt(String jobId, int stageId, int attempt) {
  /** Explicit for the reason that {@link BatchId#equals} gives. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof StageAttempt that
        && stageId == that.stageId
        && attempt == that.attempt
        && jobId.equals(that.jobId);
  }

  @Override
  public int hashCode() {
    return 31 * (31 * jobId.hashCode() + stageId) + attempt;
  }
}
