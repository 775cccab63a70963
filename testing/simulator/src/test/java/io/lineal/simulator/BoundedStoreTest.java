package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static io.lineal.core.plan.Determinism.RANDOM;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.FullStoreErrors;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.BatchMetrics;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.task.ExecutionId;
import io.lineal.scheduler.api.CheckpointScope;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.simulator.ManualCluster.Assignment;
import io.lineal.simulator.model.Counter;
import io.lineal.simulator.model.RemovedProtection;
import io.lineal.simulator.model.Simulation;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checkpoints are deleted once nothing can need them, and give way on a full store. */
class BoundedStoreTest {
  private static final String FULL = FullStoreErrors.formatMessage("PUT failed");

  private final ManualCluster cluster = new ManualCluster(4);

  /** A large chain, whose stage 1 is random and whose stage 4 writes. */
  private static StageGraphBuilder createChain(String mode) {
    StageGraphBuilder plan = new StageGraphBuilder(16).setSetting("checkpoint", mode);
    plan.addStage(RANDOM).setEstimatedBytes(1L << 30);
    plan.addStage(DETERMINISTIC, 1);
    plan.addStage(DETERMINISTIC, 2);
    plan.addStage(DETERMINISTIC, 3).writeTable("output", 0);
    return plan;
  }

  private void runUntilStage(int stageId) {
    while (cluster.findAssignment(next -> next.getStageId() == stageId).isEmpty()) {
      cluster.completeStagesBelow(stageId);
      cluster.completeCheckpoints();
    }
  }

  /** Gives a new leader a log in which checkpoint=auto has begun to copy all stages. */
  private void copyAllStagesUntilTheWrite() {
    cluster.submitJob(createChain("auto"));
    cluster.log.add(
        new LogRecord.CheckpointingEnabled(ManualCluster.JOB_ID, CheckpointScope.ALL_STAGES));
    cluster.replaceLeader();
    for (long workerId = 1; workerId <= 4; workerId++) {
      cluster.registerWorker(workerId);
    }
    cluster.advanceTime(5000);
    runUntilStage(4);
    cluster.advanceTime(2000);
  }

  private List<BatchId> listSegments(int stageId) {
    return cluster.getRecords(LogRecord.BatchAccepted.class).stream()
        .map(accepted -> accepted.report().batch())
        .filter(id -> id.stage().stageId() == stageId)
        .toList();
  }

  private List<BatchId> listDeletedCheckpoints(int stageId) {
    Set<ExecutionId> ids =
        cluster.getCommands(Command.DeleteCheckpoints.class).stream()
            .flatMap(command -> command.executionIds().stream())
            .collect(Collectors.toSet());
    return listSegments(stageId).stream().filter(id -> ids.contains(id.executionId())).toList();
  }

  private void refuseWrites(int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      for (Assignment write : List.copyOf(cluster.assignments)) {
        cluster.assignments.remove(write);
        cluster.sendMessage(
            write.workerId(),
            new WorkerMessage.BatchFailed(
                write.getBatch(), ErrorCode.STORE_UNAVAILABLE, FULL, BatchMetrics.ZERO));
      }
      cluster.advanceTime(1000);
    }
  }

  @Test
  void deletesTheCheckpointsThatNoRepairCanNeed() {
    cluster.submitJob(createChain("always"));
    runUntilStage(4);

    cluster.advanceTime(2000);

    assertThat(listDeletedCheckpoints(1)).isEmpty();
    assertThat(listDeletedCheckpoints(2)).isNotEmpty().isEqualTo(listSegments(2));
    assertThat(listDeletedCheckpoints(3)).isEmpty();
  }

  @Test
  void copiesNothingAfterTheLastTask() {
    cluster.submitJob(createChain("always"));
    runUntilStage(3);
    cluster.completeBatches(_ -> true);
    int requestCount = cluster.getMessages(CoordinatorMessage.CheckpointSegments.class).size();

    cluster.sendMessage(1, new WorkerMessage.Draining());
    cluster.advanceTime(2000);

    assertThat(cluster.getMessages(CoordinatorMessage.CancelCheckpoints.class))
        .flatMap(CoordinatorMessage.CancelCheckpoints::segments)
        .containsExactlyInAnyOrderElementsOf(listSegments(3));
    assertThat(cluster.getMessages(CoordinatorMessage.CheckpointSegments.class))
        .hasSize(requestCount);
    assertThat(cluster.getMessages(CoordinatorMessage.Shutdown.class)).hasSize(1);
    assertThat(listDeletedCheckpoints(1)).isEqualTo(listSegments(1));
  }

  @Test
  void aRepeatedReportDoesNotReviveADeletedCheckpoint() {
    copyAllStagesUntilTheWrite();
    refuseWrites(1);
    int recordCount = cluster.getRecords(LogRecord.CheckpointChanged.class).size();

    cluster.completeCheckpoints();

    assertThat(cluster.getRecords(LogRecord.CheckpointChanged.class)).hasSize(recordCount);
  }

  @Test
  void aFullStoreLosesDeterministicCopiesFirst() {
    copyAllStagesUntilTheWrite();

    refuseWrites(20);
    assertThat(listDeletedCheckpoints(3)).isEqualTo(listSegments(3));
    assertThat(listDeletedCheckpoints(1)).isEmpty();

    refuseWrites(30);
    assertThat(listDeletedCheckpoints(1)).isEqualTo(listSegments(1));
  }

  private void refuseLogEntries(int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      cluster.handleEvent(new Event.LogRefused(FULL));
      cluster.advanceTime(1000);
    }
  }

  @Test
  void aRevocationCoversTheRandomCheckpointsOnceTheStoreHasStayedFull() {
    copyAllStagesUntilTheWrite();
    assertThat(cluster.getScheduler().createRevocations())
        .map(record -> ((LogRecord.CheckpointChanged) record).segment())
        .containsExactlyInAnyOrderElementsOf(listSegments(1));

    refuseLogEntries(20);
    assertThat(cluster.getScheduler().listRevokedDeletions()).isEmpty();

    refuseLogEntries(20);
    assertThat(cluster.getScheduler().listRevokedDeletions())
        .flatMap(Command.DeleteCheckpoints::executionIds)
        .containsExactlyInAnyOrderElementsOf(
            listSegments(1).stream().map(BatchId::executionId).toList());

    cluster.advanceTime(11_000);
    assertThat(cluster.getScheduler().listRevokedDeletions()).isEmpty();
  }

  @Test
  void noRevocationCoversTheLastCopyOfANeededSegment() {
    cluster.submitJob(createChain("auto"));
    runUntilStage(2);
    cluster.sendMessage(1, new WorkerMessage.Draining());

    refuseLogEntries(40);

    assertThat(listDeletedCheckpoints(1)).isNotEmpty().hasSizeLessThan(listSegments(1).size());
    assertThat(cluster.getScheduler().listRevokedDeletions()).isEmpty();
  }

  @Test
  void checkpointAlwaysHasNoRevocation() {
    cluster.submitJob(createChain("always"));
    runUntilStage(4);

    refuseLogEntries(40);

    assertThat(cluster.getScheduler().createRevocations()).isEmpty();
    assertThat(cluster.getScheduler().listRevokedDeletions()).isEmpty();
  }

  @Test
  void refusalsBesideSuccessfulWritesKeepTheRandomCopies() {
    copyAllStagesUntilTheWrite();

    for (int round = 0; round < 3; round++) {
      refuseWrites(20);
      while (cluster.assignments.isEmpty()) {
        cluster.advanceTime(250);
      }
      cluster.reportSuccess(cluster.assignments.getFirst());
    }

    assertThat(listDeletedCheckpoints(1)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFullStoreKeepsTheLastCopyOfANeededSegment(boolean isDraining) {
    copyAllStagesUntilTheWrite();
    if (isDraining) {
      cluster.sendMessage(1, new WorkerMessage.Draining());
    } else {
      cluster.killWorker(1);
    }

    cluster.handleEvent(new Event.LogRefused(FULL));

    List<BatchId> expected = new ArrayList<>(listSegments(3));
    assertThat(
            expected.removeAll(
                cluster.getRecords(LogRecord.BatchAccepted.class).stream()
                    .filter(accepted -> accepted.workerId().equals("w1"))
                    .map(accepted -> accepted.report().batch())
                    .toList()))
        .isTrue();
    assertThat(listDeletedCheckpoints(3)).isNotEmpty().isEqualTo(expected);
  }

  @Test
  void checkpointAlwaysWaitsAndNamesTheStore() {
    cluster.submitJob(createChain("always").setSetting("progress.timeout_seconds", "60"));
    runUntilStage(4);

    refuseWrites(70);

    assertThat(listDeletedCheckpoints(1)).isEmpty();
    assertThat(listDeletedCheckpoints(3)).isEmpty();
    assertThat(cluster.getStatus().errorCode()).isEqualTo(ErrorCode.NO_PROGRESS);
    assertThat(cluster.getStatus().errorMessage()).contains("the store is full");
    assertThat(cluster.getStatus().timeline()).anyMatch(event -> event.kind().equals("STORE_FULL"));
  }

  /** Fails the writes of worker 1, and lets the other workers complete them. */
  private boolean isExcludedAfterFailure(String message) {
    runUntilStage(4);
    for (Assignment write : List.copyOf(cluster.assignments)) {
      if (write.workerId() == 1) {
        cluster.assignments.remove(write);
        cluster.sendMessage(
            1,
            new WorkerMessage.BatchFailed(
                write.getBatch(), ErrorCode.STORE_UNAVAILABLE, message, BatchMetrics.ZERO));
      }
    }
    for (int step = 0; step < 40; step++) {
      cluster.completeBatches(next -> next.workerId() != 1);
      cluster.advanceTime(250);
    }
    cluster.completeBatches(_ -> true);
    assertThat(cluster.getCommands(Command.RunTransaction.class)).isNotEmpty();
    return cluster.getStatus().timeline().stream()
        .anyMatch(event -> event.kind().equals("WORKER_EXCLUDED"));
  }

  @Test
  void aFullStoreExcludesNoWorker() {
    cluster.submitJob(createChain("always"));

    assertThat(isExcludedAfterFailure(FULL)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"10000, false", "60000, true"})
  void aResetExcludesItsWorkerOnlyLongAfterAFullStore(long delayMillis, boolean isExcluded) {
    cluster.submitJob(createChain("always"));
    cluster.handleEvent(new Event.LogRefused(FULL));
    cluster.advanceTime(delayMillis);

    assertThat(isExcludedAfterFailure("Connection reset")).isEqualTo(isExcluded);
  }

  /** Such a deletion could overtake the upload of a copy that starts later. */
  @Test
  void aFullStoreDeletesNothingOfAStageThatIsNotCopied() {
    StageGraphBuilder plan = new StageGraphBuilder(16).setSetting("checkpoint", "auto");
    plan.addStage(DETERMINISTIC);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);
    runUntilStage(2);

    refuseLogEntries(1);

    assertThat(cluster.getMessages(CoordinatorMessage.CheckpointSegments.class)).isEmpty();
    assertThat(listSegments(1)).isNotEmpty();
    assertThat(listDeletedCheckpoints(1)).isEmpty();
  }

  /** The random stage alone fills the store, which never grows. */
  @ParameterizedTest
  @ValueSource(ints = {1, 8, 16})
  void aJobSucceedsOnAStoreWithoutRoomForItsCheckpoints(int capacityTaskCount) {
    for (long seed = 0; seed < 20; seed++) {
      Simulation simulation = new Simulation(seed, 3, 2, RemovedProtection.NONE, true);
      simulation.getStoreCapacity().setLimit(capacityTaskCount, false);
      simulation.submitJob(createChain("auto").buildPlan());

      simulation.runToCompletion();

      assertThat(simulation.getCount(Counter.FULL_STORE)).isPositive();
      assertThat(simulation.getCount(Counter.SUCCEEDED_JOB)).isOne();
      assertThat(simulation.getCount(Counter.WORKER_EXCLUDED)).isZero();
    }
  }

  /** Only a deletion that does not wait for its record lets the log continue. */
  @Test
  void aJobSucceedsAfterItsDeterministicCopiesHaveBlockedTheLog() {
    StageGraphBuilder plan = new StageGraphBuilder(16).setSetting("checkpoint", "auto");
    plan.addStage(DETERMINISTIC);
    plan.addStage(DETERMINISTIC, 1);
    plan.addStage(DETERMINISTIC, 2).writeTable("output", 0);
    long refusalCount = 0;
    for (long seed = 0; seed < 20; seed++) {
      Simulation simulation = new Simulation(seed, 3, 2, RemovedProtection.NONE, true);
      simulation.getStoreCapacity().setLimit(6, true);
      simulation.submitJob(plan.buildPlan()).setTaskMillis(500);
      simulation.getLoop().runFor(2000);
      simulation.getWorkers().getFirst().damageSegments(1);

      simulation.runToCompletion();

      assertThat(simulation.getCount(Counter.SUCCEEDED_JOB)).isOne();
      refusalCount += simulation.getCount(Counter.FULL_STORE);
    }
    assertThat(refusalCount).isPositive();
  }
}
