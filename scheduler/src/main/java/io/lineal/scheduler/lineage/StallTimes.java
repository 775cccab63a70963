package io.lineal.scheduler.lineage;

import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.jobs.JobRun;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Adds up the time without progress over the terms of all leaders. Time without a leader does not
 * count. The log also has the watermarks by which a new leader tells progress from repeated work.
 */
final class StallTimes {
  private static final long MAX_STEP_MILLIS = 10_000;

  /**
   * When the watermarks of each resumed job were last compared with the log. They are logged even
   * without a stall, or work that restarts at each failover would be new to every leader.
   */
  private final Map<String, Long> comparisonMillisByJob = new HashMap<>();

  void resumeJob(JobRun job, long nowMillis) {
    job.restoreProgress();
    comparisonMillisByJob.put(job.getId(), nowMillis);
  }

  void removeJob(String jobId) {
    comparisonMillisByJob.remove(jobId);
  }

  /** Returns the job's time without progress, and logs it in steps. */
  long updateStall(JobRun job, long nowMillis, long timeoutMillis) {
    long stallMillis = nowMillis - job.getLastProgressMillis();
    long stepMillis = Math.clamp(timeoutMillis / 10, 1, MAX_STEP_MILLIS);
    // The next leader leaves the job at least one step.
    long loggedMillis = Math.min(stallMillis / stepMillis * stepMillis, timeoutMillis - stepMillis);
    // A failover can restart a repair, which is repeated work only after a term without new rows.
    boolean hasNewRows = job.hasNewRowsInTerm();
    LogRecord.StallMeasured previous = job.state.getStall();
    if (loggedMillis != previous.stallMillis()
        || (hasNewRows && !previous.repairs().isEmpty())
        || nowMillis - comparisonMillisByJob.getOrDefault(job.getId(), nowMillis) >= stepMillis) {
      comparisonMillisByJob.replace(job.getId(), nowMillis);
      LogRecord.StallMeasured current =
          new LogRecord.StallMeasured(
              job.getId(),
              loggedMillis,
              job.createNewTaskWatermarks(),
              hasNewRows ? List.of() : job.createRepairWatermarks());
      if (!current.equals(previous)) {
        job.emitDecision(current);
      }
    }
    return stallMillis;
  }
}
