package io.lineal.testing.faults.history;

/** The faults of the job log, the warehouse's mount, the catalog and table maintenance. */
public enum CommitFaultKind {
  /** Replaces the log with a copy that is a few seconds old, and keeps the warehouse. */
  RESTORE_OLD_LOG,
  /** Runs a coordinator on a copy of the state, or a standalone run in a copy of the warehouse. */
  RUN_COPIED_LOG,
  UNMOUNT_WAREHOUSE,
  UNMOUNT_STATE,
  /** Answers commits with a random status and body, and applies them at once, later or never. */
  REPLACE_COMMIT_REPLIES,
  /** Rejects a job's requests until it has ended, and then applies its first one. */
  DELAY_COMMIT,
  /** Expires the snapshot of an open commit, whose manifest stays. */
  EXPIRE_SNAPSHOTS,
  /** Rewrites the files of an open commit, whose snapshot stays. */
  COMPACT_TABLE,
  /** Leaves no trace of an open commit but its rows. */
  COMPACT_AND_EXPIRE;

  /** Returns whether a run with these properties can have the fault. */
  public boolean isSupported(boolean isStandalone, boolean hasRestCatalog) {
    return switch (this) {
      case RESTORE_OLD_LOG, RUN_COPIED_LOG -> !isStandalone || !hasRestCatalog;
      case UNMOUNT_WAREHOUSE, UNMOUNT_STATE -> !isStandalone;
      case REPLACE_COMMIT_REPLIES -> hasRestCatalog;
      case DELAY_COMMIT -> hasRestCatalog && !isStandalone;
      case EXPIRE_SNAPSHOTS, COMPACT_TABLE, COMPACT_AND_EXPIRE -> true;
    };
  }
}
