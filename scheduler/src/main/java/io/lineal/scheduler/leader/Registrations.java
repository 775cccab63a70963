package io.lineal.scheduler.leader;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.WorkerMessage;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.cluster.Execution;
import io.lineal.scheduler.cluster.Worker;
import io.lineal.scheduler.state.Segment;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Admits workers, and adopts the segments and running batches that they hold from an earlier
 * connection or leader. Whatever matches no current attempt is dropped.
 */
final class Registrations {
  private final LeaderContext context;
  private final Membership membership;
  private final Checkpoints checkpoints;
  private final Drains drains;
  private final Cleanup cleanup;

  Registrations(
      LeaderContext context,
      Membership membership,
      Checkpoints checkpoints,
      Drains drains,
      Cleanup cleanup) {
    this.context = context;
    this.membership = membership;
    this.checkpoints = checkpoints;
    this.drains = drains;
    this.cleanup = cleanup;
  }

  void registerWorker(long connectionId, WorkerMessage.Register registration) {
    if (registration.highestEpoch() > context.epoch) {
      context.outbox.issueNow(new Command.CloseConnection(connectionId));
      return;
    }
    Worker previous = context.workers.findWorker(registration.address().workerId());
    if (previous != null) {
      membership.removeWorker(previous);
    }
    Worker worker = new Worker(connectionId, registration, context.getNowMillis());
    context.workers.addWorker(worker);
    membership.observeMessage(worker);
    context.outbox.issueNow(
        new Command.SendMessage(
            List.of(connectionId),
            new CoordinatorMessage.Registered(
                context.epoch, context.config.heartbeatIntervalMillis())));
    registration.jobIds().forEach(jobId -> reconcileJob(worker, jobId));
    Set<BatchId> runningBatches = new HashSet<>(registration.runningBatches());
    for (BatchId id : registration.segments()) {
      if (!tryAdoptSegment(worker, id, previous != null) && !runningBatches.contains(id)) {
        dropBatch(worker, id, new CoordinatorMessage.FreeSegments(List.of(id)));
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

  private void reconcileJob(Worker worker, String jobId) {
    JobRun job = context.jobs.get(jobId);
    if (job != null) {
      job.addWorker(worker);
      return;
    }
    context.outbox.getDurableChannel().sendMessage(worker, new CoordinatorMessage.EndJob(jobId));
    LogRecord.JobEnded ended = context.jobTable.findEndedJob(jobId);
    if (ended != null) {
      // The worker did not know of the job's end, so it may have written files since (F36).
      cleanup.startCleanup(ended, true);
    }
  }

  /** Returns whether the batch is accepted, and if so records the worker as its holder. */
  private boolean tryAdoptSegment(Worker worker, BatchId id, boolean reconnected) {
    StageRun run = context.findCurrentRun(id.stage());
    Segment segment = run == null ? null : run.locations.findAcceptedSegment(id);
    if (run == null || segment == null) {
      return false;
    }
    if (run.stage.isShuffle()) {
      if (!reconnected) {
        run.job.lastAdoptionMillis = context.getNowMillis();
      }
      run.locations.addHolder(segment, worker);
      run.publisher.markChanged(segment.getTasks().start(), true);
      checkpoints.copyIfRequired(run, segment);
    }
    return true;
  }

  private void adoptExecution(Worker worker, BatchId id) {
    Execution execution = new Execution(id, worker, false);
    context.workers.addExecution(execution);
    StageRun run = context.findCurrentRun(id.stage());
    if (run != null && run.claims.tryClaim(execution)) {
      Dispatcher.prepareWorker(run, worker);
      run.job.markChanged();
    } else {
      execution.markCancelled();
      dropBatch(worker, id, new CoordinatorMessage.CancelBatch(id));
    }
  }

  /** For a job that is not running, the EndJob message drops the batch. */
  private void dropBatch(Worker worker, BatchId id, CoordinatorMessage message) {
    JobRun job = context.jobs.get(id.stage().jobId());
    if (job != null) {
      job.lateWritesPossible = true;
      job.channel.addBarrier();
      job.channel.sendMessage(worker, message);
    }
  }
}
