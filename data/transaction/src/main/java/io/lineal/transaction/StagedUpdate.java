package io.lineal.transaction;

import io.lineal.core.table.TableCommit;

/** The next version of a table, which is not yet published. */
public interface StagedUpdate {
  TableCommit getCommit();

  /** Throws if a file of the version cannot be written. {@link #tryCommit} also waits for them. */
  default void awaitFiles() {}

  /**
   * Throws COMMIT_CONFLICT if a data file has been deleted since the version was staged. The caller
   * then calls {@link #tryCommit} at once, and {@link #awaitCompletion} before it reports a result.
   */
  default void beginCommit() {}

  /** Awaits the writes that follow the commit and do not decide it, such as a version hint. */
  default void awaitCompletion() {}

  /**
   * Returns true if the version is published. Returns false if the table lacks its marker and the
   * request can no longer apply. After any exception but {@link CommitRejectedException}, the
   * request may have applied, or may apply later.
   */
  boolean tryCommit();
}
