package io.lineal.transaction;

/** What a job has found out, or done, about another job's transaction in one of its tables. */
public enum Recovery {
  /** It had ended before. */
  ALREADY_ENDED,
  /** Its owner is alive, and has not had much time yet. Ask again. */
  OWNER_ACTIVE,
  /** It is undecided, and its owner is alive. The table can be read, but not yet written. */
  OWNER_SLOW,
  /** This job has aborted it, or its owner has ended it meanwhile. */
  ENDED,
  /** This job has published it for an owner that seems alive. */
  PUBLISHED_FOR_OWNER,
  /** This job has published it for a dead owner, whose user does not know that it succeeded. */
  RECOVERED;

  public boolean isPending() {
    return this == OWNER_ACTIVE || this == OWNER_SLOW;
  }
}
