package io.lineal.scheduler.leader;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.FullStoreErrors;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.BatchMetrics;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.table.Volume;
import io.lineal.core.task.TaskRange;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.jobs.TimelineKind;
import io.lineal.scheduler.lineage.JobLifecycle;
import io.lineal.scheduler.lineage.Rollbacks;
import io.lineal.scheduler.replicas.PeerCopies;
import io.lineal.scheduler.replicas.ReplicaMap;
import io.lineal.scheduler.replicas.ReplicaReports;
import io.lineal.scheduler.replicas.SlowSources;
import io.lineal.scheduler.state.Segment;
import io.lineal.scheduler.workers.Execution;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.Set;

/**
 * Decides between a retry and the job's failure, and drops the copies that their holders confirm as
 * damaged. A failure that one worker's environment can cause counts against the job only when a
 * quorum of workers reports it for the same task.
 */
final class BatchFailures {
  private static final int MAX_FAILURE_COUNT = 4;
  private static final long DISK_TIMEOUT_MILLIS = 30_000;

  /** The errors that follow from the plan and the rows alone, and so are the same on any worker. */
  private static final Set<ErrorCode> WORKER_INDEPENDENT_CODES =
      Set.of(
          ErrorCode.SQL_INVALID,
          ErrorCode.SQL_UNSUPPORTED,
          ErrorCode.ARITHMETIC_OVERFLOW,
          ErrorCode.DIVIDE_BY_ZERO,
          ErrorCode.INVALID_CAST,
          ErrorCode.INVALID_FUNCTION_ARGUMENT,
          ErrorCode.MERGE_CARDINALITY_VIOLATION,
          ErrorCode.SUBQUERY_MULTIPLE_ROWS,
          ErrorCode.UNEQUAL_DUPLICATES);

  private final Timers timers;
  private final WorkerPool workers;
  private final RunningJobs jobs;
  private final ReplicaMap replicas;
  private final ReplicaReports reports;
  private final SlowSources slowSources;
  private final JobLifecycle lifecycle;
  private final Rollbacks rollbacks;
  private final Membership membership;
  private final Backoffs backoffs;
  private final DiskCapacity diskCapacity;

  BatchFailures(
      Timers timers,
      WorkerPool workers,
      RunningJobs jobs,
      ReplicaMap replicas,
      ReplicaReports reports,
      SlowSources slowSources,
      JobLifecycle lifecycle,
      Rollbacks rollbacks,
      Membership membership,
      Backoffs backoffs) {
    this.timers = timers;
    this.workers = workers;
    this.jobs = jobs;
    this.replicas = replicas;
    this.reports = reports;
    this.slowSources = slowSources;
    this.lifecycle = lifecycle;
    this.rollbacks = rollbacks;
    this.membership = membership;
    this.backoffs = backoffs;
    diskCapacity = new DiskCapacity(workers, replicas);
  }

  void handleFailure(Execution execution, WorkerMessage.BatchFailed failure) {
    ErrorCode code = failure.code();
    String message = failure.message();
    jobs.discardExecution(execution, failure.metrics());
    BatchId batch = execution.getBatch();
    StageRuntime run = jobs.findCurrentRun(batch.stage());

    if (run == null || execution.isCancelled() || code == ErrorCode.CANCELLED) {
      return;
    }
    if (code == ErrorCode.SEGMENT_UNAVAILABLE
        && (!replicas.areInputsReadable(run) || replicas.isAnyInputBeingVerified(run))) {
      // A retry that started during the repair could fail again at once, without end.
      replicas.stopAwaitingRepairs(run);
      run.claims.returnToOwner(execution);
      return;
    }
    if (WORKER_INDEPENDENT_CODES.contains(code) && rollbacks.tryRollBackBeforeError(run, code)) {
      return;
    }
    RegisteredWorker worker = execution.getWorker();
    boolean transientFailure = code.getCategory() == ErrorCode.Category.TRANSIENT;
    // The source of a failed fetch is as likely to be its cause, which SlowSources decides. A full
    // store refuses every worker, until one happens to try after a deletion.
    boolean blamesWorker =
        code != ErrorCode.SEGMENT_UNAVAILABLE
            && !(code == ErrorCode.STORE_UNAVAILABLE && FullStoreErrors.isFullStore(message));
    boolean repeated =
        blamesWorker
            && run.failures.recordFailure(worker, batch.tasks(), code, code + ": " + message);
    if (WORKER_INDEPENDENT_CODES.contains(code)
        || (!transientFailure
            && run.failures.hasQuorum(batch.tasks(), code)
            && !(isMissingVolume(run, message) && tryRecheckVolumes(run.job)))) {
      // Only a quorum shows that the rows made a function fail, and not one worker's environment.
      if (code != ErrorCode.USER_FUNCTION_FAILED || !rollbacks.tryRollBackBeforeError(run, code)) {
        lifecycle.stopJob(run.job, code, message);
      }
      return;
    }
    String description =
        "tasks %d to %d of stage %d failed on worker %s with %s: %s"
            .formatted(
                batch.tasks().start(),
                batch.tasks().end() - 1,
                run.stage.getId(),
                worker.getId(),
                code,
                message);
    run.job.setLastError(description);
    run.job.addTimelineEvent(
        TimelineKind.BATCH_FAILED, run.stage.getId(), "A retry follows: " + description);
    // A faulty query must not delay other jobs on the few workers that confirm its error.
    if (repeated || (transientFailure && code != ErrorCode.OUT_OF_MEMORY)) {
      backoffs.startBackoff(worker);
    }
    if (blamesWorker && code != ErrorCode.OUT_OF_MEMORY && run.job.exclusions.wasExcluded(worker)) {
      run.job.exclusions.tryExcludeWorker(worker, code + ": " + message);
    }
    run.recordFailureTime(code, timers.getNowMillis());
    switch (code) {
      case DISK_FULL -> handleFullDisk(run, worker, failure, description);
      case SEGMENT_UNAVAILABLE, STORE_UNAVAILABLE -> {}
      default -> {
        if (transientFailure) {
          countFailure(run, batch.tasks(), code, description);
        }
      }
    }
  }

  /** A worker cannot always tell its own misconfiguration from an outage of the table's mount. */
  private static boolean isMissingVolume(StageRuntime run, String message) {
    return run.stage.findTarget() != null && message.startsWith(Volume.WORKER_ERROR_PREFIX);
  }

  private static boolean tryRecheckVolumes(JobRuntime job) {
    if (!job.volumes.tryRequestRecheck()) {
      return false;
    }
    job.getRuns().forEach(run -> run.failures.forgetFailures(ErrorCode.ACCESS_DENIED));
    job.markChanged();
    return true;
  }

  private void handleFullDisk(
      StageRuntime run,
      RegisteredWorker worker,
      WorkerMessage.BatchFailed failure,
      String description) {
    TaskRange tasks = failure.batch().tasks();
    replicas.markDiskFull(worker);
    // One failure may be that of one disk.
    if (run.incompleteSegments.containsSegment(tasks)
        || diskCapacity.fillsLargestDisk(run, worker, failure)) {
      run.sizer.recordOversizedBatch(run.weights.getWeight(tasks));
    }
    run.incompleteSegments.addSegment(tasks, failure.metrics().outputBytes());
    if (hasDiskTimeoutExpired(run, ErrorCode.DISK_FULL)
        && !run.job.exclusions.expectsMoreWorkers()) {
      String excess = diskCapacity.findExcess(run, worker, failure);
      if (excess != null) {
        lifecycle.stopJob(run.job, ErrorCode.DISK_FULL, excess + " The last time, " + description);
      }
    }
  }

  private boolean hasDiskTimeoutExpired(StageRuntime run, ErrorCode code) {
    return run.getFailureDurationMillis(code, timers.getNowMillis()) >= DISK_TIMEOUT_MILLIS;
  }

  private void countFailure(StageRuntime run, TaskRange tasks, ErrorCode code, String description) {
    int failureCount = run.failureCounts.incrementCounts(tasks);
    // Workers may share a volume, whose brief outage would use up the count within a second.
    if (failureCount >= MAX_FAILURE_COUNT
        && (code != ErrorCode.DISK_FAILED || hasDiskTimeoutExpired(run, code))
        && run.failures.hasQuorum(tasks, code)) {
      String remedy =
          switch (code) {
            case OUT_OF_MEMORY ->
                "Give the workers more memory per core, or raise shuffle.partitions.";
            case DISK_FAILED -> "Check the disks of the workers that the timeline names.";
            default -> "The worker's log has the stack trace.";
          };
      lifecycle.stopJob(
          run.job,
          code == ErrorCode.OUT_OF_MEMORY ? code : ErrorCode.TASK_RETRY_LIMIT_EXCEEDED,
          "A task failed %d times; the last time, %s. %s"
              .formatted(failureCount, description, remedy));
    }
  }

  /** Runs a batch again, preferably elsewhere, because the checkpoint that it waited for failed. */
  void handleCheckpointFailure(
      Execution execution, BatchMetrics metrics, WorkerMessage.CheckpointFailed failure) {
    BatchId batch = execution.getBatch();
    jobs.getHeldRun(batch)
        .job
        .channel
        .sendMessage(execution.getWorker(), new CoordinatorMessage.CancelBatch(batch));
    handleFailure(
        execution,
        new WorkerMessage.BatchFailed(batch, failure.code(), failure.message(), metrics));
  }

  void handleFetchFailure(RegisteredWorker reader, WorkerMessage.FetchFailed failure) {
    String sourceId = failure.sourceWorkerId();
    if (failure.error() == WorkerMessage.FetchError.WORKER_UNREACHABLE && sourceId != null) {
      membership.confirmLossIfDisconnected(sourceId);
      return;
    }
    StageRuntime run = jobs.findCurrentRun(failure.segment().stage());
    Segment segment = run == null ? null : run.findAcceptedSegment(failure.segment());
    if (run == null || segment == null) {
      return;
    }
    RegisteredWorker source = sourceId == null ? null : workers.findWorker(sourceId);
    if (failure.error() == WorkerMessage.FetchError.CHECKPOINT_DAMAGED && segment.checkpointed()) {
      handleDamagedCheckpoint(run, segment, reader, failure.reader());
    } else if (source != null && replicas.getSegments(source).contains(segment.id())) {
      reports.requestVerification(run, segment, source, reader);
    }
  }

  /** Until a quorum agrees, the report counts against the reader, so the retry goes to another. */
  private void handleDamagedCheckpoint(
      StageRuntime run, Segment segment, RegisteredWorker reader, BatchId readingBatch) {
    ErrorCode code = ErrorCode.SEGMENT_UNAVAILABLE;
    StageRuntime readingRun = jobs.findCurrentRun(readingBatch.stage());
    if (!reports.recordDamagedCheckpoint(run, segment, reader) && readingRun != null) {
      readingRun.failures.recordFailure(
          reader,
          readingBatch.tasks(),
          code,
          code + ": it reads a checkpoint as missing or corrupt");
    }
  }

  void handleDamagedRestore(PeerCopies.Copy restore) {
    StageRuntime run = jobs.findCurrentRun(restore.segment().stage());
    Segment segment = run == null ? null : run.findAcceptedSegment(restore.segment());
    if (run != null && segment != null && segment.checkpointed()) {
      var _ = reports.recordDamagedCheckpoint(run, segment, restore.target());
    }
  }

  void handleVerification(RegisteredWorker holder, WorkerMessage.SegmentVerified verification) {
    reports
        .recordVerification(holder, verification)
        .forEach(
            reader ->
                slowSources.recordCorruptTransfer(
                    jobs.getHeldRun(verification.segment()), holder, reader));
  }
}
