package io.lineal.table;

import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;

/**
 * Keeps a live copy of a job's log from committing the files that cleanup is about to delete.
 * Cleanup writes the lock and then looks for sent commits. A commit writes the copy of its record
 * and then looks for the lock, so at least one of the two sees the other.
 */
final class CleanupLock {
  private static final System.Logger LOGGER = System.getLogger(CleanupLock.class.getName());

  private CleanupLock() {}

  static String getLockUri(String jobDirectory) {
    return jobDirectory + "/_cleanup-lock";
  }

  static void writeLock(Store store, String jobDirectory) {
    try {
      store.putIfAbsent(getLockUri(jobDirectory), new byte[0]);
    } catch (LinealException e) {
      // A full quota looks like an outage, and only cleanup can free it.
      LOGGER.log(System.Logger.Level.WARNING, "Cleaning without a lock: " + e.getMessage());
    }
  }

  static boolean isLocked(Store store, String jobDirectory) {
    return store.findObject(getLockUri(jobDirectory)) != null;
  }
}
