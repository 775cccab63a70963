package io.lineal.coordinator.leader;

import io.lineal.client.JobState;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.history.JobAttachment;
import io.lineal.coordinator.history.JobHistory;
import io.lineal.coordinator.history.JobRecord;
import io.lineal.coordinator.metrics.CoordinatorMetrics;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.PlanScans;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.table.CommitIntent;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.EndedJob;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.storage.ExpectedMount;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.CommitRequest;
import io.lineal.table.JobCleaner;
import io.lineal.table.TableCommitter;
import io.lineal.table.commit.InputLists;
import io.lineal.table.commit.RecordCopies;
import io.lineal.table.iceberg.CommitBlockedException;
import io.lineal.table.iceberg.CommitBlockedException.Evidence;
import io.lineal.table.iceberg.CommitRefusedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Makes one attempt at a commit or cleanup command, and returns the event that answers it. */
final class StoreTasks {
  private final Store store;
  private final TableCommitter committer;
  private final JobCleaner cleaner;
  private final OriginalState originalState;
  private final JobHistory history;
  private final CoordinatorMetrics metrics;
  private final CommitTimeouts timeouts;
  private final boolean isAbandonedRun;
  private final ObservedJobs observedJobs = new ObservedJobs();

  StoreTasks(LeaderContext context) {
    this(
        context.store(),
        context.layout().rootUri(),
        context.metrics(),
        new CommitTimeouts(),
        context.isAbandonedRun());
  }

  StoreTasks(
      Store store,
      String stateUri,
      CoordinatorMetrics metrics,
      CommitTimeouts timeouts,
      boolean isAbandonedRun) {
    this.store = store;
    this.committer = new TableCommitter(store);
    this.cleaner = new JobCleaner(store);
    this.originalState = new OriginalState(store, stateUri);
    this.history = new JobHistory(store, new StateLayout(stateUri));
    this.metrics = metrics;
    this.timeouts = timeouts;
    this.isAbandonedRun = isAbandonedRun;
  }

  /** Called before the job is logged. */
  void addSubmittedJob(JobSubmission job) {
    observedJobs.addJob(job.jobId(), listTargets(job), false);
  }

  Event writeMountProbes(Command.WriteMountProbes command) {
    String jobId = command.job().jobId();
    try {
      // A copy would not delete its probes, and the original may have cleaned the job already.
      originalState.checkInactive(command.job().attachment(), command.job().rootUri());
      List<TableTarget> targets = listTargets(command.job());
      if (command.checksOnly()) {
        targets.forEach(target -> committer.checkMountProbe(jobId, target));
        timeouts.removeJob(jobId);
        return new Event.MountProbesWritten(jobId, command.requestId());
      }
      // An existing table shows the mount of its own directory.
      boolean needsCheck =
          targets.stream()
              .anyMatch(
                  target ->
                      !target.existedAtSubmit()
                          || target.catalogUrl() != null
                          || RecordCopies.hasExternalData(target));
      if (needsCheck) {
        checkMounts(command.job());
      }
      targets.forEach(
          target -> committer.writeMountProbe(jobId, target, observedJobs.isResumed(jobId)));
      if (needsCheck) {
        checkMounts(command.job());
        checkSameDirectories(jobId);
      }
      observedJobs.addJob(jobId, targets, true);
      timeouts.removeJob(jobId);
      return new Event.MountProbesWritten(jobId, command.requestId());
    } catch (LinealException e) {
      return describeFailure(
          command.job(), command.requestId(), e, e instanceof CommitBlockedException);
    } catch (RuntimeException e) {
      JobLogger.logFailure(jobId, "mount probe", e);
      return new Event.PrepareFailed(jobId, command.requestId(), ErrorCode.INTERNAL, e.toString());
    }
  }

  Event prepareCommit(Command.PrepareCommit command) {
    String jobId = command.job().jobId();
    if (isAbandonedRun) {
      // Its user may have run the remaining statements since.
      return new Event.PrepareFailed(
          jobId, command.requestId(), ErrorCode.CANCELLED, "The job was cancelled.");
    }
    try {
      if (observedJobs.isResumed(jobId)) {
        committer.checkCommitsRetained(listTargets(command.job()), command.earlierCommits());
      }
      command.laterCommits().forEach(later -> committer.checkCommit(createRequest(later)));
      CommitIntent intent = committer.prepareCommit(createRequest(command));
      observedJobs.addJob(jobId, List.of(command.target()), true);
      timeouts.removeJob(jobId);
      return new Event.CommitPrepared(jobId, command.requestId(), intent);
    } catch (LinealException e) {
      // A record's copy that was written below the mount point looks like that of a moved table.
      boolean mayBeUnmounted =
          e.getCode() == ErrorCode.OUTCOME_UNKNOWN && !observedJobs.isResumed(jobId);
      boolean isBlocked =
          e instanceof CommitBlockedException
              || mayBeUnmounted
              || (e.getCode() == ErrorCode.ACCESS_DENIED && command.target().catalogUrl() != null);
      return describeFailure(command.job(), command.requestId(), e, isBlocked);
    } catch (RuntimeException e) {
      JobLogger.logFailure(jobId, "commit preparation", e);
      return new Event.PrepareFailed(jobId, command.requestId(), ErrorCode.INTERNAL, e.toString());
    }
  }

  private CommitRequest createRequest(Command.PrepareCommit command) {
    String jobId = command.job().jobId();
    List<TableScan> scans = PlanScans.listScans(command.job().plan());
    InputLists.exportLists(store, command.job().rootUri(), jobId, command.target(), scans);
    return new CommitRequest(
        jobId,
        command.target(),
        command.files(),
        scans,
        command.stageAttemptIds(),
        command.earlierCommits(),
        observedJobs.isResumed(jobId));
  }

  Event findCommit(Command.FindCommit command) {
    String jobId = command.job().jobId();
    try {
      CommitIntent intent =
          committer.findUnloggedCommit(jobId, command.target(), command.loggedCommits());
      timeouts.removeJob(jobId);
      return new Event.CommitSearchFinished(jobId, command.requestId(), intent);
    } catch (RuntimeException e) {
      JobLogger.logFailure(jobId, "search for an unlogged commit", e);
      String message = String.valueOf(e.getMessage());
      return e instanceof LinealException failure
              && failure.getCode() != ErrorCode.OUTCOME_UNKNOWN
              && !timeouts.recordFailure(jobId, failure.getCode())
          ? new Event.PrepareFailed(
              jobId, command.requestId(), ErrorCode.STORE_UNAVAILABLE, message)
          : new Event.CommitSearchFailed(jobId, command.requestId(), message);
    }
  }

  /** A blocked step counts as an outage, which the scheduler retries, until its timeout. */
  private Event describeFailure(
      JobSubmission job, long requestId, LinealException failure, boolean isBlocked) {
    String jobId = job.jobId();
    boolean isRetried =
        isBlocked
            && (isMountMissing(job, failure) || !timeouts.recordFailure(jobId, failure.getCode()));
    return new Event.PrepareFailed(
        jobId,
        requestId,
        isRetried ? ErrorCode.STORE_UNAVAILABLE : failure.getCode(),
        String.valueOf(failure.getMessage()));
  }

  /** A mount can return, unlike a dropped table, so the job waits for it as for any store. */
  private boolean isMountMissing(JobSubmission job, LinealException failure) {
    return failure.getCode() == ErrorCode.TABLE_NOT_FOUND && isUnmounted(job);
  }

  /** The job of an abandoned run does not wait, because that would delay each later run. */
  boolean isUnmounted(JobSubmission job) {
    return observedJobs.isUnmounted(job.jobId())
        || (!isAbandonedRun
            && (findMissingMount(job).isPresent()
                || observedJobs.mayLackMount(job.jobId(), listTargets(job))));
  }

  /** A directory that has an earlier leader's probe was restored without its mount. */
  private Optional<ExpectedMount> findMissingMount(JobSubmission job) {
    return streamMissingMounts(job.attachment())
        .filter(mount -> !observedJobs.isResumed(job.jobId()) || !hasProbe(job, mount))
        .findFirst();
  }

  private boolean hasProbe(JobSubmission job, ExpectedMount mount) {
    return listTargets(job).stream()
        .flatMap(
            target ->
                Stream.of(
                    JobLayout.getMountProbeUri(target, job.jobId()),
                    JobLayout.getMetadataProbeUri(target, job.jobId())))
        .filter(uri -> uri.startsWith(Uris.FILE_PREFIX + mount.path() + "/"))
        .anyMatch(uri -> store.findObject(uri) != null);
  }

  private static Stream<ExpectedMount> streamMissingMounts(String attachment) {
    return JobAttachment.decodeText(attachment).mounts().stream().filter(ExpectedMount::isMissing);
  }

  /** A directory that is another one than at submit counts as replaced only after the timeout. */
  private void checkSameDirectories(String jobId) {
    if (observedJobs.hasOtherDirectory(jobId)
        && !timeouts.recordFailure(jobId, ErrorCode.STORE_UNAVAILABLE)) {
      throw new LinealException(
          ErrorCode.STORE_UNAVAILABLE,
          "A directory of the job's tables has another inode than at the job's submit");
    }
  }

  private void checkMounts(JobSubmission job) {
    Optional<ExpectedMount> missing = findMissingMount(job);
    if (missing.isPresent()) {
      throw new LinealException(
          ErrorCode.STORE_UNAVAILABLE,
          "The leader lacks the mount that %s had at the job's submit"
              .formatted(missing.get().path()));
    }
  }

  Event publishCommit(Command.PublishCommit command) {
    return resolveCommit(command, committer::publishCommit);
  }

  /** Decides a commit without sending it. One that creates its table can only be published. */
  Event revokeCommit(Command.PublishCommit command) {
    return command.intent().commit().createsTable()
        ? publishCommit(command)
        : resolveCommit(command, committer::revokeCommit);
  }

  private Event resolveCommit(Command.PublishCommit command, Predicate<CommitIntent> resolver) {
    String jobId = command.job().jobId();
    try {
      boolean committed = resolver.test(command.intent());
      timeouts.removeJob(jobId);
      return new Event.CommitResolved(jobId, command.requestId(), committed);
    } catch (CommitBlockedException e) {
      // A renewed token decides a commit that may have applied, so that waits as for an outage.
      boolean isOutage =
          (e.getCode() == ErrorCode.ACCESS_DENIED && e.getEvidence() == Evidence.NONE)
              || isMountMissing(command.job(), e)
              || (command.intent().commit().createsTable() && isUnmounted(command.job()));
      return !isOutage && timeouts.recordFailure(jobId, e.getCode())
          ? endBlockedCommit(command, e)
          : describeUnknownOutcome(command, e);
    } catch (CommitRefusedException e) {
      return describeRefusal(command, e);
    } catch (RuntimeException e) {
      timeouts.removeJob(jobId);
      return describeUnknownOutcome(command, e);
    }
  }

  private Event endBlockedCommit(Command.PublishCommit command, CommitBlockedException failure) {
    String jobId = command.job().jobId();
    timeouts.removeJob(jobId);
    try {
      return !failure.isUnapplied() && committer.revokeCommit(command.intent())
          ? new Event.CommitResolved(jobId, command.requestId(), true)
          : describeRefusal(command, new CommitRefusedException(failure));
    } catch (RuntimeException e) {
      JobLogger.logFailure(jobId, "revocation of the commit", e);
      return new Event.CommitAbandoned(
          jobId, command.requestId(), String.valueOf(failure.getMessage()));
    }
  }

  private static Event describeRefusal(
      Command.PublishCommit command, CommitRefusedException refusal) {
    ErrorCode code =
        refusal.getCode() == ErrorCode.OUTCOME_UNKNOWN
            ? ErrorCode.COMMIT_CONFLICT
            : refusal.getCode();
    return new Event.CommitRefused(
        command.job().jobId(), command.requestId(), code, String.valueOf(refusal.getMessage()));
  }

  private static Event describeUnknownOutcome(
      Command.PublishCommit command, RuntimeException failure) {
    JobLogger.logFailure(command.job().jobId(), "commit", failure);
    return new Event.CommitOutcomeUnknown(
        command.job().jobId(), command.requestId(), String.valueOf(failure.getMessage()));
  }

  Event finishJob(Command.CleanJob command) {
    String jobId = command.job().status().jobId();
    timeouts.removeJob(jobId);
    try {
      String attachment = readAttachment(command.job());
      originalState.checkInactive(attachment, command.job().rootUri());
      // An empty mount point looks like a cleaned table.
      boolean hadMounts = hasMounts(jobId, attachment);
      deleteJobFiles(command.job(), command.deleteResult());
      if (!hadMounts || !hasMounts(jobId, attachment)) {
        throw new LinealException(
            ErrorCode.STORE_UNAVAILABLE, "The leader lacks the mount of one of the job's tables");
      }
      return new Event.CleanupFinished(jobId, true);
    } catch (RuntimeException e) {
      JobLogger.logFailure(jobId, "cleanup", e);
      return new Event.CleanupFinished(jobId, false);
    }
  }

  /** Only history has that of an archived job. A damaged object must not prevent the cleanup. */
  private String readAttachment(EndedJob job) {
    if (!job.attachment().isEmpty()) {
      return job.attachment();
    }
    JobRecord record = history.findUndamagedJob(job.status().jobId());
    return record == null ? "" : record.attachment();
  }

  private boolean hasMounts(String jobId, String attachment) {
    return !observedJobs.isUnmounted(jobId) && streamMissingMounts(attachment).findAny().isEmpty();
  }

  void deleteJobFiles(EndedJob job, boolean deleteResult) {
    String jobId = job.status().jobId();
    List<String> directoryUris =
        new ArrayList<>(JobLayout.listCheckpointDirectories(job.rootUri(), jobId));
    directoryUris.add(JobLayout.getLegacyCheckpointDirectory(job.rootUri(), jobId));
    if (deleteResult) {
      directoryUris.add(JobLayout.getResultDirectory(job.rootUri(), jobId));
    }
    JobCleaner.LogState logState =
        job.status().state() == JobState.SUCCEEDED
            ? JobCleaner.LogState.SUCCEEDED
            : observedJobs.isResumed(jobId)
                ? JobCleaner.LogState.RESUMED
                : JobCleaner.LogState.UNINTERRUPTED;
    metrics.recordDeletedObjects(
        JobCleaner.runSteps(
            List.of(
                () ->
                    cleaner.cleanTables(
                        jobId, job.targets(), job.commits(), job.undecidedCommit(), logState),
                () -> directoryUris.stream().mapToInt(cleaner::deleteDirectory).sum())));
  }

  static List<TableTarget> listTargets(JobSubmission job) {
    return job.plan().stages().stream()
        .flatMap(
            stage ->
                stage.output() instanceof StageOutput.TableWrite(TableTarget target)
                    ? Stream.of(target)
                    : Stream.empty())
        .toList();
  }
}
