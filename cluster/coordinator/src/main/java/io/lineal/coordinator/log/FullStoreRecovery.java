package io.lineal.coordinator.log;

import io.lineal.client.JobState;
import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.settings.RecoverySettings;
import io.lineal.scheduler.api.EndedJob;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.storage.log.ReservedRecord;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Frees a store that is too full for the entries that end jobs. The log's {@link ReservedRecord}
 * stops all running jobs, and so justifies the cleanup of those that have failed. Used by the log
 * writer's thread. See journal/bugs/coordinator/output-fills-log-quota.md.
 */
public final class FullStoreRecovery {
  private final ReservedRecord stopRecord;
  private final Supplier<List<JobSubmission>> runningJobs;
  private final Consumer<EndedJob> cleaner;
  private final RecordRenewal renewal;

  public FullStoreRecovery(
      ReservedRecord stopRecord,
      Supplier<List<JobSubmission>> runningJobs,
      Consumer<EndedJob> cleaner,
      CoordinatorClock clock) {
    this.stopRecord = stopRecord;
    this.renewal = new RecordRenewal(stopRecord, clock);
    this.runningJobs = runningJobs;
    this.cleaner = cleaner;
  }

  /** Returns the records for which an inherited reserved record stands. */
  public static List<LogRecord> createStopRequests(List<JobSubmission> jobs) {
    return jobs.stream()
        .<LogRecord>map(
            job ->
                new LogRecord.StopRequested(
                    job.jobId(),
                    ErrorCode.STORE_UNAVAILABLE,
                    "The job failed, timed out or was cancelled while the store refused the job log. Check its free space, and run the job again."))
        .toList();
  }

  /** Called while the log has the end of every job that was passed to the cleaner. */
  void reserveRecord() {
    renewal.renewIfDue();
  }

  /**
   * Called after each refused append. The record would also stop a job that may still resume, so it
   * waits for the progress timeouts of all running jobs. Returns whether it does.
   */
  boolean handleRefusal(List<LogRecord> pendingRecords, Duration outage) {
    try {
      if (runningJobs.get().stream()
          .anyMatch(
              job ->
                  job.plan().settings().getValue(RecoverySettings.PROGRESS_TIMEOUT)
                      > outage.toSeconds())) {
        return stopRecord.canAppend();
      }
      List<EndedJob> failedJobs = listFailedJobs(pendingRecords);
      if (!failedJobs.isEmpty() && stopRecord.tryAppend()) {
        failedJobs.forEach(cleaner);
      }
    } catch (LinealException _) {
      // The store also refuses reads or deletions, so it is not merely full.
    }
    return false;
  }

  private static List<EndedJob> listFailedJobs(List<LogRecord> pendingRecords) {
    return pendingRecords.stream()
        .filter(LogRecord.JobEnded.class::isInstance)
        .map(record -> ((LogRecord.JobEnded) record).job())
        .filter(job -> job.status().state() != JobState.SUCCEEDED)
        .toList();
  }
}
