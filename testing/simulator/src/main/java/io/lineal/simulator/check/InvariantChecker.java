package io.lineal.simulator.check;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.SegmentSource;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.PlanRevision;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.task.ExecutionId;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.LogRecord;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Checks each record and command of one leader against invariants 1, 2, 4, 6 and 7 of
 * docs/internals/architecture.md. Readers check invariant 3, the coordinator checks 8, and the
 * warehouse checks 5 and 6 at each commit.
 */
public final class InvariantChecker {
  private static final int MAX_REVISION_COUNT = 3;

  private final LogModel emitted = new LogModel();
  private final LogModel durable = new LogModel();

  public void replayRecord(LogRecord record) {
    emitted.applyRecord(record);
    durable.applyRecord(record);
  }

  public void markDurable(LogRecord record) {
    durable.applyRecord(record);
  }

  /** Returns whether the attempt has been rolled back. */
  public boolean isStale(StageAttempt id) {
    LogModel.Attempt attempt = emitted.findAttempt(id);
    return attempt != null && attempt.rolledBack;
  }

  /**
   * Returns whether a segment is accepted and has a consumer that was never complete. Such a
   * segment was needed at any earlier time too, so also when the leader decided on a delayed
   * command.
   */
  public boolean isNeeded(BatchId segment) {
    LogModel.Job job = emitted.findJob(segment.stage().jobId());
    LogModel.Attempt attempt = emitted.findAttempt(segment.stage());
    if (job == null
        || job.ended
        || attempt == null
        || attempt.rolledBack
        || !attempt.currentBatches.contains(segment)) {
      return false;
    }

    return Objects.requireNonNull(job.plan).stages().stream()
        .filter(stage -> !job.everSealedStageIds.contains(stage.id()))
        .flatMap(stage -> stage.inputs().stream())
        .anyMatch(input -> input.stageId() == segment.stage().stageId());
  }

  public void checkRecord(LogRecord record) {
    LogModel.Job job = emitted.findJob(record.jobId());
    if (job != null) {
      switch (record) {
        case LogRecord.BatchAccepted accepted -> checkAcceptance(job, accepted.report().batch());
        case LogRecord.RolledBack rollback -> checkRollback(job, rollback);
        case LogRecord.PlanRevised revised -> checkRevision(job, revised);
        case LogRecord.JobEnded _ ->
            Violation.checkThat(
                !job.commitOpen, "Invariant 6: %s ended with an open commit", record.jobId());
        default -> {}
      }
    }
    emitted.applyRecord(record);
  }

  private void checkAcceptance(LogModel.Job job, BatchId batch) {
    LogModel.Attempt attempt = emitted.findAttempt(batch.stage());
    if (attempt == null || attempt.rolledBack || job.ended) {
      throw new Violation("Invariant 1: accepted " + batch + " of an attempt that is not current");
    }
    Violation.checkThat(
        isDeterministic(job, batch.stage().stageId())
            || attempt.acceptedTasks.get(batch.tasks().start(), batch.tasks().end()).isEmpty(),
        "Invariant 4: %s replaced a segment of a nondeterministic attempt",
        batch);
  }

  private static boolean isDeterministic(LogModel.Job job, int stageId) {
    return Objects.requireNonNull(job.plan).getStage(stageId).determinism()
            == Determinism.DETERMINISTIC
        && !job.reclassifiedStageIds.contains(stageId);
  }

  /**
   * Only a checkpoint that can be recomputed may be deleted while the durable log lists it, and
   * only after the store has refused a write.
   */
  public void checkCheckpointDeletion(BatchId segment, boolean hasStoreBeenFull) {
    LogModel.Job job = durable.findJob(segment.stage().jobId());
    LogModel.Attempt attempt = durable.findAttempt(segment.stage());
    Violation.checkThat(
        job == null
            || attempt == null
            || attempt.rolledBack
            || !attempt.checkpoints.contains(segment)
            || (hasStoreBeenFull && isDeterministic(job, segment.stage().stageId())),
        "Invariant 7: deleted the checkpoint of %s, which the durable log lists",
        segment);
  }

  /**
   * A revision is bounded, never races with a commit, and keeps what a commit or a kept stage
   * reads.
   */
  private static void checkRevision(LogModel.Job job, LogRecord.PlanRevised record) {
    PlanRevision revision = record.revision();
    if (revision == null) {
      return;
    }
    Violation.checkThat(!job.commitOpen, "Invariant 5: %s follows the start of a commit", record);
    Violation.checkThat(
        job.revisionCount < MAX_REVISION_COUNT, "%s exceeds the limit on revisions", record);
    List<Integer> keptIds = revision.keptStageIds();
    for (StagePlan stage : Objects.requireNonNull(job.plan).stages()) {
      Violation.checkThat(
          keptIds.contains(stage.id())
              ? stage.inputs().stream().allMatch(input -> keptIds.contains(input.stageId()))
              : stage.commitGroup() > job.findCommittedGroup(),
          "Invariant 5: %s discards stage %d after its commit, or its input",
          record,
          stage.id());
    }
  }

  /** The rollback set is closed under started consumers, and never races with a commit. */
  private void checkRollback(LogModel.Job job, LogRecord.RolledBack rollback) {
    Violation.checkThat(!job.commitOpen, "Invariant 5: %s follows the start of a commit", rollback);
    for (StagePlan stage : Objects.requireNonNull(job.plan).stages()) {
      boolean started =
          emitted.findAttempt(emitted.getCurrentAttempt(rollback.jobId(), stage.id())) != null;
      boolean affected =
          stage.inputs().stream().anyMatch(input -> rollback.stageIds().contains(input.stageId()));
      Violation.checkThat(
          !started || !affected || rollback.stageIds().contains(stage.id()),
          "Invariant 5: %s omits consumer %d",
          rollback,
          stage.id());
    }
  }

  public void checkCommand(Command command) {
    boolean justified =
        switch (command) {
          case Command.SendMessage send -> isJustified(send.message());
          case Command.Reply reply ->
              reply.jobId() == null || durable.findJob(reply.jobId()) != null;
          case Command.RevisePlan revise -> durable.findJob(revise.job().jobId()) != null;
          case Command.CheckVolumes check -> durable.findJob(check.job().jobId()) != null;
          case Command.RunTransaction run -> {
            LogModel.Job job = durable.findJob(run.job().jobId());
            yield job != null
                && (run.goal() == Command.RunTransaction.Goal.STOP
                    || job.startedCommitCount > run.index());
          }
          case Command.DeleteCheckpoints deletion ->
              durable.findJob(deletion.job().jobId()) != null;
          case Command.PublishIntent _ -> false;
          case Command.AnnounceJobEnd announce -> hasEnded(announce.job().status().jobId());
          case Command.WriteHistory write -> hasEnded(write.job().status().jobId());
          case Command.CleanJob clean -> hasEnded(clean.job().status().jobId());
          case Command.UpdateCatalog update -> durable.findJob(update.job().jobId()) != null;
          case Command.CloseConnection _ -> true;
        };
    Violation.checkThat(
        justified, "Invariant 2 or 7: the durable log does not justify %s", command);
  }

  private boolean isJustified(CoordinatorMessage message) {
    return switch (message) {
      case CoordinatorMessage.StartJob start -> {
        LogModel.Job job = durable.findJob(start.jobId());
        yield job != null
            && (job.plan == null || job.plan.listAllStages().containsAll(start.plan().stages()));
      }
      case CoordinatorMessage.RunBatch run ->
          durable.findAttempt(run.batch().stage()) != null
              && run.inputs().stream().allMatch(this::isSealed);
      case CoordinatorMessage.UpdateSegments update ->
          durable.findAttempt(update.stage()) != null && areAccepted(update);
      case CoordinatorMessage.PrefetchPartitions prefetch ->
          durable.findAttempt(prefetch.stage()) != null;
      case CoordinatorMessage.DropStageAttempt drop -> {
        LogModel.Attempt attempt = durable.findAttempt(drop.stage());
        yield attempt != null && attempt.rolledBack;
      }
      case CoordinatorMessage.EndJob end ->
          emitted.findJob(end.jobId()) == null || hasEnded(end.jobId());
      default -> true;
    };
  }

  private boolean areAccepted(CoordinatorMessage.UpdateSegments update) {
    Set<ExecutionId> acceptedIds =
        Objects.requireNonNull(durable.findAttempt(update.stage())).executionIds;
    for (SegmentSource source : update.sources()) {
      for (SegmentSource.Segment segment : source.segments()) {
        if (!acceptedIds.contains(segment.executionId())) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean isSealed(StageAttempt id) {
    LogModel.Attempt attempt = durable.findAttempt(id);
    return attempt != null && attempt.isSealed();
  }

  private boolean hasEnded(String jobId) {
    LogModel.Job job = durable.findJob(jobId);
    return job != null && job.ended;
  }
}
