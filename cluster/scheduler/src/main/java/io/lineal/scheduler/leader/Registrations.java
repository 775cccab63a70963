package io.lineal.scheduler.leader;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.WorkerMessage;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.dispatch.Dispatcher;
import io.lineal.scheduler.effects.IdAllocator;
import io.lineal.scheduler.effects.Outbox;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.lineage.Cleanup;
import io.lineal.scheduler.replicas.ReplicaMap;
import io.lineal.scheduler.state.JobTable;
import io.lineal.scheduler.state.Segment;
import io.lineal.scheduler.workers.Execution;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Admits workers, and adopts the segments and running batches that they hold from an earlier
 * connection or leader. Whatever matches no current attempt is dropped.
 */
final class Registrations {
  private final SchedulerConfig config;
  private final Outbox outbox;
  private final IdAllocator ids;
  private final JobTable jobTable;
  private final WorkerPool workers;
  private final RunningJobs jobs;
  private final ReplicaMap replicas;
  private final Dispatcher dispatcher;
  private final Membership membership;
  private final Drains drains;
  private final Cleanup cleanup;

  Registrations(
      SchedulerConfig config,
      Outbox outbox,
      IdAllocator ids,
      JobTable jobTable,
      WorkerPool workers,
      RunningJobs jobs,
      ReplicaMap replicas,
      Dispatcher dispatcher,
      Membership membership,
      Drains drains,
      Cleanup cleanup) {
    this.config = config;
    this.outbox = outbox;

    this.ids = ids;
    this.jobTable = jobTable;
    this.workers = workers;
    this.jobs = jobs;
    this.replicas = replicas;
    this.dispatcher = dispatcher;
    this.membership = membership;
    this.drains = drains;
    this.cleanup = cleanup;
  }

  void registerWorker(long connectionId, WorkerMessage.Register registration) {
    if (registration.highestEpoch() > ids.getEpoch()) {
      outbox.issueNow(new Command.CloseConnection(connectionId));
      return;
    }
    RegisteredWorker previous = workers.findWorker(registration.address().workerId());
    if (previous != null) {
      membership.removeWorker(previous);
    }
    RegisteredWorker worker = new RegisteredWorker(connectionId, registration);
    workers.addWorker(worker);
    if (previous == null && registration.jobIds().isEmpty()) {
      workers.markNewProcess(worker);
    }
    replicas.addWorker(worker);
    membership.observeMessage(worker);
    outbox.issueNow(
        new Command.SendMessage(
            List.of(connectionId),
            new CoordinatorMessage.Registered(
                ids.getEpoch(), config.heartbeatIntervalMillis(), config.stateUri())));
    registration.jobIds().forEach(jobId -> reconcileJob(worker, jobId));
    registration.endedJobIds().forEach(cleanup::extendCleanup);
    Set<BatchId> runningBatches = new HashSet<>(registration.runningBatches());
    for (BatchId id : registration.segments()) {
      if (!tryAdoptSegment(worker, id, previous != null) && !runningBatches.contains(id)) {
        dropBatch(id, job -> replicas.addObsoleteFile(job, worker, id));
      }
    }
    for (BatchId id : registration.runningBatches()) {
      if (!tryAdoptSegment(worker, id, previous != null)) {
        adoptExecution(worker, id);
      }
    }
    if (registration.draining()) {
      drains.startDrain(worker);
    }
  }

  private void reconcileJob(RegisteredWorker worker, String jobId) {
    JobRuntime job = jobs.findJob(jobId);
    if (job != null) {
      job.addWorker(worker);
      return;
    }
    outbox.getSharedChannel().sendMessage(worker, new CoordinatorMessage.EndJob(jobId));
    LogRecord.JobEnded ended = jobTable.findEndedJob(jobId);
    if (ended != null) {
      // The worker did not know of the job's end, so it may have written files since (F36).
      cleanup.startCleanup(ended, true);
    }
  }

  /** Returns whether the batch is accepted, and if so records the worker as its holder. */
  private boolean tryAdoptSegment(RegisteredWorker worker, BatchId id, boolean reconnected) {
    StageRuntime run = jobs.findCurrentRun(id.stage());
    Segment segment = run == null ? null : run.findAcceptedSegment(id);
    if (run == null || segment == null) {
      return false;
    }
    if (run.stage.isShuffle()) {
      if (!reconnected) {
        run.job.markAdoption();
      }
      replicas.getStage(run).addHolder(segment, worker);
      replicas.getStage(run).getPublisher().markChanged(segment.getTasks().start(), true);
    }
    return true;
  }

  private void adoptExecution(RegisteredWorker worker, BatchId id) {
    Execution execution = new Execution(id, worker, false);
    workers.addExecution(execution);
    StageRuntime run = jobs.findCurrentRun(id.stage());
    // After a restore, a batch that is older than its attempt has read the inputs of another.
    if (run != null
        && !IdAllocator.wasAllocatedBefore(id.executionId(), run.attempt.getStartTimeMillis())
        && run.claims.tryClaim(execution)) {
      dispatcher.prepareWorker(run, worker);
      run.job.markChanged();
    } else {
      execution.markCancelled();
      dropBatch(id, job -> job.channel.sendMessage(worker, new CoordinatorMessage.CancelBatch(id)));
    }
  }

  /** For a job that is not running, the EndJob message drops the batch. */
  private void dropBatch(BatchId id, Consumer<JobRuntime> drop) {
    JobRuntime job = jobs.findJob(id.stage().jobId());
    if (job != null) {
      job.markLateWritesPossible();

      drop.accept(job);
    }
  }
}
