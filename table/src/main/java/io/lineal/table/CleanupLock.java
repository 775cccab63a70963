package io.lineal.table;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;

/**
 * Keeps a live copy of a job's log from committing the files that cleanup is about to delete.
 * Cleanup writes the lock and then looks for sent commits. A commit writes the copy of its record
 * and then looks for the lock, so at least one of the two sees the other.
 */
final class CleanupLock {
  private CleanupLock() {}

  static String getLockUri(String jobDirectory) {
    return jobDirectory + "/_cleanup-lock";
  }

  static void writeLock(Store store, String jobDirectory) {
    try {
      store.putIfAbsent(getLockUri(jobDirectory), new byte[0]);
    } catch (LinealException e) {
      // Only cleanup can free a full store, which also refuses the copy of a record.
      if (e.getCode() == ErrorCode.STORE_UNAVAILABLE) {
        throw e;
      }
    }
  }

  static boolean isLocked(Store store, String jobDirectory) {
    return store.findObject(getLockUri(jobDirectory)) != null;
  }
}
