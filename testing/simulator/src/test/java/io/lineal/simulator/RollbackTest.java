package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static io.lineal.core.plan.Determinism.RANDOM;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.PartitionSizes;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.StageInput;
import io.lineal.core.table.OutputManifest;
import io.lineal.core.table.TableUpdate;
import io.lineal.core.task.TaskResults;
import io.lineal.scheduler.api.CheckpointScope;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.api.Protection;
import io.lineal.simulator.ManualCluster.Assignment;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The rollback rule at exact orderings of events. F-numbers are those of docs/internals/testing.md.
 */
class RollbackTest {
  private final ManualCluster cluster = new ManualCluster(3);

  private static StageGraphBuilder createChain(int taskCount, Determinism... classes) {
    StageGraphBuilder plan = new StageGraphBuilder(taskCount).setSetting("checkpoint", "never");
    plan.addStage(classes[0]);
    for (int index = 1; index < classes.length; index++) {
      plan.addStage(classes[index], index);
    }
    plan.getStage(classes.length).writeTable("output", 0);
    return plan;
  }

  @Test
  void rollsBackFromTheProducerWhenTheFirstConsumerTaskReportsTheLossF2() {
    cluster.submitJob(createChain(12, DETERMINISTIC, RANDOM, DETERMINISTIC));
    cluster.completeStagesBelow(3);
    cluster.disconnectWorker(1);
    assertThat(cluster.getStatus().rollbackCount()).as("while the worker may come back").isZero();

    cluster.reportUnreachableSource(cluster.getAssignmentOn(2), 1);

    assertThat(cluster.getAttemptCounts()).containsExactly(1, 2, 2);
    assertThat(cluster.getStatus().timeline())
        .anySatisfy(
            event ->
                assertThat(event.message())
                    .contains("stages [2, 3]", "RAND() at 2:1", "worker w1"));
  }

  @Test
  void ignoresALateSuccessAndStillRunsItsTaskF5F6() {
    cluster.submitJob(createChain(12, RANDOM, RANDOM, DETERMINISTIC));
    cluster.completeStagesBelow(2);
    Assignment late = cluster.getAssignmentOn(2);
    cluster.killWorker(1);
    cluster.completeBatches(
        assignment -> !assignment.equals(late) && assignment.getBatch().stage().attempt() == 1);
    cluster.completeStagesBelow(2);
    int recordCount = cluster.log.size();

    cluster.reportSuccess(late);

    assertThat(cluster.log).hasSize(recordCount);
    cluster.completeBatches(_ -> true);
    assertThat(cluster.getMessages(CoordinatorMessage.RunBatch.class))
        .anyMatch(
            run ->
                run.batch().stage().equals(new StageAttempt("job", 2, 2))
                    && run.batch().tasks().overlaps(late.getBatch().tasks()));
    cluster.completeCommit();
    assertThat(cluster.getStatus().state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(cluster.getStatus().rollbackCount()).isEqualTo(1);
  }

  /** Returns the positions of a late success at which fewer than all tasks were run again. */
  private static List<Integer> findPartialReruns(
      int lateStageId, Protection... disabledProtections) {
    int taskCount = 60_000;
    List<Integer> partialPositions = new ArrayList<>();
    boolean delivered = true;
    for (int position = 0; delivered; position++) {
      ManualCluster cluster = new ManualCluster(3, disabledProtections);
      cluster.submitJob(createChain(taskCount, RANDOM, RANDOM));
      cluster.completeStagesBelow(lateStageId);
      cluster.completeBatches(assignment -> assignment.getBatch().tasks().start() < taskCount / 2);
      Assignment late = cluster.getAssignmentOn(2);
      Assignment reader = cluster.getAssignmentOn(3);
      cluster.assignments.remove(late);
      Deque<Runnable> steps =
          new ArrayDeque<>(
              List.of(
                  () -> cluster.disconnectWorker(1),
                  () -> cluster.reportUnreachableSource(reader, 1)));
      delivered = false;
      for (int step = 0; !steps.isEmpty() || !cluster.assignments.isEmpty(); step++) {
        if (step == position) {
          cluster.reportSuccess(late);
          delivered = true;
        }
        if (steps.isEmpty()) {
          cluster.reportSuccess(cluster.assignments.getFirst());
        } else {
          steps.removeFirst().run();
        }
      }
      BitSet rerunTasks = new BitSet();
      cluster.getRecords(LogRecord.BatchAccepted.class).stream()
          .map(record -> record.report().batch())
          .filter(batch -> batch.stage().equals(new StageAttempt("job", lateStageId, 2)))
          .forEach(batch -> rerunTasks.set(batch.tasks().start(), batch.tasks().end()));
      if (rerunTasks.cardinality() != taskCount) {
        partialPositions.add(position);
      }
    }
    return partialPositions;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void rerunsAll60000TasksForEveryPositionOfALateSuccessF7(int lateStageId) {
    assertThat(findPartialReruns(lateStageId)).isEmpty();
    assertThat(findPartialReruns(lateStageId, Protection.STALE_ATTEMPT_CHECK)).isNotEmpty();
  }

  @Test
  void discardsFinishedOutputTasksWhenTheReportNamesTheDeterministicInputF8() {
    StageGraphBuilder plan = new StageGraphBuilder(12).setSetting("checkpoint", "never");
    plan.addStage(DETERMINISTIC);
    plan.addStage(RANDOM);
    plan.addStage(DETERMINISTIC, 1, 2).writeTable("output", 0);
    cluster.submitJob(plan);
    cluster.completeStagesBelow(3);
    Assignment finished = cluster.getAssignmentOn(2);
    cluster.reportSuccess(finished);
    BatchId deterministicSegment =
        cluster.getRecords(LogRecord.BatchAccepted.class).getFirst().report().batch();
    cluster.disconnectWorker(1);

    cluster.sendMessage(
        2,
        new WorkerMessage.FetchFailed(
            finished.getBatch(),
            deterministicSegment,
            "w1",
            WorkerMessage.FetchError.WORKER_UNREACHABLE));
    cluster.completeBatches(_ -> true);

    assertThat(cluster.getAttemptCounts()).containsExactly(1, 2, 2);
    assertThat(getFiles(cluster.getLastTransaction()))
        .hasSize(12)
        .allMatch(file -> file.uri().contains("attempt=2"));
  }

  @Test
  void enablesCheckpointsWhenADeterministicSegmentIsDamaged() {
    cluster.submitJob(
        createChain(12, DETERMINISTIC, DETERMINISTIC).setSetting("checkpoint", "auto"));
    cluster.completeStagesBelow(2);
    BatchId segment = cluster.getRecords(LogRecord.BatchAccepted.class).getFirst().report().batch();
    assertThat(cluster.getRecords(LogRecord.CheckpointingEnabled.class)).isEmpty();

    cluster.sendMessage(
        2,
        new WorkerMessage.FetchFailed(
            cluster.getAssignmentOn(2).getBatch(),
            segment,
            "w1",
            WorkerMessage.FetchError.SEGMENT_DAMAGED));
    assertThat(cluster.getMessages(CoordinatorMessage.FreeSegments.class)).isEmpty();
    cluster.sendMessage(1, new WorkerMessage.SegmentVerified(segment, true));

    assertThat(cluster.getRecords(LogRecord.CheckpointingEnabled.class))
        .extracting(LogRecord.CheckpointingEnabled::scope)
        .containsExactly(CheckpointScope.ALL_STAGES);
  }

  @Test
  void rollsBackIndirectConsumersAfterAFingerprintMismatchF9F16() {
    StageGraphBuilder plan = createChain(12, DETERMINISTIC, DETERMINISTIC, DETERMINISTIC);
    cluster.submitJob(plan);
    cluster.completeStagesBelow(3);
    cluster.killWorker(1);
    Assignment repair =
        cluster.findAssignment(assignment -> assignment.getStageId() == 1).orElseThrow();

    cluster.reportSuccess(
        repair, new TaskResults(new long[] {1}, new long[] {0}), PartitionSizes.NONE);

    assertThat(cluster.getAttemptCounts()).containsExactly(2, 2, 2);
    assertThat(cluster.getStage(1).determinism()).isEqualTo(RANDOM);
    assertThat(cluster.getStage(3).effectiveDeterminism()).isEqualTo(RANDOM);
    assertThat(cluster.getMessages(CoordinatorMessage.DropStageAttempt.class)).hasSize(3);
  }

  @Test
  void rollsBackAFinishedSubqueryOfTheSharedStageF10() {
    StageGraphBuilder plan = new StageGraphBuilder(12).setSetting("checkpoint", "never");
    plan.addStage(RANDOM);
    plan.addStage(DETERMINISTIC, 1);
    plan.addStage(DETERMINISTIC, 1)
        .addInput(new StageInput(2, true, false))
        .writeTable("output", 0);
    cluster.submitJob(plan);
    cluster.completeStagesBelow(3);

    cluster.killWorker(1);

    assertThat(cluster.getAttemptCounts()).containsExactly(2, 2, 2);
  }

  private static StageGraphBuilder createTwoCommits(String checkpointMode) {
    StageGraphBuilder plan = new StageGraphBuilder(12).setSetting("checkpoint", checkpointMode);
    plan.addStage(RANDOM);
    plan.addStage(DETERMINISTIC, 1).writeTable("first", 0);
    plan.addStage(DETERMINISTIC, 1).writeTable("second", 1);
    return plan;
  }

  @Test
  void failsWithTheCauseWhenAConsumerHasCommittedF10() {
    cluster.submitJob(createTwoCommits("never"));
    cluster.completeBatches(_ -> true);
    cluster.completeCommit();

    cluster.killWorker(1);

    assertThat(cluster.getStatus().errorCode()).isEqualTo(ErrorCode.CONSUMER_ALREADY_COMMITTED);
    assertThat(cluster.getStatus().errorMessage())
        .contains(
            "table first",
            "snapshot 72",
            "stage 1",
            "RAND() at 1:1",
            "worker w1",
            "checkpoint=auto");
    assertThat(cluster.getStatus().outputs())
        .extracting(JobStatus.Output::table)
        .containsExactly("first");
  }

  @Test
  void copiesASharedStageBeforeTheFirstCommit() {
    cluster.submitJob(createTwoCommits("auto"));
    while (cluster.getCommands(Command.RunTransaction.class).isEmpty()) {
      cluster.completeBatches(_ -> true);
      cluster.completeCheckpoints();
    }
    cluster.completeCommit();

    cluster.killWorker(1);
    cluster.completeBatches(_ -> true);
    cluster.completeCommit();

    assertThat(cluster.getStatus().state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(cluster.getStatus().rollbackCount()).isZero();
  }

  @Test
  void failsOnAReportWithoutFingerprintsF11() {
    cluster.submitJob(createChain(12, DETERMINISTIC, DETERMINISTIC));

    cluster.reportSuccess(
        cluster.assignments.getFirst(),
        new TaskResults(new long[1], new long[0]),
        PartitionSizes.NONE);

    assertThat(cluster.getStatus().errorCode()).isEqualTo(ErrorCode.INTERNAL);
    assertThat(cluster.getStatus().errorMessage()).contains("fingerprint");
  }

  @Test
  void boundsRollbacksThatNoFetchFailureReportsF12() {
    cluster.submitJob(createChain(12, RANDOM, DETERMINISTIC));
    for (int round = 0; round < 4; round++) {
      cluster.completeBatches(
          assignment ->
              assignment.getBatch().stage().attempt() < cluster.getStage(1).attemptCount());
      Assignment assignment = cluster.assignments.getFirst();
      cluster.reportSuccess(assignment);
      cluster.addWorker();
      cluster.killWorker(assignment.workerId());
    }

    assertThat(cluster.getStatus().errorCode()).isEqualTo(ErrorCode.ROLLBACK_LIMIT_EXCEEDED);
    assertThat(cluster.getStatus().errorMessage())
        .contains("Stage 1", "rollback.limit=3", "checkpoint=always");
    assertThat(cluster.getStatus().rollbackCount()).isEqualTo(3);
  }

  @Test
  void boundsRecomputationThatNeverEndsF12() {
    cluster.submitJob(
        createChain(12, DETERMINISTIC, DETERMINISTIC).setSetting("progress.timeout_seconds", "20"));
    cluster.completeStagesBelow(2);
    for (int round = 0; round < 21; round++) {
      cluster.addWorker();
      cluster.killWorker(
          Long.parseLong(
              cluster.getRecords(LogRecord.BatchAccepted.class).getLast().workerId().substring(1)));
      cluster.completeStagesBelow(2);
    }

    assertThat(cluster.getStatus().errorCode()).isEqualTo(ErrorCode.NO_PROGRESS);
    assertThat(cluster.getStatus().errorMessage())
        .contains("progress.timeout_seconds=20", "stages [");
  }

  @Test
  void endsAJobWithoutCheckpointsWhoseSegmentsKeepBeingDamaged() {
    cluster.submitJob(
        createChain(12, DETERMINISTIC, DETERMINISTIC)
            .setSetting("checkpoint", "never")
            .setSetting("progress.timeout_seconds", "20"));
    cluster.completeStagesBelow(2);
    Assignment reader = cluster.assignments.getFirst();
    for (int second = 0; second < 21; second++) {
      LogRecord.BatchAccepted accepted =
          cluster.getRecords(LogRecord.BatchAccepted.class).get(second);
      cluster.sendMessage(
          reader.workerId(),
          new WorkerMessage.FetchFailed(
              reader.getBatch(),
              accepted.report().batch(),
              accepted.workerId(),
              WorkerMessage.FetchError.SEGMENT_DAMAGED));
      cluster.sendMessage(
          Long.parseLong(accepted.workerId().substring(1)),
          new WorkerMessage.SegmentVerified(accepted.report().batch(), true));
      reportRepairSteps(1 + second);
      cluster.completeStagesBelow(2);
      cluster.advanceTime(1000);
    }

    assertThat(cluster.getStatus().errorCode()).isEqualTo(ErrorCode.NO_PROGRESS);
    assertThat(cluster.getStatus().errorMessage()).contains("lost or damaged output of stages [1]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneAdvancingRepairMayOutlastTheProgressTimeout(boolean longBatches) {
    cluster.submitJob(
        createChain(200, DETERMINISTIC, DETERMINISTIC).setSetting("progress.timeout_seconds", "3"));
    cluster.completeStagesBelow(2);
    for (long workerId = 1; workerId <= 2; workerId++) {
      cluster.disconnectWorker(workerId);
    }

    for (int round = 0; round < 4; round++) {
      cluster.advanceTime(2000);
      if (longBatches) {
        reportRepairSteps(1 + round);
      } else {
        cluster.reportSuccess(
            cluster.findAssignment(assignment -> assignment.getStageId() == 1).orElseThrow());
      }
    }

    assertThat(cluster.getStatus().state()).isEqualTo(JobState.RUNNING);
  }

  private void reportRepairSteps(long stepCount) {
    for (Assignment assignment : List.copyOf(cluster.assignments)) {
      if (assignment.getStageId() == 1) {
        cluster.reportProgress(assignment, 0, stepCount);
      }
    }
  }

  @Test
  void chargesOneOutageOnceF13() {
    ManualCluster large = new ManualCluster(10);
    large.submitJob(createChain(200, RANDOM, DETERMINISTIC).setSetting("rollback.limit", "1"));
    // Each worker's death is noticed only after the new attempt has accepted a batch from it.
    for (long workerId = 1; workerId <= 6; workerId++) {
      large.completeBatches(
          assignment -> assignment.getBatch().stage().attempt() < large.getStage(1).attemptCount());
      large.reportSuccess(large.getAssignmentOn(workerId));
      large.disconnectWorker(workerId);
      large.reportUnreachableSource(large.getAssignmentOn(10), workerId);
    }
    large.completeBatches(_ -> true);
    large.completeCommit();

    assertThat(large.getStatus().state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(large.getStatus().rollbackCount()).isEqualTo(6);
  }

  @Test
  void commitsEachPlannedTaskExactlyOnceF15() {
    cluster.submitJob(createChain(1009, DETERMINISTIC));
    cluster.reportSuccess(cluster.assignments.getLast());
    cluster.killWorker(1);
    cluster.completeBatches(assignment -> assignment.getBatch().tasks().end() < 1009);
    assertThat(cluster.getCommands(Command.RunTransaction.class)).isEmpty();

    cluster.completeBatches(_ -> true);

    assertThat(
            getFiles(cluster.getLastTransaction()).stream()
                .mapToLong(OutputManifest::rowCount)
                .sum())
        .isEqualTo(1009);
  }

  @Test
  void publishesOnlyTheCurrentAttemptsFilesF27() {
    cluster.submitJob(createChain(12, RANDOM, DETERMINISTIC));
    cluster.completeStagesBelow(2);
    Assignment late = cluster.getAssignmentOn(2);
    cluster.killWorker(1);
    cluster.completeBatches(assignment -> !assignment.equals(late));

    cluster.reportSuccess(late);

    assertThat(cluster.getCommands(Command.RunTransaction.class))
        .singleElement()
        .satisfies(
            prepare ->
                assertThat(getFiles(prepare))
                    .hasSize(12)
                    .allMatch(file -> file.uri().contains("attempt=2")));
  }

  @Test
  void aStartedCommitIsNotRolledBack() {
    cluster.submitJob(createTwoCommits("never"));
    cluster.completeBatches(_ -> true);

    cluster.killWorker(1);
    cluster.completeBatches(_ -> true);
    cluster.completeCommit();

    assertThat(cluster.getRecords(LogRecord.RolledBack.class)).isEmpty();
    assertThat(cluster.getStatus().errorCode()).isEqualTo(ErrorCode.CONSUMER_ALREADY_COMMITTED);
  }

  private static List<OutputManifest> getFiles(Command.RunTransaction run) {
    return ((TableUpdate.DataChange) run.updates().getFirst()).files().manifests();
  }

  @Test
  void doesNotRollBackOutputThatNoTaskWillRead() {
    cluster.submitJob(createChain(12, RANDOM, DETERMINISTIC));
    cluster.completeBatches(_ -> true);

    cluster.killWorker(1);
    cluster.completeCommit();

    assertThat(cluster.getStatus().state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(cluster.getStatus().rollbackCount()).isZero();
  }
}
