package io.lineal.scheduler.leader;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.BatchMetrics;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.task.TaskRange;
import io.lineal.core.task.TaskResults;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.api.Protection;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.dispatch.UserCodeTrials;
import io.lineal.scheduler.effects.Outbox;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.lineage.JobLifecycle;
import io.lineal.scheduler.lineage.Rollbacks;
import io.lineal.scheduler.policy.BreakEvenRule;
import io.lineal.scheduler.policy.CopySpeeds;
import io.lineal.scheduler.replicas.CheckpointScopes;
import io.lineal.scheduler.replicas.PeerCopies;
import io.lineal.scheduler.replicas.ReplicaMap;
import io.lineal.scheduler.replicas.ReplicaReports;
import io.lineal.scheduler.state.MalformedTotals;
import io.lineal.scheduler.state.Segment;
import io.lineal.scheduler.workers.Execution;
import io.lineal.scheduler.workers.FailureDetector;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;

/** Accepts or discards successful batches. A batch is accepted or rejected whole. */
final class BatchAcceptance {
  private final SchedulerConfig config;
  private final Outbox outbox;
  private final Timers timers;
  private final WorkerPool workers;
  private final FailureDetector detector;
  private final RunningJobs jobs;
  private final ReplicaMap replicas;
  private final ReplicaReports reports;
  private final CopySpeeds copySpeeds;
  private final JobLifecycle lifecycle;
  private final Rollbacks rollbacks;
  private final UserCodeTrials trials;
  private final Backoffs backoffs;

  BatchAcceptance(
      SchedulerConfig config,
      Outbox outbox,
      Timers timers,
      WorkerPool workers,
      FailureDetector detector,
      RunningJobs jobs,
      ReplicaMap replicas,
      ReplicaReports reports,
      CopySpeeds copySpeeds,
      JobLifecycle lifecycle,
      Rollbacks rollbacks,
      UserCodeTrials trials,
      Backoffs backoffs) {
    this.config = config;
    this.outbox = outbox;
    this.timers = timers;
    this.workers = workers;
    this.detector = detector;
    this.jobs = jobs;
    this.replicas = replicas;
    this.reports = reports;
    this.copySpeeds = copySpeeds;
    this.lifecycle = lifecycle;
    this.rollbacks = rollbacks;
    this.trials = trials;
    this.backoffs = backoffs;
  }

  /** Handles the first terminal report of a running execution. */
  void handleSuccess(Execution execution, WorkerMessage.BatchSucceeded report) {
    BatchId batch = execution.getBatch();
    StageRuntime run = jobs.findCurrentRun(batch.stage());
    if (run == null || execution.isCancelled() || !run.claims.tryClaim(execution)) {
      jobs.discardExecution(execution, report.metrics());
    } else if (!hasAllResults(report, batch.tasks())) {
      jobs.discardExecution(execution, report.metrics());
      lifecycle.stopJob(
          run.job,
          ErrorCode.INTERNAL,
          "Worker %s reported %s without a row count and a fingerprint for each task. Run the same version on all processes."
              .formatted(execution.getWorker().getId(), batch));
    } else {
      acceptOrCopyBatch(run, execution, report);
    }
  }

  private void acceptOrCopyBatch(
      StageRuntime run, Execution execution, WorkerMessage.BatchSucceeded report) {
    // A short batch can start and end between two reviews of the slots.
    run.job.endSlotWait();
    copySpeeds.addScannedBytes(report.metrics().scanBytes());
    if (trials.requiresCopy(run, execution.getWorker())
        || CheckpointScopes.isRequiredBeforeAcceptance(run)) {
      workers.holdReport(execution, report);
      replicas.addHeldBatch(execution, true);
    } else {
      acceptBatch(run, execution, report);
    }
  }

  /** A missing fingerprint must never compare as equal (F11). */
  private static boolean hasAllResults(WorkerMessage.BatchSucceeded report, TaskRange tasks) {
    return report.results().rowCounts().length == tasks.getTaskCount()
        && report.results().fingerprints().length == tasks.getTaskCount();
  }

  /** Records a checkpoint, after accepting the batch if it waited for that copy. */
  void handleCheckpoint(RegisteredWorker worker, BatchId segment) {
    acceptHeldBatch(worker, segment);
    reports.recordCheckpoint(worker, segment);
  }

  /** Records a peer as a holder, after accepting the batch if it waited for that copy. */
  void handlePeerCopy(PeerCopies.Copy copy) {
    if (copy.source() != null) {
      acceptHeldBatch(copy.source(), copy.segment());
    }
    StageRuntime run = jobs.findCurrentRun(copy.segment().stage());
    if (run != null) {
      reports.recordPeerCopy(run, copy);
      if (copy.source() == null) {
        run.job.counters.countRestore(run.stage.getId());
      }
    }
  }

  /** Repeats the copy of a held batch that a full store has refused, as it would on any worker. */
  void waitForSpace(Execution held) {
    timers.scheduleAction(
        ReplicaReports.RETRY_DELAY_MILLIS,
        () -> {
          StageRuntime run = jobs.findCurrentRun(held.getBatch().stage());
          if (run != null && run.replication.abandoned) {
            acceptHeldBatch(held.getWorker(), held.getBatch());
          } else if (run != null) {
            replicas.addHeldBatch(held, true);
          }
        });
  }

  private void acceptHeldBatch(RegisteredWorker writer, BatchId batch) {
    Execution execution = writer.getExecutions().get(batch.executionId());
    WorkerMessage.BatchSucceeded report = execution == null ? null : execution.findReport();
    if (execution != null && report != null) {
      acceptBatch(jobs.getHeldRun(batch), execution, report);
    }
  }

  private void acceptBatch(
      StageRuntime run, Execution execution, WorkerMessage.BatchSucceeded report) {
    JobRuntime job = run.job;
    RegisteredWorker worker = execution.getWorker();
    TaskRange tasks = execution.getBatch().tasks();
    Segment replaced = run.attempt.findSegment(tasks.start());
    int mismatchedTask = replaced == null ? -1 : findMismatchedTask(run, tasks, report.results());
    if (replaced != null && mismatchedTask >= 0) {
      jobs.discardExecution(execution, report.metrics());
      rollbacks.rollBackMismatchedStage(run, mismatchedTask, replaced.workerId());
      return;
    }
    workers.removeExecution(execution);
    outbox.emitRecord(
        new LogRecord.BatchAccepted(job.getId(), report, worker.getId(), timers.getNowMillis()));
    worker.recordAcceptance(timers.getNowMillis());
    if (report.metrics().scanBytes() > 0 || !run.stage.isShuffle()) {
      worker.recordStoreSuccess(timers.getNowMillis());
    }
    run.recordInputWait(execution);
    recordSlowdowns(run, execution, report.metrics());
    run.claims.completeClaim(execution);
    run.addMeasurement(execution, report.metrics());
    run.resetRetryCounts(tasks);
    if (replaced == null) {
      job.markProgress();
    } else {
      replicas.getStage(run).splitSegment(replaced, tasks);
      job.progressTimeout.recordRepair(
          run, repair -> repair.recordMissingTasks(run.getMissingTaskCount()));
    }
    if (run.stage.isShuffle()) {
      replicas.addNewSegment(run, run.getHeldSegment(execution.getBatch()), worker);
    }
    run.failures
        .recordSuccess(worker, tasks)
        .forEach((workerId, error) -> excludeWorker(job, workerId, error));
    if (run.attempt.refutesSpeculation()
        || run.attempt.getMalformedTotals().stream().anyMatch(MalformedTotals::exceedsMaximum)) {
      job.markChanged();
    }
    if (replaced == null && run.attempt.isSealed()) {
      sealAttempt(run);
    }
  }

  /** Measures the winner's worker, and those whose older executions it has overtaken. */
  private void recordSlowdowns(StageRuntime run, Execution winner, BatchMetrics metrics) {
    BreakEvenRule rule = detector.getRule();
    TaskRange tasks = winner.getBatch().tasks();
    for (Execution overtaken : run.claims.getExecutions(tasks)) {
      if (overtaken.equals(winner)) {
        break;
      }
      workers.raiseSlowdown(
          overtaken.getWorker(),
          rule.computeSlowdown(
              (double) overtaken.getAgeMillis(timers.getNowMillis()),
              run.estimateComputationMillis(overtaken, overtaken.getCpuNanos())));
      if (overtaken.findReport() != null
          || (overtaken.findStoreWait() != null
              && overtaken.getTimeSinceStepMillis(timers.getNowMillis()) > rule.reactionMillis())) {
        backoffs.recordStoreStall(overtaken);
      }
      // A long computation would hide that the worker's copies do not arrive.
      if (overtaken.findReport() != null && winner.findReport() != null) {
        workers.raiseSlowdown(
            overtaken.getWorker(),
            rule.computeSlowdown(
                (double) replicas.getCopyDelayMillis(overtaken),
                (double) (timers.getNowMillis() - winner.getReportTimeMillis())));
      }
    }
    if (run.attempt.getAcceptedTaskCount() > tasks.getTaskCount()) {
      double expectedMillis =
          Math.max(
              run.estimateMillis(tasks), run.estimateComputationMillis(winner, metrics.cpuNanos()));
      workers.recordFinishedBatch(
          winner.getWorker(), rule.computeSlowdown(metrics.wallNanos() / 1e6, expectedMillis));
    }
  }

  /** The user is likely to replace the worker, so what cannot be recomputed is copied. */
  private void excludeWorker(JobRuntime job, String workerId, String error) {
    RegisteredWorker worker = workers.findWorker(workerId);
    if (worker != null && job.exclusions.tryExcludeWorker(worker, error)) {
      replicas.requireIrreplaceableUploads(worker);
    }
  }

  private int findMismatchedTask(StageRuntime run, TaskRange tasks, TaskResults results) {
    return config.isEnabled(Protection.FINGERPRINT_CHECK) && config.isEnabled(Protection.ROLLBACK)
        ? run.attempt.findMismatchedTask(tasks, results)
        : -1;
  }

  private void sealAttempt(StageRuntime run) {
    run.job.markChanged();
    if (!run.attempt.isCoveredExactlyOnce()) {
      lifecycle.stopJob(
          run.job,
          ErrorCode.INTERNAL,
          "The segments of %s do not cover each task exactly once. Run the job again, and report this defect."
              .formatted(run.getId()));
    }
  }
}
