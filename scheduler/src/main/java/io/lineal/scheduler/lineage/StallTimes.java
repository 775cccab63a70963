package io.lineal.scheduler.lineage;

import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.jobs.JobRun;
import io.lineal.scheduler.state.AttemptState;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.scheduler.state.StageState;
import java.util.HashMap;
import java.util.Map;

/**
 * Adds up the time without progress over the terms of all leaders. Time without a leader does not
 * count. A new leader cannot tell whether a running task repeats earlier work, so it keeps the time
 * that it inherits until a task is accepted or a table is published.
 */
final class StallTimes {
  private static final long MAX_STEP_MILLIS = 10_000;

  private record InheritedStall(long millis, long completedCount) {}

  private final Map<String, InheritedStall> inheritedStalls = new HashMap<>();

  void resumeJob(DurableJob job) {
    if (job.getStallMillis() > 0) {
      inheritedStalls.put(
          job.getId(), new InheritedStall(job.getStallMillis(), countCompletedWork(job)));
    }
  }

  void removeJob(String jobId) {
    inheritedStalls.remove(jobId);
  }

  /** Returns the job's time without progress, and logs it in steps. */
  long updateStall(JobRun job, long nowMillis, long timeoutMillis) {
    long stallMillis = nowMillis - job.getLastProgressMillis();
    InheritedStall inherited = inheritedStalls.get(job.getId());
    if (inherited != null && countCompletedWork(job.state) > inherited.completedCount()) {
      removeJob(job.getId());
    } else if (inherited != null) {
      stallMillis += inherited.millis();
    }
    long stepMillis = Math.clamp(timeoutMillis / 10, 1, MAX_STEP_MILLIS);
    // The next leader leaves the job at least one step.
    long loggedMillis = Math.min(stallMillis / stepMillis * stepMillis, timeoutMillis - stepMillis);
    if (loggedMillis != job.state.getStallMillis()) {
      job.emitDecision(new LogRecord.StallMeasured(job.getId(), loggedMillis));
    }
    return stallMillis;
  }

  private static long countCompletedWork(DurableJob job) {
    long count = 0;
    for (StageState stage : job.getStages()) {
      AttemptState attempt = stage.findAttempt();
      count += attempt == null ? 0 : attempt.getAcceptedTaskCount();
      count += stage.findCommit() == null ? 0 : 1;
    }
    return count;
  }
}
