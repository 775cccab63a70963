package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static io.lineal.core.plan.Determinism.RANDOM;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.plan.Determinism;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.simulator.ManualCluster.Assignment;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/**
 * Restores decide whether a reported checkpoint is damaged, so that no batch has to fail for it.
 */
class DamagedCheckpointTest {
  private record Restore(long workerId, BatchId segment) {}

  private final ManualCluster cluster = new ManualCluster(6);
  private int answeredRestoreCount;

  /**
   * Runs a chain of three stages up to the last one, so the first one's files are freed. It keeps
   * its checkpoints only if it is random.
   */
  private void completeTwoStages(Determinism firstDeterminism) {
    StageGraphBuilder plan = new StageGraphBuilder(24).setSetting("checkpoint", "always");
    plan.addStage(firstDeterminism);
    plan.addStage(DETERMINISTIC, 1);
    plan.addStage(DETERMINISTIC, 2).writeTable("output", 0);
    cluster.submitJob(plan);
    while (cluster.findAssignment(next -> next.getStageId() == 3).isEmpty()) {
      cluster.completeStagesBelow(3);
      cluster.completeCheckpoints();
    }
  }

  /** Answers the restores, and those that the answers cause, without letting time pass. */
  private List<Restore> answerRestores(Function<BatchId, WorkerMessage> answer) {
    List<Restore> answered = new ArrayList<>();
    while (answeredRestoreCount < listRestores().size()) {
      Restore restore = listRestores().get(answeredRestoreCount++);
      answered.add(restore);
      cluster.sendMessage(restore.workerId(), answer.apply(restore.segment()));
    }
    return answered;
  }

  private List<Restore> listRestores() {
    List<Restore> restores = new ArrayList<>();
    for (Command.SendMessage send : cluster.getCommands(Command.SendMessage.class)) {
      if (send.message() instanceof CoordinatorMessage.CopySegment copy && copy.source() == null) {
        restores.add(new Restore(send.connectionIds().getFirst(), copy.segment()));
      }
    }
    return restores;
  }

  private List<BatchId> listCheckpoints(boolean readable) {
    return cluster.getRecords(LogRecord.CheckpointChanged.class).stream()
        .filter(change -> change.readable() == readable)
        .map(LogRecord.CheckpointChanged::segment)
        .toList();
  }

  /** Loses checkpoints of stage 2, and lets their repair fail on a freed segment of stage 1. */
  private Assignment failRepairOnCheckpoint() {
    completeTwoStages(RANDOM);
    cluster.killWorker(1);
    answerRestores(WorkerMessage.CheckpointDamaged::new);
    cluster.advanceTime(250);
    Assignment repair = cluster.findAssignment(next -> next.getStageId() == 2).orElseThrow();
    BatchId input =
        listCheckpoints(true).stream()
            .filter(id -> id.stage().stageId() == 1)
            .findFirst()
            .orElseThrow();
    cluster.sendMessage(
        repair.workerId(),
        new WorkerMessage.FetchFailed(
            repair.getBatch(), input, null, WorkerMessage.FetchError.CHECKPOINT_DAMAGED));
    cluster.reportFailure(repair, ErrorCode.SEGMENT_UNAVAILABLE);
    return repair;
  }

  private boolean isRetried(Assignment failed) {
    return cluster
        .findAssignment(
            next ->
                next.getStageId() == failed.getStageId()
                    && next.getBatch().tasks().overlaps(failed.getBatch().tasks()))
        .isPresent();
  }

  @Test
  void aRepairRecomputesADeterministicStageWhoseCheckpointsWereDeleted() {
    completeTwoStages(DETERMINISTIC);
    cluster.advanceTime(2000);
    assertThat(listCheckpoints(false)).anyMatch(id -> id.stage().stageId() == 1);
    cluster.killWorker(1);
    answerRestores(WorkerMessage.CheckpointDamaged::new);
    cluster.advanceTime(250);
    assertThat(cluster.findAssignment(next -> next.getStageId() == 1)).isPresent();

    cluster.completeBatches(_ -> true);

    assertThat(cluster.getCommands(Command.RunTransaction.class)).isNotEmpty();
    assertThat(cluster.getRecords(LogRecord.RolledBack.class)).isEmpty();
  }

  @Test
  void aQuorumOfRestoresDropsACheckpointWithoutAFailedBatch() {
    completeTwoStages(RANDOM);
    cluster.killWorker(1);
    List<BatchId> lost = listRestores().stream().map(Restore::segment).toList();

    List<Restore> restores = answerRestores(WorkerMessage.CheckpointDamaged::new);

    assertThat(listCheckpoints(false)).isNotEmpty().containsExactlyInAnyOrderElementsOf(lost);
    assertThat(restores).doesNotHaveDuplicates().hasSize(3 * lost.size());
  }

  @Test
  void restoresConfirmAReadersReportWhileItsRetryWaits() {
    Assignment repair = failRepairOnCheckpoint();
    assertThat(isRetried(repair)).isFalse();

    List<Restore> restores = answerRestores(WorkerMessage.CheckpointDamaged::new);

    assertThat(restores).extracting(Restore::workerId).hasSize(2).doesNotContain(repair.workerId());
    assertThat(listCheckpoints(false)).contains(restores.getFirst().segment());
    assertThat(cluster.getStatus().timeline())
        .noneMatch(event -> event.kind().equals("BATCH_FAILED"));
  }

  @Test
  void aSuccessfulRestoreRefutesAReport() {
    Assignment repair = failRepairOnCheckpoint();

    List<Restore> restores = answerRestores(id -> new WorkerMessage.CopyFinished(id, true));
    cluster.advanceTime(250);

    assertThat(restores).hasSize(1);
    assertThat(listCheckpoints(false)).doesNotContain(restores.getFirst().segment());
    assertThat(isRetried(repair)).isTrue();
  }

  @Test
  void readersRunAgainIfARestoreFailsForAnotherReason() {
    Assignment repair = failRepairOnCheckpoint();

    List<Restore> restores = answerRestores(id -> new WorkerMessage.CopyFinished(id, false));
    cluster.advanceTime(250);

    assertThat(listCheckpoints(false)).doesNotContain(restores.getFirst().segment());
    assertThat(isRetried(repair)).isTrue();
  }
}
