package io.lineal.table.conflict;

import io.lineal.core.table.JobLayout;
import io.lineal.storage.Store;
import io.lineal.storage.StoreCapability;
import io.lineal.storage.Uris;
import io.lineal.transaction.TransactionDirectory;
import java.time.Instant;

/**
 * The starts and ends of jobs by the store's clock, in milliseconds. A start errs towards the past
 * and an end towards the future, so that jobs overlap in case of doubt.
 */
final class JobTimes {
  /** A file's modification time comes from a coarse clock, which lags by a timer tick or more. */
  private static final long FILE_CLOCK_LAG_MILLIS = 100;

  private JobTimes() {}

  /** Returns a time after the object's write. */
  static long getEndMillis(Store.ObjectInfo object) {
    long millis = object.modifiedTimeMillis();
    // Amazon S3 truncates the time to seconds.
    boolean isTruncated =
        Uris.hasCapability(object.uri(), StoreCapability.TRUNCATED_TIMES) && millis % 1000 == 0;
    return millis + (isTruncated ? 1000 : 1);
  }

  /**
   * Stores the lead of this process's clock, if {@code object} shows one. It was written between
   * {@code beforeMillis} and {@code afterMillis} by that clock. A slow clock only adds overlap.
   */
  static void recordClockLead(
      TransactionDirectory transaction,
      Store.ObjectInfo object,
      long beforeMillis,
      long afterMillis) {
    long lagMillis = Uris.isLocal(object.uri()) ? FILE_CLOCK_LAG_MILLIS : 0;
    if (beforeMillis > getEndMillis(object) + lagMillis) {
      transaction.claimClockLead(afterMillis - object.modifiedTimeMillis());
    }
  }

  /** A job whose id has no time, or whose transaction is unreadable, overlaps all earlier ones. */
  static long readStartMillis(TransactionDirectory transaction, String jobId) {
    return JobLayout.findSubmitTime(jobId)
        .map(Instant::toEpochMilli)
        .flatMap(
            millis -> WriterGraph.tryRead(true, () -> millis - transaction.readClockLeadMillis()))
        .orElse(Long.MIN_VALUE);
  }
}
