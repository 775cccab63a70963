package io.lineal.coordinator.leader;

import com.google.common.cache.CacheBuilder;
import io.lineal.client.JobState;
import io.lineal.coordinator.history.JobHistory;
import io.lineal.coordinator.history.JobRecord;
import io.lineal.coordinator.metrics.CoordinatorMetrics;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.table.JobLayout;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.EndedJob;
import io.lineal.scheduler.api.Event;
import io.lineal.table.JobCleaner;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** Makes one cleanup pass over an ended job. */
final class CleanupTasks {
  private static final int MAX_SUBMITTED_JOB_COUNT = 10_000;

  private final JobCleaner cleaner;
  private final OriginalState originalState;
  private final JobHistory history;
  private final CoordinatorMetrics metrics;

  /** The jobs that this leader has led since their submit. Losing one is safe. */
  private final Set<String> submittedJobIds =
      Collections.newSetFromMap(
          CacheBuilder.newBuilder()
              .maximumSize(MAX_SUBMITTED_JOB_COUNT)
              .<String, Boolean>build()
              .asMap());

  CleanupTasks(LeaderContext context) {
    this.cleaner = new JobCleaner(context.store());
    this.originalState = new OriginalState(context.store(), context.layout().rootUri());
    this.history = new JobHistory(context.store(), context.layout());
    this.metrics = context.metrics();
  }

  /** Called before the job is logged. */
  void addSubmittedJob(String jobId) {
    submittedJobIds.add(jobId);
  }

  Event finishJob(Command.CleanJob command) {
    String jobId = command.job().status().jobId();
    try {
      String attachment = readAttachment(command.job());
      originalState.checkInactive(attachment, command.job().rootUri());
      // An empty mount point looks like a cleaned table.
      MountProbes.checkMounts(attachment);
      deleteJobFiles(command.job(), command.deleteResult(), false);
      MountProbes.checkMounts(attachment);
      return new Event.CleanupFinished(jobId, true);
    } catch (RuntimeException e) {
      JobLogger.logFailure(jobId, "cleanup", e);
      return new Event.CleanupFinished(jobId, false);
    }
  }

  void deleteJobFiles(EndedJob job, boolean deleteResult, boolean areEarlierLeadersDead) {
    String jobId = job.status().jobId();
    List<String> directoryUris =
        new ArrayList<>(JobLayout.listCheckpointDirectories(job.rootUri(), jobId));
    directoryUris.add(JobLayout.getLegacyCheckpointDirectory(job.rootUri(), jobId));
    if (deleteResult) {
      directoryUris.add(JobLayout.getResultDirectory(job.rootUri(), jobId));
    }
    boolean isOwnJob = submittedJobIds.contains(jobId);
    ErrorCode code = job.status().errorCode();
    JobCleaner.LogState logState =
        job.status().state() == JobState.SUCCEEDED
            ? JobCleaner.LogState.SUCCEEDED
            : isOwnJob && code != ErrorCode.OUTCOME_UNKNOWN && code != ErrorCode.TRANSACTION_BLOCKED
                ? JobCleaner.LogState.UNINTERRUPTED
                : JobCleaner.LogState.RESUMED;
    JobCleaner.Job cleanedJob =
        new JobCleaner.Job(
            jobId,
            job.targets(),
            job.commits(),
            job.transactionUris(),
            logState,
            isOwnJob || areEarlierLeadersDead);
    metrics.recordDeletedObjects(
        JobCleaner.runSteps(
            List.of(
                () -> cleaner.cleanTables(cleanedJob),
                () -> directoryUris.stream().mapToInt(cleaner::deleteDirectory).sum())));
  }

  /** Reads the attachment of an archived job from history, unless that object is damaged. */
  private String readAttachment(EndedJob job) {
    if (!job.attachment().isEmpty()) {
      return job.attachment();
    }
    JobRecord record = history.findUndamagedJob(job.status().jobId());
    return record == null ? "" : record.attachment();
  }
}
