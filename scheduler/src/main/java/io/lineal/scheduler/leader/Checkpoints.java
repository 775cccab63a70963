package io.lineal.scheduler.leader;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.plan.Settings;
import io.lineal.scheduler.api.CheckpointScope;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.cluster.Execution;
import io.lineal.scheduler.cluster.Worker;
import io.lineal.scheduler.state.Segment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** Has segments copied to the store or to a peer, and records which checkpoints are readable. */
final class Checkpoints {
  private static final long RETRY_DELAY_MILLIS = 1000;

  private final LeaderContext context;
  private final PeerCopies peerCopies;

  Checkpoints(LeaderContext context, PeerCopies peerCopies) {
    this.peerCopies = peerCopies;
    this.context = context;
  }

  /** Applies the rule of {@code checkpoint=auto} to the current loss rate. */
  void evaluatePolicy(JobRun job) {
    if (canWidenScope(job, CheckpointScope.ALL_STAGES)) {
      double lossCount = CheckpointPolicy.estimateLossCount(context, job);
      CheckpointScope scope = CheckpointPolicy.chooseScope(context, lossCount);
      if (canWidenScope(job, scope)) {
        widenScope(
            job, scope, String.format(Locale.ROOT, "%.2f worker losses are expected", lossCount));
      }
    }
  }

  /** Makes {@code checkpoint=auto} copy all of the job's existing and future segments. */
  void enableCheckpointing(JobRun job, String reason) {
    if (canWidenScope(job, CheckpointScope.ALL_STAGES)) {
      widenScope(job, CheckpointScope.ALL_STAGES, reason);
    }
  }

  private static boolean canWidenScope(JobRun job, CheckpointScope scope) {
    return job.checkpointMode == Settings.CheckpointMode.AUTO
        && scope.compareTo(job.state.getCheckpointScope()) > 0;
  }

  private void widenScope(JobRun job, CheckpointScope scope, String reason) {
    job.emitDecision(new LogRecord.CheckpointingEnabled(job.getId(), scope));
    String stages = scope == CheckpointScope.ALL_STAGES ? "all stages" : "nondeterministic stages";
    job.addTimelineEvent(
        TimelineKind.CHECKPOINT,
        null,
        "Enabled checkpoints of " + stages + " because " + reason + ".");
    for (StageRun run : job.getRuns()) {
      // An unneeded deterministic stage serves only repairs, which lineage covers.
      if (run.needed || !run.stage.isDeterministic()) {
        run.attempt.getSegments().forEach(segment -> copyIfRequired(run, segment));
      }
    }
  }

  /** Returns whether a batch is accepted only once its copy is durable. */
  boolean isRequiredBeforeAcceptance(StageRun run) {
    return !run.stage.isDeterministic() && CheckpointPolicy.isCheckpointed(run);
  }

  /** Requests a copy if the policy asks for one, or if the holder is about to exit. */
  void copyIfRequired(StageRun run, Segment segment) {
    Worker holder = run.locations.findHolder(segment);
    if (holder == null
        || segment.checkpointed()
        || holder.getPendingCopies().contains(segment.id())) {
      return;
    }
    boolean replicated =
        CheckpointPolicy.usesPeers(run) && run.locations.getHolders(segment).size() > 1;
    if (holder.hasCondition(Worker.Condition.DRAINING)
        || (CheckpointPolicy.isCheckpointed(run)
            && !replicated
            && !peerCopies.tryStartCopy(run, segment.id(), holder))) {
      requestCopy(run, segment, holder);
    }
  }

  /**
   * A commit waits for the checkpoints of shared stages, so they are requested again from the
   * state, whichever change of holders has ended an earlier request.
   */
  void requestSharedCheckpoints(JobRun job) {
    for (StageRun run : job.getRuns()) {
      if (run.needed
          && job.state.getGraph().isSharedAcrossCommits(run.stage.getId())
          && run.attempt.isSealed()
          && !run.attempt.isFullyCheckpointed()) {
        run.attempt.getSegments().forEach(segment -> copyIfRequired(run, segment));
      }
    }
  }

  /** Copies the segment of a batch that is not accepted before. */
  void copyBeforeAcceptance(StageRun run, Execution execution) {
    if (!peerCopies.tryStartCopy(run, execution.getBatch(), execution.getWorker())) {
      sendRequest(run, execution.getBatch(), execution.getWorker());
    }
  }

  /** Copies again those of a lost worker's segments that survive on one peer. */
  void repeatCopies(List<BatchId> ids) {
    for (BatchId id : ids) {
      StageRun run = context.getHeldRun(id);
      copyIfRequired(run, Objects.requireNonNull(run.locations.findAcceptedSegment(id)));
    }
  }

  /**
   * Restores the needed checkpoints of a worker that has stopped serving onto the other workers.
   * Until then every reading batch sends its own requests to the store, for each of the segments.
   */
  void restoreSegments(Worker worker) {
    if (context.getSlotCount() < context.config.minRestoreSlotCount()) {
      return;
    }
    for (BatchId id : worker.getSegments()) {
      StageRun run = context.getHeldRun(id);
      Segment segment = Objects.requireNonNull(run.locations.findAcceptedSegment(id));
      if (run.needed
          && segment.checkpointed()
          && run.locations.getHolders(segment).stream()
              .noneMatch(holder -> holder.isServing() && !holder.equals(worker))) {
        peerCopies.startRestore(run, id, worker);
      }
    }
  }

  /** Uses the store for a segment whose copy to a peer failed, if its source still has it. */
  void copyToStoreInstead(PeerCopies.Copy copy) {
    StageRun run = context.findCurrentRun(copy.segment().stage());
    Worker source = copy.source();
    if (run == null || source == null) {
      return;
    }
    Segment segment = run.locations.findAcceptedSegment(copy.segment());
    if (segment == null && source.getExecutions().containsKey(copy.segment().executionId())) {
      sendRequest(run, copy.segment(), source);
    } else if (segment != null && source.getSegments().contains(segment.id())) {
      requestCopy(run, segment, source);
    }
  }

  /** Copies everything that a worker holds, nondeterministic and then needed segments first. */
  void copyAllSegments(Worker worker) {
    List<BatchId> ids = new ArrayList<>(worker.getSegments());
    ids.sort(Comparator.comparing(id -> !context.getHeldRun(id).needed));
    for (BatchId id : ids) {
      StageRun run = context.getHeldRun(id);
      requestCopy(run, Objects.requireNonNull(run.locations.findAcceptedSegment(id)), worker);
    }
  }

  private static void requestCopy(StageRun run, Segment segment, Worker holder) {
    if (run.job.checkpointMode != Settings.CheckpointMode.NEVER
        && !segment.checkpointed()
        && holder.getPendingCopies().add(segment.id())) {
      sendRequest(run, segment.id(), holder);
    }
  }

  private static void sendRequest(StageRun run, BatchId segment, Worker holder) {
    run.job.lateWritesPossible = true;
    run.job.channel.sendMessage(
        holder,
        new CoordinatorMessage.CheckpointSegments(List.of(segment), !run.stage.isDeterministic()));
  }

  void handleSuccess(Worker worker, BatchId id) {
    worker.getPendingCopies().remove(id);
    StageRun run = context.findCurrentRun(id.stage());
    Segment segment = run == null ? null : run.locations.findAcceptedSegment(id);
    if (run != null && segment != null && !segment.checkpointed()) {
      changeCheckpoint(run, segment, true);
      if (run.attempt.isFullyCheckpointed()) {
        run.job.markChanged();
      }
    }
  }

  void handleFailure(Worker worker, WorkerMessage.CheckpointFailed failure) {
    BatchId id = failure.segment();
    if (!worker.getPendingCopies().contains(id)) {
      return;
    }
    StageRun run = context.getHeldRun(id);
    run.job.lastError =
        "a checkpoint on worker " + worker.getId() + " failed: " + failure.message();
    if (failure.code() == ErrorCode.SEGMENT_UNAVAILABLE) {
      run.locations.freeSegments(
          List.of(Objects.requireNonNull(run.locations.findAcceptedSegment(id))), worker::equals);
      return;
    }
    // An unavailable store is retried, and is never a loss.
    context.timers.scheduleAction(
        RETRY_DELAY_MILLIS,
        () -> {
          if (worker.getPendingCopies().contains(id)) {
            sendRequest(run, id, worker);
          }
        });
  }

  /** Drops a damaged copy, and makes another if the segment still has a holder. */
  void dropCheckpoint(StageRun run, Segment segment) {
    copyIfRequired(run, changeCheckpoint(run, segment, false));
    run.job.markChanged();
  }

  private Segment changeCheckpoint(StageRun run, Segment segment, boolean readable) {
    context.outbox.emitRecord(
        new LogRecord.CheckpointChanged(run.job.getId(), segment.id(), readable));
    Segment changed = Objects.requireNonNull(run.attempt.findSegment(segment.getTasks().start()));
    run.locations.updateAvailability(changed);
    return changed;
  }
}
