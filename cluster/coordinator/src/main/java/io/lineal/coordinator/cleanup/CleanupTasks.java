package io.lineal.coordinator.cleanup;

import com.google.common.cache.CacheBuilder;
import io.lineal.client.JobState;
import io.lineal.coordinator.commit.CommitTimeouts;
import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.history.JobAttachment;
import io.lineal.coordinator.history.JobHistory;
import io.lineal.coordinator.history.JobRecord;
import io.lineal.coordinator.log.OriginalState;
import io.lineal.coordinator.metrics.CoordinatorMetrics;
import io.lineal.coordinator.term.JobLogger;
import io.lineal.coordinator.term.LeaderContext;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.Volume;
import io.lineal.core.task.ExecutionId;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.EndedJob;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.storage.ObjectPlacement;
import io.lineal.storage.Store;
import io.lineal.storage.file.VolumeGuard;
import io.lineal.table.export.ExportPublisher;
import io.lineal.table.export.NestedExports;
import io.lineal.table.export.ReplaceableFiles;
import io.lineal.table.location.ExportDirectory;
import io.lineal.table.maintenance.DecidedExports;
import io.lineal.table.maintenance.JobCleaner;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Makes one cleanup pass over an ended job. */
public final class CleanupTasks {
  private static final int MAX_SUBMITTED_JOB_COUNT = 10_000;

  private final Store store;
  private final CommitTimeouts timeouts;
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

  public CleanupTasks(LeaderContext context) {
    this(
        context.store(),
        context.layout(),
        context.metrics(),
        new CommitTimeouts(context.clock()),
        context.clock());
  }

  public CleanupTasks(
      Store store,
      StateLayout layout,
      CoordinatorMetrics metrics,
      CommitTimeouts timeouts,
      CoordinatorClock clock) {
    this.store = store;
    this.timeouts = timeouts;
    this.originalState = new OriginalState(store, layout.rootUri(), clock);
    this.history = new JobHistory(store, layout);
    this.metrics = metrics;
  }

  /** Called before the job is logged. */
  public void addSubmittedJob(String jobId) {
    submittedJobIds.add(jobId);
  }

  public boolean isSubmittedJob(String jobId) {
    return submittedJobIds.contains(jobId);
  }

  public Event finishJob(Command.CleanJob command) {
    String jobId = command.job().status().jobId();
    try {
      String attachment = readAttachment(command.job());
      originalState.checkInactive(attachment, command.job().rootUri());
      boolean isPublished = tryPublishExports(command.job());
      deleteJobFiles(command.job(), command.deleteResult(), false);
      timeouts.removeJob(jobId);
      return new Event.CleanupFinished(jobId, !repairExports(command.job()) && isPublished);
    } catch (RuntimeException e) {
      JobLogger.logFailure(jobId, "cleanup", e);
      return new Event.CleanupFinished(jobId, false);
    }
  }

  /** Lists the directories, because a cancelled or failed upload leaves some of its objects. */
  public void deleteCheckpoints(Command.DeleteCheckpoints command) {
    JobSubmission job = command.job();
    Set<String> executionIds =
        command.executionIds().stream().map(ExecutionId::toString).collect(Collectors.toSet());
    try {
      originalState.checkInactive(job.attachment(), job.rootUri());
      for (String directoryUri :
          ObjectPlacement.selectDirectories(
              store, JobLayout.listCheckpointDirectories(job.rootUri(), job.jobId()))) {
        List<String> uris =
            store.listObjects(directoryUri).stream()
                .map(Store.ObjectInfo::uri)
                .filter(
                    uri ->
                        JobLayout.findCheckpointExecution(uri)
                            .filter(executionIds::contains)
                            .isPresent())
                .toList();
        store.deleteObjects(uris);
        metrics.recordDeletedObjects(uris.size());
      }
    } catch (RuntimeException e) {
      JobLogger.logFailure(job.jobId(), "deletion of checkpoints", e);
    }
  }

  /** Publishes the exports that a failed job has committed. Returns false if one is outstanding. */
  public boolean tryPublishExports(EndedJob job) {
    List<TableTarget> exports = new DecidedExports(store).filterExports(job.targets());
    try {
      if (!exports.isEmpty()
          && job.status().state() != JobState.SUCCEEDED
          && !publishExports(job, exports)) {
        return false;
      }
      // A delayed request can still commit the export of a job with an unknown outcome.
      if (job.status().errorCode() != ErrorCode.OUTCOME_UNKNOWN) {
        for (TableTarget export : exports) {
          ExportDirectory destination = new ExportDirectory(store, export.name());
          new ReplaceableFiles(destination, job.status().jobId()).deleteRecord();
          new NestedExports(destination, job.status().jobId()).deleteAnnouncement();
        }
      }
      return true;
    } catch (RuntimeException e) {
      JobLogger.logFailure(job.status().jobId(), "export", e);
      return false;
    }
  }

  private boolean publishExports(EndedJob job, List<TableTarget> exports) {
    DecidedExports decidedExports = new DecidedExports(store);
    // The log of a blocked transaction has only some of its commits.
    if (job.status().errorCode() != ErrorCode.TRANSACTION_BLOCKED
        && job.commits().stream().anyMatch(commit -> commit.isTo(exports.getFirst()))) {
      decidedExports.publishCommits(exports, job.commits(), job.transactionUris().getLast());
      return true;
    }
    return job.transactionUris().stream().allMatch(decidedExports::publishTransaction);
  }

  /** Returns whether a delayed deletion of _SUCCESS can still arrive, which needs more passes. */
  private boolean repairExports(EndedJob job) {
    boolean needsRepetition = false;
    for (TableTarget target : new DecidedExports(store).filterExports(job.targets())) {
      needsRepetition |= new ExportPublisher(store, target).repairSuccess();
    }
    return needsRepetition;
  }

  public void deleteJobFiles(EndedJob job, boolean deleteResult, boolean areEarlierLeadersDead) {
    String jobId = job.status().jobId();
    boolean isOwnJob = submittedJobIds.contains(jobId);
    List<String> directoryUris =
        new ArrayList<>(JobLayout.listCheckpointDirectories(job.rootUri(), jobId));
    if (isOwnJob) {
      directoryUris.retainAll(List.copyOf(ObjectPlacement.selectDirectories(store, directoryUris)));
    } else {
      // An earlier release may have run the job, and used any of the directories.
      directoryUris.add(JobLayout.getLegacyCheckpointDirectory(job.rootUri(), jobId));
    }
    if (deleteResult) {
      directoryUris.add(JobLayout.getResultDirectory(job.rootUri(), jobId));
    }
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
    // An empty mount point looks like a cleaned table.
    List<Volume> volumes = listAwaitedVolumes(job);
    JobCleaner cleaner = new JobCleaner(new VolumeGuard(store).guardVolumes(volumes));
    metrics.recordDeletedObjects(
        JobCleaner.runSteps(
            List.of(
                () -> cleaner.cleanTables(cleanedJob),
                () -> directoryUris.stream().mapToInt(cleaner::deleteDirectory).sum())));
    volumes.forEach(new VolumeGuard(store)::checkPresent);
  }

  /** Omits the volumes that have been deleted for longer than the timeout. */
  private List<Volume> listAwaitedVolumes(EndedJob job) {
    VolumeGuard volumes = new VolumeGuard(store);
    return JobAttachment.decodeText(readAttachment(job)).volumes().stream()
        .filter(
            volume ->
                volumes.isPresent(volume)
                    || volumes.isUnmounted(volume)
                    || !timeouts.recordFailure(job.status().jobId(), ErrorCode.TABLE_NOT_FOUND))
        .toList();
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
