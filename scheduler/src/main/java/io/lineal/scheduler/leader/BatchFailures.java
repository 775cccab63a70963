package io.lineal.scheduler.leader;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.BatchMetrics;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.task.TaskRange;
import io.lineal.scheduler.cluster.Execution;
import io.lineal.scheduler.cluster.Worker;
import io.lineal.scheduler.state.Segment;
import java.util.List;

/** Decides between a retry and the job's failure, and drops the copies that readers cannot read. */
final class BatchFailures {
  private static final int MAX_FAILURE_COUNT = 4;

  private final LeaderContext context;
  private final JobLifecycle lifecycle;
  private final Checkpoints checkpoints;
  private final Membership membership;
  private final WorkerHealth health;

  BatchFailures(
      LeaderContext context,
      JobLifecycle lifecycle,
      Checkpoints checkpoints,
      Membership membership,
      WorkerHealth health) {
    this.context = context;
    this.lifecycle = lifecycle;
    this.checkpoints = checkpoints;
    this.membership = membership;
    this.health = health;
  }

  void handleFailure(Execution execution, ErrorCode code, String message, BatchMetrics metrics) {
    BatchAcceptance.discardExecution(context, execution, metrics);
    BatchId batch = execution.getBatch();
    StageRun run = context.findCurrentRun(batch.stage());

    if (run == null
        || execution.isCancelled()
        || code == ErrorCode.CANCELLED
        || (code == ErrorCode.SEGMENT_UNAVAILABLE && isExplainedByLoss(run, execution))) {
      return;
    }
    if (code.getCategory() != ErrorCode.Category.TRANSIENT) {
      lifecycle.stopJob(run.job, code, message);
      return;
    }
    Worker worker = execution.getWorker();
    String description =
        "tasks %d to %d of stage %d failed on worker %s with %s: %s"
            .formatted(
                batch.tasks().start(),
                batch.tasks().end() - 1,
                run.stage.getId(),
                worker.getId(),
                code,
                message);
    run.job.lastError = description;
    run.job.addTimelineEvent(
        TimelineKind.BATCH_FAILED, run.stage.getId(), "A retry follows: " + description);
    health.startBackoff(worker);
    switch (code) {
      case SEGMENT_UNAVAILABLE ->
          health.recordFetchFailure(worker, execution.findUnreachableWorkerId());
      case DISK_FULL -> SegmentRetention.evictSegments(context, checkpoints, worker);
      case DISK_FAILED -> {
        run.diskFailures.recordFailure(worker, batch.tasks());
        if (run.diskFailures.containsAllWorkers(context.workers.getWorkers())) {
          countFailure(run, batch.tasks(), code, description);
        }
      }
      case STORE_UNAVAILABLE -> {}
      default -> countFailure(run, batch.tasks(), code, description);
    }
  }

  /** A failed read from a worker that the leader has given up on is not the reader's fault. */
  private boolean isExplainedByLoss(StageRun run, Execution execution) {
    String sourceId = execution.findUnreachableWorkerId();
    Worker source = sourceId == null ? null : context.workers.findWorker(sourceId);
    return !run.areInputsReadable()
        || (sourceId != null && (source == null || !source.isServing()));
  }

  private void countFailure(StageRun run, TaskRange tasks, ErrorCode code, String description) {
    if (run.failureCounts.incrementCounts(tasks) >= MAX_FAILURE_COUNT) {
      String remedy =
          switch (code) {
            case OUT_OF_MEMORY ->
                "Give the workers more memory per core, or raise shuffle.partitions.";
            case DISK_FAILED -> "The disk of every worker has failed in this stage.";
            default -> "The worker's log has the stack trace.";
          };
      lifecycle.stopJob(
          run.job,
          ErrorCode.TASK_RETRY_LIMIT_EXCEEDED,
          "A task failed %d times; the last time, %s. %s"
              .formatted(MAX_FAILURE_COUNT, description, remedy));
    }
  }

  /** Runs a batch again, preferably elsewhere, because the checkpoint that it waited for failed. */
  void handleCheckpointFailure(
      Execution execution, BatchMetrics metrics, WorkerMessage.CheckpointFailed failure) {
    BatchId batch = execution.getBatch();
    context
        .getHeldRun(batch)
        .job
        .channel
        .sendMessage(execution.getWorker(), new CoordinatorMessage.CancelBatch(batch));
    handleFailure(execution, failure.code(), failure.message(), metrics);
  }

  void handleFetchFailure(Worker reader, WorkerMessage.FetchFailed failure) {
    String sourceId = failure.sourceWorkerId();
    if (failure.error() == WorkerMessage.FetchError.WORKER_UNREACHABLE && sourceId != null) {
      Execution execution = reader.getExecutions().get(failure.reader().executionId());
      if (execution != null) {
        execution.setUnreachableWorkerId(sourceId);
      }
      membership.confirmLossIfDisconnected(sourceId);
      return;
    }
    StageRun run = context.findCurrentRun(failure.segment().stage());
    Segment segment = run == null ? null : run.locations.findAcceptedSegment(failure.segment());
    if (run == null || segment == null) {
      return;
    }
    Worker source = sourceId == null ? null : context.workers.findWorker(sourceId);
    if (failure.error() == WorkerMessage.FetchError.CHECKPOINT_DAMAGED && segment.checkpointed()) {
      reportDamage(run, segment, "in the store");
      checkpoints.dropCheckpoint(run, segment);
    } else if (source != null && source.getSegments().contains(segment.id())) {
      reportDamage(run, segment, "on worker " + sourceId);
      run.locations.freeSegments(List.of(segment), source::equals);
      // The loss rate counts only workers, so a failing disk would cause repairs without end.
      checkpoints.enableCheckpointing(run.job, "a segment is damaged");
    }
  }

  private static void reportDamage(StageRun run, Segment segment, String location) {
    run.job.addTimelineEvent(
        TimelineKind.COPY_DAMAGED,
        run.stage.getId(),
        "The copy of segment "
            + segment.id().executionId()
            + " "
            + location
            + " is missing or corrupt.");
  }
}
