package io.lineal.scheduler.leader;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.scheduler.effects.Outbox;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.jobs.TimelineKind;
import io.lineal.scheduler.replicas.ReplicaMap;
import io.lineal.scheduler.workers.Execution;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Copies the segments of workers that received a preemption notice, and then lets them exit. */
final class Drains {
  /** The time for readers to switch to the copies before the worker exits. */
  private static final long SHUTDOWN_DELAY_MILLIS = 200;

  private final Outbox outbox;
  private final Timers timers;
  private final WorkerPool workers;
  private final RunningJobs jobs;
  private final ReplicaMap replicas;
  private final Set<RegisteredWorker> drainingWorkers = new LinkedHashSet<>();

  Drains(Outbox outbox, Timers timers, WorkerPool workers, RunningJobs jobs, ReplicaMap replicas) {
    this.outbox = outbox;
    this.timers = timers;
    this.workers = workers;
    this.jobs = jobs;
    this.replicas = replicas;
  }

  void startDrain(RegisteredWorker worker) {
    if (worker.hasCondition(RegisteredWorker.Condition.DRAINING)) {
      return;
    }
    workers.setCondition(worker, RegisteredWorker.Condition.DRAINING, true);
    drainingWorkers.add(worker);
    for (JobRuntime job : jobs.getJobs()) {
      job.addTimelineEvent(
          TimelineKind.WORKER_DRAINING, null, "Worker " + worker.getAddress() + " is draining.");
    }
    replicas.requireAllUploads(worker);
    // A queued batch would be the least likely to finish, and its output would need a copy too.
    for (Execution queued : worker.getQueuedExecutions()) {
      StageRuntime run = jobs.findCurrentRun(queued.getBatch().stage());
      if (run != null && !queued.isCancelled()) {
        run.claims.revokeExecution(queued);
      }
    }
  }

  /** A worker with a segment that has no copy keeps serving it until its own deadline. */
  void finishDrains() {
    drainingWorkers.removeIf(
        worker -> worker.hasCondition(RegisteredWorker.Condition.DISCONNECTED));
    for (RegisteredWorker worker : List.copyOf(drainingWorkers)) {
      if (worker.getExecutions().isEmpty()
          && replicas.getSegments(worker).stream().allMatch(this::isCheckpointed)) {
        drainingWorkers.remove(worker);
        workers.setCondition(worker, RegisteredWorker.Condition.DRAINED, true);

        replicas.removeReplicas(worker);
        timers.scheduleAction(
            SHUTDOWN_DELAY_MILLIS,
            () -> outbox.getSharedChannel().sendMessage(worker, new CoordinatorMessage.Shutdown()));
      }
    }
  }

  private boolean isCheckpointed(BatchId id) {
    return jobs.getHeldRun(id).getHeldSegment(id).checkpointed();
  }
}
