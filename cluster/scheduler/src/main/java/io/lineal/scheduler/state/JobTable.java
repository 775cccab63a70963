package io.lineal.scheduler.state;

import io.lineal.core.error.ErrorCode;
import io.lineal.scheduler.api.LogRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The durable state of all jobs. A leader and a replaying standby apply records the same way. */
public final class JobTable {
  private final Map<String, DurableJob> runningJobs = new LinkedHashMap<>();
  private final Map<String, LogRecord.JobEnded> endedJobs = new LinkedHashMap<>();
  private final Set<String> cleanedJobIds = new LinkedHashSet<>();
  private final Set<String> archivedJobIds = new LinkedHashSet<>();
  private final Map<String, String> jobIdsByKey = new HashMap<>();

  public void applyRecord(LogRecord record) {
    String jobId = record.jobId();
    switch (record) {
      case LogRecord.JobSubmitted submitted -> {
        runningJobs.put(jobId, new DurableJob(submitted));
        indexKey(submitted.submission().submissionKey(), jobId);
      }
      case LogRecord.JobEnded ended -> {
        runningJobs.remove(jobId);
        endedJobs.put(jobId, ended);
        if (ended.job().status().releasesKey()) {
          jobIdsByKey.remove(ended.job().status().submissionKey(), jobId);
        } else {
          indexKey(ended.job().status().submissionKey(), jobId);
        }
      }
      case LogRecord.JobCleaned _ -> cleanedJobIds.add(jobId);
      case LogRecord.JobArchived _ -> {
        LogRecord.JobEnded ended = Objects.requireNonNull(endedJobs.get(jobId), jobId);
        endedJobs.put(
            jobId,
            new LogRecord.JobEnded(jobId, ended.job().removeDetails(), ended.lateWritesPossible()));
        archivedJobIds.add(jobId);
        jobIdsByKey.remove(ended.job().status().submissionKey(), jobId);
      }
      case LogRecord.JobForgotten _ -> {
        archivedJobIds.remove(jobId);
        cleanedJobIds.remove(jobId);
        LogRecord.JobEnded ended = Objects.requireNonNull(endedJobs.remove(jobId), jobId);
        jobIdsByKey.remove(ended.job().status().submissionKey(), jobId);
      }
      default -> Objects.requireNonNull(runningJobs.get(jobId), jobId).applyRecord(record);
    }
  }

  /**
   * Returns the record that fails the job with the most accumulated state, if all running jobs
   * together have more than {@code maxBytes}; otherwise null.
   */
  public LogRecord.@Nullable PlanDiscarded findOversizedJob(long maxBytes) {
    long totalBytes = 0;
    DurableJob largest = null;
    for (DurableJob job : runningJobs.values()) {
      // A job that commits or stops accepts no more batches, and is about to free its state.
      if (!job.isPublishing() && job.findStopRequest() == null) {
        totalBytes += job.getStateBytes();
        largest = largest == null || job.getStateBytes() > largest.getStateBytes() ? job : largest;
      }
    }
    return largest == null || totalBytes <= maxBytes
        ? null
        : new LogRecord.PlanDiscarded(
            largest.getId(),
            ErrorCode.OUT_OF_MEMORY,
            "The job's batches take %d MiB of the coordinator's heap, and all running jobs together may take %d MiB. Lower shuffle.partitions and scan.tasks, split the script, or raise that heap."
                .formatted(Math.ceilDiv(largest.getStateBytes(), 1 << 20), maxBytes >> 20));
  }

  private void indexKey(@Nullable String submissionKey, String jobId) {
    if (submissionKey != null) {
      jobIdsByKey.put(submissionKey, jobId);
    }
  }

  /** Returns the records that rebuild this state. It copies references only. */
  public List<LogRecord> createSnapshot() {
    List<LogRecord> records = new ArrayList<>(endedJobs.values());
    cleanedJobIds.forEach(jobId -> records.add(new LogRecord.JobCleaned(jobId)));
    archivedJobIds.forEach(jobId -> records.add(new LogRecord.JobArchived(jobId)));
    runningJobs.values().forEach(job -> records.addAll(job.getRecords()));
    return records;
  }

  public @Nullable DurableJob findRunningJob(String jobId) {
    return runningJobs.get(jobId);
  }

  public LogRecord.@Nullable JobEnded findEndedJob(String jobId) {
    return endedJobs.get(jobId);
  }

  /** Returns whether the record of an ended job has only what its cleanup needs. */
  public boolean isArchived(String jobId) {
    return archivedJobIds.contains(jobId);
  }

  public boolean containsJob(String jobId) {
    return runningJobs.containsKey(jobId) || endedJobs.containsKey(jobId);
  }

  public @Nullable String findJobIdByKey(String submissionKey) {
    return jobIdsByKey.get(submissionKey);
  }

  public Collection<DurableJob> getRunningJobs() {
    return runningJobs.values();
  }

  public Collection<LogRecord.JobEnded> getEndedJobs() {
    return endedJobs.values();
  }

  /** Returns the jobs whose cleanup is complete, in the order of its completion. */
  public Set<String> getCleanedJobIds() {
    return cleanedJobIds;
  }
}
