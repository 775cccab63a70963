package io.lineal.scheduler.leader;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.BatchMetrics;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.effects.Outbox;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.jobs.TimelineKind;
import io.lineal.scheduler.lineage.JobLifecycle;
import io.lineal.scheduler.replicas.CheckpointScopes;
import io.lineal.scheduler.replicas.ReplicaMap;
import io.lineal.scheduler.replicas.ReplicaReconciler;
import io.lineal.scheduler.replicas.SlowSources;
import io.lineal.scheduler.workers.Execution;
import io.lineal.scheduler.workers.FailureDetector;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Detects the loss of workers in two steps. A closed connection or a short silence makes a worker
 * suspected, which moves work and reads elsewhere and is reversible. Only a timeout, or a failed
 * fetch on top of a closed connection, makes it lost.
 */
final class Membership {

  /**
   * A task fails the job when this many workers in a row died while they ran it and no other job.
   */
  private static final int MAX_CRASH_COUNT = 10;

  private final Outbox outbox;
  private final WorkerPool workers;
  private final FailureDetector detector;
  private final RunningJobs jobs;
  private final ReplicaMap replicas;
  private final ReplicaReconciler reconciler;
  private final CheckpointScopes scopes;
  private final SlowSources slowSources;
  private final JobLifecycle lifecycle;

  /** The batches that the end of each disconnected worker's connection interrupted. */
  private final Map<RegisteredWorker, List<BatchId>> disconnections = new HashMap<>();

  Membership(
      Outbox outbox,
      WorkerPool workers,
      FailureDetector detector,
      RunningJobs jobs,
      ReplicaMap replicas,
      ReplicaReconciler reconciler,
      CheckpointScopes scopes,
      SlowSources slowSources,
      JobLifecycle lifecycle) {
    this.outbox = outbox;
    this.workers = workers;
    this.detector = detector;
    this.jobs = jobs;
    this.replicas = replicas;
    this.reconciler = reconciler;
    this.scopes = scopes;
    this.slowSources = slowSources;
    this.lifecycle = lifecycle;
  }

  void observeMessage(RegisteredWorker worker) {
    long gapMillis = detector.observeMessage(worker);
    if (worker.hasCondition(RegisteredWorker.Condition.SILENT)) {
      setCondition(worker, RegisteredWorker.Condition.SILENT, false);
      slowSources.recordSilence(worker, gapMillis);
    }
  }

  /** Returns whether a worker has just become silent. */
  boolean checkTimeouts() {
    List<RegisteredWorker> silentWorkers = detector.takeSilentWorkers();
    silentWorkers.forEach(worker -> setCondition(worker, RegisteredWorker.Condition.SILENT, true));
    for (RegisteredWorker worker : detector.findExpiredLeases()) {
      closeConnection(worker);
      handleClosedConnection(worker);
      declareLoss(worker, "it sent nothing for " + detector.getLeaseMillis() + " ms");
    }
    for (RegisteredWorker worker : detector.findExpiredDisconnections()) {
      declareLoss(worker, "its connection closed and it did not register again");
    }
    return !silentWorkers.isEmpty();
  }

  /** Changes a condition that decides whether the worker's segments are readable. */
  void setCondition(
      RegisteredWorker worker, RegisteredWorker.Condition condition, boolean present) {
    workers.setCondition(worker, condition, present);
    replicas.updateAvailability(worker);
  }

  /**
   * A batch whose source resets its connection would read each of that worker's segments from the
   * store. One that still fetches has computed nothing, so it restarts after the restores.
   */
  private void postponeDirectReaders() {
    reconciler.restoreSegments();
    for (JobRuntime job : jobs.getJobs()) {
      for (StageRuntime run : job.runnableStages) {
        if (replicas.isWaitingForRestores(run)) {
          run.claims.listExecutions().stream()
              .filter(execution -> execution.findReport() == null && execution.getStepCount() == 0)
              .forEach(run.claims::postponeExecution);
        }
      }
    }
  }

  /**
   * Counts toward the loss rate without waiting for the verdict, so that checkpoints start before
   * more output is at risk. A worker that has drained leaves nothing behind, and does not count.
   */
  void handleClosedConnection(RegisteredWorker worker) {
    disconnectWorker(worker);
    for (BatchId batch : Objects.requireNonNull(disconnections.get(worker))) {
      StageRuntime run = jobs.findCurrentRun(batch.stage());
      if (run != null && !worker.hasCondition(RegisteredWorker.Condition.DRAINING)) {
        run.recordInterruption(batch.tasks());
      }
    }
    if (!worker.hasCondition(RegisteredWorker.Condition.DRAINING)
        || !replicas.getSegments(worker).isEmpty()) {
      scopes.recordLoss();
    }
  }

  /** Reassigns the worker's batches at once. Its segments are suspected until it is lost. */
  private void disconnectWorker(RegisteredWorker worker) {
    List<BatchId> interruptedBatches = new ArrayList<>();
    for (Execution execution : List.copyOf(worker.getExecutions().values())) {
      if (!execution.isCancelled() && execution.findReport() == null && !isDuplicate(execution)) {
        interruptedBatches.add(execution.getBatch());
      }
      jobs.discardExecution(execution, BatchMetrics.ZERO);
    }
    detector.observeDisconnection(worker);
    disconnections.put(worker, interruptedBatches);
    workers.disconnectWorker(worker);
    replicas.updateAvailability(worker);
    if (!worker.hasCondition(RegisteredWorker.Condition.SILENT)) {
      postponeDirectReaders();
    }
  }

  /** A task that an older execution still runs is not what has killed the duplicate's worker. */
  private boolean isDuplicate(Execution execution) {
    StageRuntime run = jobs.findCurrentRun(execution.getBatch().stage());
    return run != null
        && run.claims.getExecutions(execution.getBatch().tasks()).indexOf(execution) > 0;
  }

  private void closeConnection(RegisteredWorker worker) {
    outbox.issueNow(new Command.CloseConnection(worker.getConnectionId()));
  }

  /** A worker that neither the leader nor a reader can reach is lost without a timeout. */
  void confirmLossIfDisconnected(String workerId) {
    RegisteredWorker worker = workers.findWorker(workerId);
    if (worker != null && disconnections.containsKey(worker)) {
      declareLoss(worker, "its connection closed and a fetch from it failed");
    }
  }

  /** Removes a registration, and returns the batches that its connection's end interrupted. */
  List<BatchId> removeWorker(RegisteredWorker worker) {
    if (!disconnections.containsKey(worker)) {
      closeConnection(worker);
      disconnectWorker(worker);
    }
    replicas.removeWorker(worker);
    detector.removeWorker(worker);
    workers.removeWorker(worker);
    return Objects.requireNonNull(disconnections.remove(worker));
  }

  private void declareLoss(RegisteredWorker worker, String reason) {
    Map<String, Integer> segmentCounts = new HashMap<>();
    replicas
        .getSegments(worker)
        .forEach(id -> segmentCounts.merge(id.stage().jobId(), 1, Integer::sum));

    List<BatchId> interruptedBatches = removeWorker(worker);

    if (worker.hasCondition(RegisteredWorker.Condition.DRAINED)) {
      return;
    }
    for (JobRuntime job : jobs.getJobs()) {
      job.addTimelineEvent(
          TimelineKind.WORKER_LOST,
          null,
          "Worker "
              + worker.getAddress()
              + " was lost with "
              + segmentCounts.getOrDefault(job.getId(), 0)
              + " segments, because "
              + reason
              + ".");
    }
    // A crash of a worker that several jobs shared counts against none; CrashIsolation separates
    // them.
    if (!worker.hasCondition(RegisteredWorker.Condition.DRAINING)
        && interruptedBatches.stream().map(batch -> batch.stage().jobId()).distinct().count()
            == 1) {
      interruptedBatches.forEach(batch -> countCrash(batch, worker));
    }
  }

  private void countCrash(BatchId batch, RegisteredWorker worker) {
    StageRuntime run = jobs.findCurrentRun(batch.stage());
    if (run != null
        && run.isActive()
        && run.crashCounts.incrementCounts(batch.tasks()) >= MAX_CRASH_COUNT) {
      lifecycle.stopJob(
          run.job,
          ErrorCode.TASK_RETRY_LIMIT_EXCEEDED,
          ("%d workers in a row died while they ran one of tasks %d to %d of stage %d, the last being worker %s."
                  + " Check that worker's log for a crash in a user function or an out-of-memory kill.")
              .formatted(
                  MAX_CRASH_COUNT,
                  batch.tasks().start(),
                  batch.tasks().end() - 1,
                  run.stage.getId(),
                  worker.getAddress()));
    }
  }
}
