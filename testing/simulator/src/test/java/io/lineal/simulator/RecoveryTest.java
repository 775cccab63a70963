package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static io.lineal.core.plan.Determinism.RANDOM;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobState;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.SegmentSource;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.plan.Determinism;
import io.lineal.core.task.TaskRange;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.simulator.ManualCluster.Assignment;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Failure detection, repairs, checkpoints, speculation, draining and failover. */
class RecoveryTest {
  private final ManualCluster cluster = new ManualCluster(4);

  private void submitTwoStages(Determinism producerClass, String checkpointMode) {
    StageGraphBuilder plan = new StageGraphBuilder(320).setSetting("checkpoint", checkpointMode);
    plan.addStage(producerClass);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);
  }

  /** The outage makes {@code checkpoint=auto} copy the stage from its first batch. */
  private void submitRandomStageAfterOutage(StageGraphBuilder plan) {
    cluster.killWorker(cluster.addWorker());
    submitRandomStage(plan);
  }

  private void submitRandomStage(StageGraphBuilder plan) {
    plan.addStage(RANDOM);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);
    cluster.advanceTime(250);
  }

  private int countAcceptedTasks(String workerId) {
    return cluster.getRecords(LogRecord.BatchAccepted.class).stream()
        .filter(record -> record.workerId().equals(workerId))
        .mapToInt(record -> record.report().batch().tasks().getTaskCount())
        .sum();
  }

  @Test
  void recomputesOnlyTheLostTasksWithoutWaitingForSlots() {
    submitTwoStages(DETERMINISTIC, "never");
    cluster.completeStagesBelow(2);
    int lostTaskCount = countAcceptedTasks("w1");

    cluster.disconnectWorker(1);

    assertThat(cluster.assignments.stream().filter(assignment -> assignment.getStageId() == 1))
        .allMatch(repair -> repair.run().immediate())
        .extracting(Assignment::workerId)
        .containsExactlyInAnyOrder(2L, 3L, 4L);
    cluster.completeBatches(_ -> true);
    assertThat(cluster.getStage(1).recomputedTaskCount()).isEqualTo(lostTaskCount);
    assertThat(cluster.getAttemptCounts()).containsExactly(1, 1);
  }

  @ParameterizedTest
  @CsvSource({"1,2", "1,3", "2,3", "3,4", "1,4"})
  void peerCopiesOfARandomStageSurviveAnyTwoLosses(long firstWorkerId, long secondWorkerId) {
    submitRandomStageAfterOutage(
        new StageGraphBuilder(320).setSetting("checkpoint.target", "peer"));
    cluster.completeStagesBelow(2);
    cluster.completePeerCopies();
    assertThat(cluster.getStage(1).completedTaskCount()).isEqualTo(320);
    assertThat(cluster.getMessages(CoordinatorMessage.CheckpointSegments.class)).isEmpty();

    cluster.disconnectWorker(firstWorkerId);
    cluster.killWorker(secondWorkerId);
    cluster.completeBatches(_ -> true);

    assertThat(cluster.getStatus().rollbackCount()).isZero();
    assertThat(cluster.getStage(2).completedTaskCount()).isEqualTo(320);
    assertThat(cluster.getMessages(CoordinatorMessage.CheckpointSegments.class)).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({"auto", "store"})
  void checkpointAlwaysSurvivesTheLossOfAllWorkers(String target) {
    submitRandomStage(
        new StageGraphBuilder(320)
            .setSetting("checkpoint", "always")
            .setSetting("checkpoint.target", target));
    cluster.completeStagesBelow(2);
    cluster.completePeerCopies();
    cluster.completeCheckpoints();
    assertThat(cluster.getStage(1).completedTaskCount()).isEqualTo(320);

    LongStream.rangeClosed(1, 4).forEach(cluster::killWorker);
    cluster.addWorker();
    cluster.completePeerCopies();
    cluster.completeBatches(_ -> true);

    assertThat(cluster.getStatus().rollbackCount()).isZero();
    assertThat(cluster.getStage(2).completedTaskCount()).isEqualTo(320);
  }

  @ParameterizedTest
  @CsvSource({"checkpoint.target, auto", "checkpoint.target, store", "rollback.limit, 0"})
  void lastRandomBatchesWaitForLateUploads(String key, String value) {
    // On 20 workers, a short job copies its random stage without an earlier outage.
    LongStream.range(0, 16).forEach(_ -> cluster.addWorker());
    submitRandomStage(new StageGraphBuilder(320).setSetting(key, value));
    cluster.reportSuccess(cluster.assignments.getFirst());
    cluster.completeCheckpoints();
    int copiedTaskCount = cluster.getStage(1).completedTaskCount();

    cluster.completeBatches(_ -> true);
    cluster.advanceTime(5000);

    assertThat(cluster.getStage(1).completedTaskCount()).isEqualTo(copiedTaskCount);
    cluster.completeCheckpoints();
    assertThat(cluster.getStage(1).completedTaskCount()).isEqualTo(320);
  }

  @Test
  void deterministicJobCopiesToTheStoreAfterRecomputingMoreThanAWholeStage() {
    StageGraphBuilder plan =
        new StageGraphBuilder(320)
            .setSetting("checkpoint", "always")
            .setSetting("checkpoint.target", "peer");
    plan.addStage(DETERMINISTIC);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);

    for (long firstWorkerId : new long[] {1, 5}) {
      assertThat(completeProducerAndCountStoreCopies()).isZero();
      LongStream.range(firstWorkerId, firstWorkerId + 4).forEach(cluster::pauseWorker);
      cluster.advanceTime(60_000);
      LongStream.range(0, 4).forEach(_ -> cluster.addWorker());
    }

    assertThat(completeProducerAndCountStoreCopies()).isPositive();
    assertThat(cluster.getStage(1).recomputedTaskCount()).isEqualTo(640);
  }

  private int completeProducerAndCountStoreCopies() {
    int earlierCount = cluster.getMessages(CoordinatorMessage.CheckpointSegments.class).size();
    cluster.completeStagesBelow(2);
    return cluster.getMessages(CoordinatorMessage.CheckpointSegments.class).size() - earlierCount;
  }

  @Test
  void acceptsARandomBatchOnlyAfterItsCheckpoint() {
    submitTwoStages(RANDOM, "always");
    cluster.completeBatches(_ -> true);
    assertThat(cluster.getStage(1).completedTaskCount()).isZero();

    cluster.completeCheckpoints();
    cluster.killWorker(1);
    cluster.completeBatches(_ -> true);

    assertThat(cluster.getStage(2).completedTaskCount()).isEqualTo(320);
    assertThat(cluster.getStage(1).recomputedTaskCount()).isZero();
    assertThat(cluster.getStatus().rollbackCount()).isZero();
  }

  @Test
  void restoresALostWorkersCheckpointsAndRepeatsAFailedRestoreAfterALease() {
    submitTwoStages(DETERMINISTIC, "always");
    cluster.completeStagesBelow(2);
    cluster.completeCheckpoints();
    cluster.killWorker(1);
    List<Command.SendMessage> restores = listRestores();
    assertThat(restores).isNotEmpty();

    for (Command.SendMessage restore : restores) {
      BatchId segment = ((CoordinatorMessage.CopySegment) restore.message()).segment();
      cluster.sendMessage(
          restore.connectionIds().getFirst(), new WorkerMessage.CopyFinished(segment, false));
    }
    cluster.advanceTime(9000);
    assertThat(listRestores()).hasSameSizeAs(restores);
    cluster.advanceTime(2000);

    assertThat(listRestores()).hasSize(2 * restores.size());
  }

  private List<Command.SendMessage> listRestores() {
    return cluster.getCommands(Command.SendMessage.class).stream()
        .filter(
            send ->
                send.message() instanceof CoordinatorMessage.CopySegment copy
                    && copy.source() == null)
        .toList();
  }

  @Test
  void afterOutagesEvenTheFirstRandomBatchWaitsForItsCopy() {
    for (int outage = 0; outage < 2; outage++) {
      cluster.killWorker(cluster.addWorker());
    }
    submitTwoStages(RANDOM, "auto");
    cluster.advanceTime(250);

    cluster.completeBatches(_ -> true);

    assertThat(cluster.getStage(1).completedTaskCount()).isZero();
    cluster.completeCheckpoints();
    assertThat(cluster.getStage(1).completedTaskCount()).isEqualTo(320);
  }

  @Test
  void checkpointsAShortJobOnlyAfterARollback() {
    submitTwoStages(RANDOM, "auto");
    cluster.completeStagesBelow(2);
    assertThat(cluster.getMessages(CoordinatorMessage.CheckpointSegments.class)).isEmpty();

    cluster.killWorker(1);
    cluster.completeBatches(_ -> true);
    cluster.completeCheckpoints();
    cluster.killWorker(2);

    assertThat(cluster.getStatus().rollbackCount()).isEqualTo(1);
    assertThat(cluster.getStage(1).completedTaskCount()).isEqualTo(320);
  }

  @Test
  void checkpointsALongJobFromItsStart() {
    StageGraphBuilder plan = StageGraphBuilder.createAttributionJob(320);
    plan.getStage(1).setEstimatedBytes(30L << 40);
    cluster.setBatchNanos(3_600_000_000_000L);
    cluster.submitJob(plan);

    cluster.reportSuccess(cluster.getAssignmentOn(1));
    cluster.advanceTime(1000);

    assertThat(cluster.getCommands(Command.SendMessage.class))
        .extracting(Command.SendMessage::message)
        .anyMatch(CoordinatorMessage.CheckpointSegments.class::isInstance);
  }

  @Test
  void aPauseBelowTheLossTimeoutCausesNoRollback() {
    submitTwoStages(RANDOM, "never");
    cluster.completeStagesBelow(2);
    cluster.pauseWorker(1);
    cluster.advanceTime(9000);
    assertThat(cluster.getWorkerStates())
        .containsExactly("SUSPECTED", "ACTIVE", "ACTIVE", "ACTIVE");

    cluster.resumeWorker(1);
    cluster.advanceTime(250);
    cluster.completeBatches(_ -> true);

    assertThat(cluster.getStage(2).completedTaskCount()).isEqualTo(320);
    assertThat(cluster.getStatus().rollbackCount()).isZero();
  }

  @Test
  void aPauseOfTheLeaderLosesNoWorker() {
    cluster.pauseLeader(60_000);

    assertThat(cluster.getWorkerStates()).hasSize(4).containsOnly("ACTIVE");
  }

  @Test
  void readersSeeOnlyTheAcceptedDuplicateF18() {
    submitTwoStages(RANDOM, "never");
    Assignment straggler = cluster.assignments.getFirst();
    cluster.completeBatches(assignment -> !assignment.equals(straggler));
    cluster.advanceTime(4000);
    Assignment duplicate = cluster.assignments.getLast();
    assertThat(duplicate.getBatch().tasks()).isEqualTo(straggler.getBatch().tasks());
    assertThat(duplicate.workerId()).isNotEqualTo(straggler.workerId());

    cluster.reportSuccess(duplicate);
    cluster.reportSuccess(straggler);

    assertThat(cluster.getMessages(CoordinatorMessage.CancelBatch.class))
        .containsExactly(new CoordinatorMessage.CancelBatch(straggler.getBatch()));
    assertThat(
            cluster.getMessages(CoordinatorMessage.UpdateSegments.class).stream()
                .flatMap(update -> update.sources().stream())
                .flatMap(source -> source.segments().stream())
                .map(SegmentSource.Segment::executionId))
        .contains(duplicate.getBatch().executionId())
        .doesNotContain(straggler.getBatch().executionId());
  }

  @Test
  void identitiesDifferAcrossAttemptsAndLeadersF19() {
    submitTwoStages(RANDOM, "never");
    cluster.completeStagesBelow(2);
    cluster.killWorker(1);
    cluster.assignments.clear();
    cluster.replaceLeader();
    cluster.registerWorker(2);
    cluster.advanceTime(500);
    cluster.completeBatches(_ -> true);

    List<CoordinatorMessage.RunBatch> runs = cluster.getMessages(CoordinatorMessage.RunBatch.class);
    assertThat(runs).extracting(run -> run.batch().executionId()).doesNotHaveDuplicates();
    Map<Long, Set<StageAttempt>> attemptsByTag =
        runs.stream()
            .collect(
                Collectors.groupingBy(
                    CoordinatorMessage.RunBatch::stageAttemptId,
                    Collectors.mapping(run -> run.batch().stage(), Collectors.toSet())));
    assertThat(attemptsByTag.values()).hasSize(4).allMatch(attempts -> attempts.size() == 1);
  }

  @Test
  void aRepeatedReportChangesNothingF23() {
    submitTwoStages(RANDOM, "never");
    Assignment assignment = cluster.assignments.getFirst();
    cluster.reportSuccess(assignment);
    int recordCount = cluster.log.size();
    int commandCount = cluster.commands.size();

    cluster.reportSuccess(assignment);

    assertThat(cluster.log).hasSize(recordCount);
    assertThat(cluster.commands).hasSize(commandCount);
  }

  @Test
  void aNewLeaderAdoptsSegmentsAndRunningBatchesF14() {
    submitTwoStages(RANDOM, "never");
    cluster.completeStagesBelow(2);
    cluster.reportSuccess(cluster.assignments.getFirst());

    cluster.replaceLeader();
    LongStream.rangeClosed(1, 3).forEach(cluster::registerWorker);
    cluster.advanceTime(2500);
    cluster.registerWorker(4);
    cluster.advanceTime(1000);
    cluster.completeBatches(_ -> true);
    cluster.completeCommit();

    assertThat(cluster.getStatus().state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(
            cluster.getMessages(CoordinatorMessage.RunBatch.class).stream()
                .mapToInt(run -> run.batch().tasks().getTaskCount())
                .sum())
        .isEqualTo(2 * 320);
  }

  @Test
  void aNewLeaderWaitsWhileHoldersKeepRegistering() {
    submitTwoStages(RANDOM, "never");
    cluster.completeStagesBelow(2);

    cluster.replaceLeader();
    cluster.advanceTime(2000);
    for (long workerId = 1; workerId <= 4; workerId++) {
      cluster.advanceTime(750);
      cluster.registerWorker(workerId);
    }
    cluster.advanceTime(2000);

    assertThat(cluster.getStatus().rollbackCount()).isZero();
  }

  @Test
  void aNewLeaderRollsBackAfterTheRegistrationTimeoutF14() {
    submitTwoStages(RANDOM, "never");
    cluster.completeStagesBelow(2);
    cluster.reportSuccess(cluster.assignments.getFirst());

    cluster.replaceLeader();
    LongStream.rangeClosed(1, 3).forEach(cluster::registerWorker);
    cluster.advanceTime(3000);

    assertThat(cluster.getAttemptCounts()).containsExactly(2, 2);
    assertThat(cluster.getStage(2).completedTaskCount()).isZero();
  }

  @Test
  void aDrainingWorkerExitsOnceItsSegmentsAreCopied() {
    submitTwoStages(RANDOM, "auto");
    cluster.completeStagesBelow(2);
    cluster.sendMessage(1, new WorkerMessage.Draining());
    cluster.completeBatches(assignment -> assignment.workerId() == 1);
    cluster.advanceTime(1000);
    assertThat(cluster.getMessages(CoordinatorMessage.Shutdown.class)).isEmpty();

    cluster.completeCheckpoints();
    cluster.advanceTime(1000);

    assertThat(cluster.getMessages(CoordinatorMessage.Shutdown.class)).hasSize(1);
    cluster.killWorker(1);
    cluster.completeBatches(_ -> true);
    assertThat(cluster.getAttemptCounts()).containsExactly(1, 1);
  }

  @Test
  void aTaskThatKillsItsWorkersFailsTheJob() {
    submitTwoStages(DETERMINISTIC, "never");
    Predicate<Assignment> isPoison =
        assignment -> assignment.getBatch().tasks().overlaps(new TaskRange(77, 78));
    for (int round = 0; round < 10; round++) {
      cluster.completeBatches(isPoison.negate());
      cluster.addWorker();
      cluster.killWorker(cluster.findAssignment(isPoison).orElseThrow().workerId());
    }

    assertThat(cluster.getStatus().errorCode()).isEqualTo(ErrorCode.TASK_RETRY_LIMIT_EXCEEDED);
    assertThat(cluster.getStatus().errorMessage())
        .contains("10 workers", "tasks 77 to 77 of stage 1");
  }

  @ParameterizedTest
  @CsvSource({
    "OUT_OF_MEMORY, OUT_OF_MEMORY",
    "INTERNAL, TASK_RETRY_LIMIT_EXCEEDED",
    "DIVIDE_BY_ZERO, DIVIDE_BY_ZERO",
    "STORE_UNAVAILABLE,",
    "DISK_FULL,"
  })
  void theErrorCodeDecidesWhetherRetriesAreCounted(
      ErrorCode code, @Nullable ErrorCode expectedJobCode) {
    submitTwoStages(DETERMINISTIC, "never");
    for (int round = 0; round < 8; round++) {
      cluster.completeBatches(assignment -> assignment.getBatch().tasks().start() > 0);
      cluster
          .findAssignment(_ -> true)
          .ifPresent(assignment -> cluster.reportFailure(assignment, code));
      cluster.advanceTime(1000);
    }

    assertThat(cluster.getStatus().errorCode()).isEqualTo(expectedJobCode);
  }

  @Test
  void freesAStageOnlyOnceItsConsumerIsCheckpointed() {
    StageGraphBuilder plan = new StageGraphBuilder(32).setSetting("checkpoint", "always");
    plan.addStage(DETERMINISTIC);
    plan.addStage(DETERMINISTIC, 1);
    plan.addStage(DETERMINISTIC, 2).writeTable("output", 0);
    cluster.submitJob(plan);
    cluster.completeStagesBelow(2);
    cluster.completeCheckpoints();
    cluster.completeStagesBelow(3);
    assertThat(cluster.getMessages(CoordinatorMessage.FreeSegments.class)).isEmpty();

    cluster.completeCheckpoints();

    assertThat(
            cluster.getMessages(CoordinatorMessage.FreeSegments.class).stream()
                .flatMap(free -> free.segments().stream()))
        .hasSize(cluster.getStage(1).batchCount())
        .allMatch(segment -> segment.stage().stageId() == 1);
  }

  @Test
  void diskPressureEvictsOnlyWhatIsCopiedOrRecomputable() {
    cluster.submitJob(StageGraphBuilder.createAttributionJob(32).setSetting("checkpoint", "never"));
    cluster.completeStagesBelow(5);

    cluster.sendMessage(1, new WorkerMessage.Heartbeat(1 << 30, 0, 0, List.of()));

    assertThat(
            cluster.getMessages(CoordinatorMessage.FreeSegments.class).stream()
                .flatMap(free -> free.segments().stream()))
        .extracting(segment -> segment.stage().stageId())
        .containsOnly(1, 3);
  }
}
