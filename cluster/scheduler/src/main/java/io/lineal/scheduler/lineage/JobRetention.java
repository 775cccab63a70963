package io.lineal.scheduler.lineage;

import io.lineal.core.Serialization;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.EndedJob;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.effects.Outbox;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.state.JobTable;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;

/**
 * Moves ended jobs from the log to history. The log gives up a job's report and key only after this
 * leader has been told that history has them.
 */
public final class JobRetention {
  static final long JOB_RETENTION_MILLIS = 24 * 3_600_000;
  private static final long LATE_WRITE_RETENTION_MILLIS = 30 * JOB_RETENTION_MILLIS;
  private static final int MAX_RETAINED_JOB_COUNT = 1000;
  private static final long RETRY_DELAY_MILLIS = 2_000;

  private final JobTable jobTable;
  private final Outbox outbox;
  private final Timers timers;
  private final Cleanup cleanup;

  /** The jobs that history has and that are not archived, oldest first. */
  private final SequencedSet<String> writtenJobIds = new LinkedHashSet<>();

  private final Map<String, Long> encodedSizes = new HashMap<>();
  private long retainedBytes;
  private long archivedBytes;

  public JobRetention(JobTable jobTable, Outbox outbox, Timers timers, Cleanup cleanup) {
    this.jobTable = jobTable;
    this.outbox = outbox;
    this.timers = timers;
    this.cleanup = cleanup;
  }

  /** Takes over the ended jobs of earlier leaders, whose history may be missing. */
  public void resumeRetention() {
    for (LogRecord.JobEnded record : jobTable.getEndedJobs()) {
      if (jobTable.isArchived(record.jobId())) {
        archivedBytes += measureJob(record.jobId());
      } else {
        retainJob(record.job());
      }
    }
  }

  /** Announces a job whose end has been emitted, and writes its history. */
  void retainJob(EndedJob job) {
    measureJob(job.status().jobId());
    outbox.getSharedChannel().issueCommand(new Command.AnnounceJobEnd(job));
    writeHistory(job);
  }

  public void handleFinishedWrite(Event.HistoryWriteFinished event) {
    LogRecord.JobEnded record = jobTable.findEndedJob(event.jobId());
    if (record == null || jobTable.isArchived(event.jobId())) {
      return;
    }
    if (!event.succeeded()) {
      timers.scheduleAction(RETRY_DELAY_MILLIS, () -> writeHistory(record.job()));
      return;
    }
    writtenJobIds.add(event.jobId());
    while (retainedBytes > SchedulerConfig.MAX_ENDED_JOB_BYTES && !writtenJobIds.isEmpty()) {
      archiveJob(writtenJobIds.removeFirst());
    }
  }

  public void handleArchiveRequest(Event.ArchiveJob event) {
    String jobId = event.jobId();
    if (jobTable.findEndedJob(jobId) != null && !jobTable.isArchived(jobId)) {
      writtenJobIds.remove(jobId);
      archiveJob(jobId);
    }
    outbox.getSharedChannel().issueCommand(new Command.Reply(event.requestId(), jobId));
  }

  /**
   * Forgets the oldest jobs that are cleaned and in history. One to whose tables a paused worker
   * may still write is only archived, so that the worker's return can restart its cleanup.
   */
  public void forgetExpiredJobs() {
    int excessCount = jobTable.getCleanedJobIds().size() - MAX_RETAINED_JOB_COUNT;
    Deque<String> lateWriteJobIds = new ArrayDeque<>();
    for (String jobId : List.copyOf(jobTable.getCleanedJobIds())) {
      boolean hasRoom = archivedBytes <= SchedulerConfig.MAX_ENDED_JOB_BYTES;
      LogRecord.JobEnded record = Objects.requireNonNull(jobTable.findEndedJob(jobId));
      long ageMillis = timers.getNowMillis() - record.job().endTimeMillis();
      if (excessCount <= 0 && hasRoom && ageMillis < JOB_RETENTION_MILLIS) {
        break;
      }
      boolean mayGetLateFiles =
          record.lateWritesPossible()
              && !record.job().targets().isEmpty()
              && ageMillis < LATE_WRITE_RETENTION_MILLIS;
      if (hasRoom && mayGetLateFiles) {
        if (writtenJobIds.remove(jobId)) {
          archiveJob(jobId);
        }
        lateWriteJobIds.add(jobId);
        excessCount--;
      } else if (tryForgetJob(jobId)) {
        excessCount--;
      }
    }
    while (lateWriteJobIds.size() > MAX_RETAINED_JOB_COUNT) {
      tryForgetJob(lateWriteJobIds.remove());
    }
  }

  private void archiveJob(String jobId) {
    outbox.emitRecord(new LogRecord.JobArchived(jobId));
    archivedBytes += measureJob(jobId);
  }

  private boolean tryForgetJob(String jobId) {
    if (cleanup.isCleaning(jobId) || !(writtenJobIds.remove(jobId) || jobTable.isArchived(jobId))) {
      return false;
    }
    long size = Objects.requireNonNull(encodedSizes.remove(jobId));
    retainedBytes -= size;
    archivedBytes -= jobTable.isArchived(jobId) ? size : 0;
    outbox.emitRecord(new LogRecord.JobForgotten(jobId));
    return true;
  }

  /** Returns the encoded size of all ended jobs that the log has. */
  public long getRetainedBytes() {
    return retainedBytes;
  }

  private void writeHistory(EndedJob job) {
    outbox.getSharedChannel().issueCommand(new Command.WriteHistory(job));
  }

  private long measureJob(String jobId) {
    long size = Serialization.measureBinarySize(getJob(jobId));
    retainedBytes += size - Objects.requireNonNullElse(encodedSizes.put(jobId, size), 0L);
    return size;
  }

  private EndedJob getJob(String jobId) {
    return Objects.requireNonNull(jobTable.findEndedJob(jobId)).job();
  }
}
