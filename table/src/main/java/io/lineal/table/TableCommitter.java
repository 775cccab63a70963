package io.lineal.table;

import io.lineal.core.table.CommitIntent;
import io.lineal.storage.Store;

/** Publishes staged files as Iceberg snapshots. Stateless and thread-safe; every call blocks. */
public final class TableCommitter {
  public TableCommitter(Store store) {}

  /** Loads the classes of a commit by committing to a table in memory. Call it while a job runs. */
  public static void preloadClasses() {}

  /**
   * Writes manifests and the consistency record into the job's own directory, and publishes
   * nothing. May be repeated or abandoned at any time.
   *
   * @throws LinealException COMMIT_CONFLICT if the commit cannot follow the table's current version
   */
  public CommitIntent prepareCommit(CommitRequest request) {
    throw new UnsupportedOperationException();
  }

  /**
   * Makes or resolves a logged intent. Returns true if it is committed, and false if it never can
   * be, in which case the caller prepares another. After any exception the outcome is unknown: the
   * caller repeats this call, and deletes nothing until it returns.
   */
  public boolean publishCommit(CommitIntent intent) {
    throw new UnsupportedOperationException();
  }
}
