package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static io.lineal.core.plan.Determinism.RANDOM;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.BatchProgress;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.plan.Determinism;
import io.lineal.scheduler.api.Command;
import io.lineal.simulator.ManualCluster.Assignment;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Some workers get no answer from the store, or the leader does not yet know the holders. */
class StoreOutageTest {
  private record Restore(long workerId, BatchId segment) {}

  private final ManualCluster cluster = new ManualCluster(12);
  private String prefetchMode = "auto";

  private void submitTwoStages(Determinism producerClass) {
    StageGraphBuilder plan =
        new StageGraphBuilder(960)
            .setSetting("checkpoint", "always")
            .setSetting("shuffle.prefetch", prefetchMode);
    plan.addStage(producerClass);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);
  }

  private void completeCheckpointedProducer() {
    submitTwoStages(DETERMINISTIC);
    cluster.completeStagesBelow(2);
    cluster.completeCheckpoints();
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

  private void finishRestore(Restore restore) {
    cluster.sendMessage(
        restore.workerId(), new WorkerMessage.CopyFinished(restore.segment(), true));
  }

  private void finishUploadsAbove(long lastCutWorkerId) {
    for (Command.SendMessage send : cluster.getCommands(Command.SendMessage.class)) {
      long workerId = send.connectionIds().getFirst();
      if (workerId > lastCutWorkerId
          && send.message() instanceof CoordinatorMessage.CheckpointSegments request) {
        request
            .segments()
            .forEach(
                id -> cluster.sendMessage(workerId, new WorkerMessage.CheckpointSucceeded(id)));
      }
    }
  }

  /** The workers above {@code lastCutWorkerId} answer every batch, upload and restore. */
  private void runHealthyWorkers(long lastCutWorkerId, long durationMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 250) {
      cluster.answerCancellations();
      cluster.completeBatches(
          batch -> batch.workerId() > lastCutWorkerId || batch.getStageId() == 1);
      finishUploadsAbove(lastCutWorkerId);
      listRestores().stream()
          .filter(restore -> restore.workerId() > lastCutWorkerId)
          .forEach(this::finishRestore);
      cluster.advanceTime(250);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 4, 6, 9})
  void healthyWorkersFinishTheUploadsAndWritesOfAnyShareOfTheWorkers(long cutWorkerCount) {
    submitTwoStages(RANDOM);

    runHealthyWorkers(cutWorkerCount, 30_000);

    assertThat(cluster.getStage(2).completedTaskCount()).isEqualTo(960);
  }

  /** A cancelled batch keeps its position until its upload has timed out. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4, 9})
  void aBatchThatStartedBesideAHangingUploadRunsElsewhere(int cutWorkerCount) {
    StageGraphBuilder plan =
        new StageGraphBuilder(960)
            .setSetting("checkpoint", "never")
            .setSetting("shuffle.prefetch", "always");
    plan.addStage(DETERMINISTIC);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);
    cluster.completeStagesBelow(2);
    List<Assignment> batches =
        cluster.assignments.stream().filter(batch -> batch.workerId() <= cutWorkerCount).toList();
    assertThat(batches).as("two slots and a queue position").hasSize(3 * cutWorkerCount);
    batches.forEach(batch -> cluster.reportProgress(batch, 0, 1));

    for (long elapsedMillis = 0; elapsedMillis < 30_000; elapsedMillis += 250) {
      cluster.completeBatches(batch -> batch.workerId() > cutWorkerCount);
      cluster.advanceTime(250);
    }

    assertThat(cluster.getStage(2).completedTaskCount()).isEqualTo(960);
  }

  /** All workers are idle and have succeeded in the first stage, but only four have uploaded. */
  @Test
  void onlyAWorkerWithTheStoreRepeatsABatchThatWaitsForIt() {
    StageGraphBuilder plan = new StageGraphBuilder(1).setSetting("checkpoint", "always");
    plan.addStage(DETERMINISTIC).setTaskCount(400);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);
    cluster.completeStagesBelow(2);
    finishUploadsAbove(8);
    Assignment waiting = cluster.assignments.getFirst();

    for (long elapsedMillis = 0; elapsedMillis < 3000; elapsedMillis += 250) {
      reportStoreWait(waiting, elapsedMillis);
      cluster.advanceTime(250);
    }

    assertThat(cluster.assignments)
        .filteredOn(batch -> !batch.equals(waiting))
        .singleElement()
        .matches(duplicate -> duplicate.workerId() > 8);
  }

  /** Their slowdown is the median, so it keeps no batch away from them. */
  @Test
  void workersThatAreOvertakenTwiceWhileTheyWaitForTheStoreGetNoBatch() {
    StageGraphBuilder plan = new StageGraphBuilder(960).setSetting("checkpoint", "never");
    plan.addStage(DETERMINISTIC);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);
    cluster.completeStagesBelow(2);
    for (long elapsedMillis = 0; elapsedMillis < 9000; elapsedMillis += 250) {
      for (Assignment batch : List.copyOf(cluster.assignments)) {
        if (batch.workerId() <= 8) {
          reportStoreWait(batch, elapsedMillis);
        }
      }
      cluster.advanceTime(250);
      cluster.completeBatches(batch -> batch.workerId() > 8);
      cluster.answerCancellations();
    }
    assertThat(cluster.getStage(2).completedTaskCount()).isEqualTo(960);

    cluster.submitJob("next", plan);

    assertThat(cluster.assignments).isNotEmpty().noneMatch(batch -> batch.workerId() <= 8);
  }

  private void reportStoreWait(Assignment batch, long waitMillis) {
    BatchProgress.StoreWait wait =
        new BatchProgress.StoreWait("s3://output#0", waitMillis * 1_000_000, false);
    BatchProgress progress =
        new BatchProgress(batch.getBatch().executionId(), 0, 0, List.of(), wait);
    cluster.sendMessage(
        batch.workerId(), new WorkerMessage.Heartbeat(0, Long.MAX_VALUE, 0, List.of(progress)));
  }

  @Test
  void anotherWorkerRepeatsALateRestore() {
    completeCheckpointedProducer();
    LongStream.rangeClosed(7, 12).forEach(cluster::pauseWorker);

    for (int heartbeat = 0; heartbeat < 16; heartbeat++) {
      cluster.advanceTime(250);
      listRestores().stream()
          .filter(restore -> restore.workerId() != 1)
          .forEach(this::finishRestore);
    }

    Map<Boolean, List<BatchId>> segmentsByCut =
        listRestores().stream()
            .collect(
                Collectors.partitioningBy(
                    restore -> restore.workerId() == 1,
                    Collectors.mapping(Restore::segment, Collectors.toList())));
    assertThat(segmentsByCut.get(true)).isNotEmpty().isSubsetOf(segmentsByCut.get(false));
    assertThat(segmentsByCut.get(false)).doesNotHaveDuplicates();
  }

  @Test
  void aUniformlySlowStoreGetsNoSecondRestore() {
    completeCheckpointedProducer();
    LongStream.rangeClosed(7, 12).forEach(cluster::pauseWorker);

    cluster.advanceTime(30_000);

    assertThat(listRestores()).extracting(Restore::segment).isNotEmpty().doesNotHaveDuplicates();
  }

  @Test
  void aNewLeaderRunsNoReaderOfManyCheckpointsWithoutAHolder() {
    completeCheckpointedProducer();
    Assignment fetching = cluster.getAssignmentOn(1);
    Assignment computing = cluster.getAssignmentOn(2);
    Assignment finished = cluster.getAssignmentOn(3);
    cluster.replaceLeader();
    LongStream.rangeClosed(1, 6).forEach(cluster::registerWorker);
    int batchCount = cluster.getMessages(CoordinatorMessage.RunBatch.class).size();

    cluster.advanceTime(500);
    cluster.reportProgress(fetching, 0, 0);
    cluster.reportProgress(computing, 0, 1);
    cluster.reportSuccess(finished);
    cluster.advanceTime(250);

    assertThat(cluster.getMessages(CoordinatorMessage.RunBatch.class)).hasSize(batchCount);
    assertThat(cluster.getMessages(CoordinatorMessage.CancelBatch.class))
        .containsExactly(new CoordinatorMessage.CancelBatch(fetching.getBatch()));

    cluster.assignments.removeIf(batch -> batch.workerId() > 6);
    runHealthyWorkers(0, 5000);
    assertThat(cluster.getStage(2).completedTaskCount()).isEqualTo(960);
  }

  /** Returns the restores of the segments of six workers, which are too many for direct reads. */
  private List<Restore> startRestoresUnderNewLeader() {
    completeCheckpointedProducer();
    cluster.assignments.clear();
    cluster.replaceLeader();
    LongStream.rangeClosed(1, 6).forEach(cluster::registerWorker);
    cluster.advanceTime(3000);
    assertThat(listRestores()).hasSizeGreaterThan(16);
    return listRestores();
  }

  @Test
  void noReaderStartsBeforeTheLastTimelyRestore() {
    for (Restore restore : startRestoresUnderNewLeader()) {
      assertThat(cluster.assignments).isEmpty();
      finishRestore(restore);
      cluster.pauseLeader(20);
    }

    assertThat(cluster.assignments).isNotEmpty();
  }

  @Test
  void readersStartWhileAFewLateRestoresRemain() {
    startRestoresUnderNewLeader().stream().skip(3).forEach(this::finishRestore);

    cluster.advanceTime(1000);

    assertThat(cluster.assignments).isNotEmpty();
  }

  /** Readers that the segment list sends to the silent holder make no request to the store. */
  @Test
  void aSilentHolderStaysListedUntilTheLastTimelyRestore() {
    completeCheckpointedProducer();
    LongStream.rangeClosed(7, 12).forEach(cluster::pauseWorker);
    cluster.advanceTime(750);
    assertThat(listRestores()).hasSizeGreaterThan(16);

    for (Restore restore : listRestores()) {
      finishRestore(restore);
      cluster.pauseLeader(20);
    }

    assertThat(cluster.getMessages(CoordinatorMessage.UpdateSegments.class))
        .flatExtracting(CoordinatorMessage.UpdateSegments::sources)
        .noneMatch(source -> source.worker() == null);
  }

  @Test
  void noOwnerStartsABatchBeforeTheLastTimelyRestore() {
    prefetchMode = "always";
    completeCheckpointedProducer();
    LongStream.rangeClosed(7, 12).forEach(cluster::disconnectWorker);
    cluster.advanceTime(250);
    cluster.answerCancellations();
    cluster.advanceTime(250);
    List<Restore> restores = listRestores().stream().filter(next -> next.workerId() < 7).toList();
    assertThat(restores).hasSizeGreaterThan(16);

    for (Restore restore : restores) {
      assertThat(cluster.assignments).isEmpty();
      finishRestore(restore);
      cluster.pauseLeader(20);
    }

    assertThat(cluster.assignments).isNotEmpty();
  }
}
