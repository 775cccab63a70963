package io.lineal.scheduler.lineage;

import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.EndedJob;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.api.Protection;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.effects.IdAllocator;
import io.lineal.scheduler.effects.Outbox;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.state.JobTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Schedules the cleanup passes of ended jobs. A job stays in the log until its last pass has
 * succeeded, so the next leader continues.
 */
public final class Cleanup {
  private static final long FIRST_REPEAT_MILLIS = 2_000;
  private static final long MAX_REPEAT_MILLIS = 60_000;

  /** How long passes repeat for a paused process. One that registers later starts them again. */
  private static final long LATE_WRITE_WINDOW_MILLIS = 3_600_000;

  /** The passes of a cleaned job that the log retains, for a process that was paused for longer. */
  private static final long SWEEP_INTERVAL_MILLIS = 8 * 60_000;

  /** A job whose passes still fail at this age leaves the log, and its files stay. */
  private static final long MAX_FAILING_AGE_MILLIS = 30L * 24 * 3_600_000;

  /** A brief outage does not end the passes of a job that has aged while no leader ran. */
  private static final int MIN_FAILURE_COUNT = 20;

  /** The passes of one job, at doubling intervals. */
  private static final class Schedule {
    final String jobId;
    long repeatUntilMillis;
    long intervalMillis;
    long passTimeMillis;
    boolean passRunning;
    boolean urgent;
    int failureCount;
    long timerId;

    Schedule(String jobId) {
      this.jobId = jobId;
    }
  }

  private final SchedulerConfig config;
  private final JobTable jobTable;
  private final Outbox outbox;
  private final Timers timers;
  private final IdAllocator ids;
  private final Map<String, Schedule> schedules = new HashMap<>();

  public Cleanup(
      SchedulerConfig config, JobTable jobTable, Outbox outbox, Timers timers, IdAllocator ids) {
    this.config = config;
    this.jobTable = jobTable;
    this.outbox = outbox;
    this.timers = timers;
    this.ids = ids;
  }

  /**
   * Continues the passes of an earlier leader. The latest jobs go first: they may have had no pass
   * yet, and this term may end before all jobs of the last hour have had another.
   */
  public void resumeCleanup() {
    List<LogRecord.JobEnded> records =
        jobTable.getEndedJobs().stream()
            .filter(record -> !jobTable.getCleanedJobIds().contains(record.jobId()))
            .toList();
    records.reversed().forEach(record -> startSchedule(record, record.lateWritesPossible(), false));
    // The time of the earlier leader's last sweep is unknown.
    timers.scheduleAction(MAX_REPEAT_MILLIS, this::sweepCleanedJobs);
  }

  /** It needs no record, so it also replaces passes that a failover has ended. */
  private void sweepCleanedJobs() {
    for (String jobId : jobTable.getCleanedJobIds()) {
      LogRecord.JobEnded record = Objects.requireNonNull(jobTable.findEndedJob(jobId));
      if (record.lateWritesPossible()
          && config.isEnabled(Protection.REPEATED_CLEANUP)
          && !isCleaning(jobId)
          && getAgeMillis(record.job()) < JobRetention.JOB_RETENTION_MILLIS) {
        startSchedule(record, false, false);
      }
    }
    timers.scheduleAction(SWEEP_INTERVAL_MILLIS, this::sweepCleanedJobs);
  }

  private long getAgeMillis(EndedJob job) {
    return timers.getNowMillis() - job.endTimeMillis();
  }

  /** Starts a pass now, followed by more if {@code lateWritesPossible}. */
  public void startCleanup(LogRecord.JobEnded record, boolean lateWritesPossible) {
    startSchedule(record, lateWritesPossible, true);
  }

  /** Repeats passes for a minute if the job ended while a process could still write. */
  public void extendCleanup(String jobId) {
    LogRecord.JobEnded record = jobTable.findEndedJob(jobId);
    if (record == null || !record.lateWritesPossible()) {
      return;
    }
    Schedule schedule = schedules.get(jobId);
    if (schedule == null
        || schedule.repeatUntilMillis < timers.getNowMillis() + FIRST_REPEAT_MILLIS) {
      startSchedule(record, true, schedule != null && schedule.urgent);
    }
  }

  private void startSchedule(
      LogRecord.JobEnded record, boolean lateWritesPossible, boolean urgent) {
    Schedule schedule = schedules.computeIfAbsent(record.jobId(), Schedule::new);
    schedule.urgent = urgent;
    schedule.intervalMillis = FIRST_REPEAT_MILLIS;
    if (lateWritesPossible && config.isEnabled(Protection.REPEATED_CLEANUP)) {
      schedule.repeatUntilMillis =
          Math.max(
              record.job().endTimeMillis() + LATE_WRITE_WINDOW_MILLIS,
              timers.getNowMillis() + MAX_REPEAT_MILLIS);
    }
    if (!schedule.passRunning) {
      startPass(schedule);
    }
  }

  private void startPass(Schedule schedule) {
    EndedJob job = getJob(schedule);
    schedule.passRunning = true;
    schedule.timerId = 0;
    schedule.passTimeMillis = timers.getNowMillis();
    outbox
        .getSharedChannel()
        .issueCommand(
            new Command.CleanJob(
                job, schedule.passTimeMillis >= getResultExpiryMillis(job), schedule.urgent));
  }

  private long getResultExpiryMillis(EndedJob job) {
    return job.resultFiles().isEmpty() ? 0 : job.endTimeMillis() + config.resultRetentionMillis();
  }

  public void handleFinishedPass(Event.CleanupFinished event) {
    Schedule schedule = schedules.get(event.jobId());
    if (schedule == null || !schedule.passRunning) {
      return;
    }
    schedule.passRunning = false;
    schedule.urgent &= !event.succeeded();
    schedule.failureCount = event.succeeded() ? 0 : schedule.failureCount + 1;
    EndedJob job = getJob(schedule);
    long resultExpiryMillis = getResultExpiryMillis(job);
    long resultDelayMillis =
        schedule.passTimeMillis < resultExpiryMillis
            ? Math.max(0, resultExpiryMillis - timers.getNowMillis())
            : Long.MAX_VALUE;
    boolean isCleaned = jobTable.getCleanedJobIds().contains(event.jobId());
    // The next sweep repeats the failed pass of a cleaned job.
    boolean isRetried =
        !event.succeeded()
            && !isCleaned
            && (schedule.failureCount < MIN_FAILURE_COUNT
                || getAgeMillis(job) < MAX_FAILING_AGE_MILLIS);
    if (isRetried || schedule.passTimeMillis < schedule.repeatUntilMillis) {
      schedulePass(schedule, Math.min(schedule.intervalMillis, resultDelayMillis));
      schedule.intervalMillis = Math.min(2 * schedule.intervalMillis, MAX_REPEAT_MILLIS);
    } else if (schedule.passTimeMillis < resultExpiryMillis) {
      schedulePass(schedule, resultDelayMillis);
    } else {
      schedules.remove(event.jobId());
      if (!isCleaned) {
        outbox.emitRecord(new LogRecord.JobCleaned(event.jobId()));
      }
    }
  }

  private void schedulePass(Schedule schedule, long delayMillis) {
    long timerId = ids.allocateSequence();
    schedule.timerId = timerId;
    timers.scheduleAction(
        delayMillis,
        () -> {
          if (schedule.timerId == timerId) {
            startPass(schedule);
          }
        });
  }

  /** Returns whether passes are outstanding. A returning worker restarts those of a cleaned job. */
  boolean isCleaning(String jobId) {
    return schedules.containsKey(jobId);
  }

  /** A schedule holds no reference to the job, whose details the log may release. */
  private EndedJob getJob(Schedule schedule) {
    return Objects.requireNonNull(jobTable.findEndedJob(schedule.jobId)).job();
  }
}
