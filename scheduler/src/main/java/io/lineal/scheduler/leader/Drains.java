package io.lineal.scheduler.leader;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.scheduler.cluster.Worker;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Copies the segments of workers that received a preemption notice, and then lets them exit. */
final class Drains {
  /** The time for readers to switch to the copies before the worker exits. */
  private static final long SHUTDOWN_DELAY_MILLIS = 200;

  private final LeaderContext context;
  private final Checkpoints checkpoints;
  private final Membership membership;
  private final Set<Worker> drainingWorkers = new LinkedHashSet<>();

  Drains(LeaderContext context, Checkpoints checkpoints, Membership membership) {
    this.context = context;
    this.checkpoints = checkpoints;
    this.membership = membership;
  }

  void startDrain(Worker worker) {
    if (worker.hasCondition(Worker.Condition.DRAINING)) {
      return;
    }
    context.workers.setCondition(worker, Worker.Condition.DRAINING, true);
    drainingWorkers.add(worker);
    for (JobRun job : context.jobs.values()) {
      job.addTimelineEvent(
          TimelineKind.WORKER_DRAINING, null, "Worker " + worker.getAddress() + " is draining.");
    }
    checkpoints.copyAllSegments(worker);
  }

  /** A worker with a segment that has no copy keeps serving it until its own deadline. */
  void finishDrains() {
    drainingWorkers.removeIf(worker -> worker.hasCondition(Worker.Condition.DISCONNECTED));
    for (Worker worker : List.copyOf(drainingWorkers)) {
      if (worker.getExecutions().isEmpty()
          && worker.getSegments().stream().allMatch(this::isCheckpointed)) {
        drainingWorkers.remove(worker);
        context.workers.setCondition(worker, Worker.Condition.DRAINED, true);
        checkpoints.restoreSegments(worker);
        membership.removeHolder(worker);
        context.timers.scheduleAction(
            SHUTDOWN_DELAY_MILLIS,
            () ->
                context
                    .outbox
                    .getDurableChannel()
                    .sendMessage(worker, new CoordinatorMessage.Shutdown()));
      }
    }
  }

  private boolean isCheckpointed(BatchId id) {
    return Objects.requireNonNull(context.getHeldRun(id).locations.findAcceptedSegment(id))
        .checkpointed();
  }
}
