package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static io.lineal.core.plan.Determinism.RANDOM;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.SegmentSource;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.plan.Determinism;
import io.lineal.scheduler.api.Command;
import io.lineal.simulator.ManualCluster.Assignment;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The copies of a new leader's first job, and the work that continues through a loss. */
class LossIsolationTest {
  private static final int TASK_COUNT = 320;
  private static final long LARGE_STAGE_BYTES = 1L << 30;

  private final ManualCluster cluster = new ManualCluster(4);

  private static StageGraphBuilder createPlan(Determinism producerClass, String checkpointMode) {
    StageGraphBuilder plan =
        new StageGraphBuilder(TASK_COUNT).setSetting("checkpoint", checkpointMode);
    plan.addStage(producerClass).setEstimatedBytes(LARGE_STAGE_BYTES);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    return plan;
  }

  @Test
  void theRandomStageOfALargeFirstJobSurvivesAllWorkers() {
    cluster.submitJob(createPlan(RANDOM, "auto"));
    cluster.completeBatches(_ -> true);
    assertThat(cluster.getStage(1).completedTaskCount()).isZero();
    cluster.completeCheckpoints();

    LongStream.rangeClosed(1, 4).forEach(cluster::killWorker);
    cluster.addWorker();
    cluster.advanceTime(250);
    cluster.completePeerCopies();
    cluster.completeBatches(_ -> true);

    assertThat(cluster.getStage(2).completedTaskCount()).isEqualTo(TASK_COUNT);
    assertThat(cluster.getStatus().rollbackCount()).isZero();
  }

  @Test
  void aSuccessorAcceptsNoRandomBatchWithoutItsCopy() {
    cluster.submitJob(createPlan(RANDOM, "auto"));
    cluster.replaceLeader();
    LongStream.rangeClosed(1, 4).forEach(cluster::registerWorker);
    cluster.advanceTime(500);

    cluster.completeBatches(_ -> true);

    assertThat(cluster.getStage(1).completedTaskCount()).isZero();
    cluster.completeCheckpoints();
    assertThat(cluster.getStage(1).completedTaskCount()).isEqualTo(TASK_COUNT);
  }

  @Test
  void aLoneWorkerCopiesNothing() {
    ManualCluster standalone = new ManualCluster(1);
    standalone.submitJob(createPlan(RANDOM, "auto"));

    standalone.completeBatches(_ -> true);

    assertThat(standalone.getStage(2).completedTaskCount()).isEqualTo(TASK_COUNT);
    assertThat(standalone.getMessages(CoordinatorMessage.CheckpointSegments.class)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"320, false", "25, true"})
  void onlyAStagesLastTasksStartDuringManyRestores(int pendingTaskCount, boolean expectedStart) {
    List<Assignment> readers = silenceHolderOfManyCheckpoints(pendingTaskCount);

    readers.forEach(cluster::reportSuccess);

    assertThat(cluster.assignments.stream().anyMatch(next -> next.workerId() != 1))
        .isEqualTo(expectedStart);
  }

  /** Returns the readers on the other workers, which ran when worker 1 fell silent. */
  private List<Assignment> silenceHolderOfManyCheckpoints(int pendingTaskCount) {
    StageGraphBuilder plan = createPlan(DETERMINISTIC, "always");
    plan.getStage(1).setEstimatedBytes(1L << 40);
    cluster.submitJob(plan);
    cluster.completeStagesBelow(2);
    cluster.completeCheckpoints();
    cluster.advanceTime(1500);
    cluster.completeBatches(
        _ ->
            TASK_COUNT
                    - cluster.getStage(2).completedTaskCount()
                    - cluster.getStage(2).runningTaskCount()
                > pendingTaskCount);
    List<Assignment> readers =
        cluster.assignments.stream().filter(next -> next.workerId() != 1).toList();

    cluster.pauseWorker(1);
    cluster.advanceTime(12_000);
    return readers;
  }

  @Test
  void readersWaitForASilentHoldersRestoresAndKeepTheirInput() {
    List<Assignment> readers = silenceHolderOfManyCheckpoints(TASK_COUNT);

    assertThat(cluster.getMessages(CoordinatorMessage.CopySegment.class)).hasSizeGreaterThan(16);
    assertThat(cluster.assignments).containsAll(readers);
    assertThat(listSources()).allMatch(source -> source.worker() != null);
  }

  @ParameterizedTest
  @CsvSource({"8, true", "100, false"})
  void readersOfAFewRestoredSegmentsUseTheStoreOnlyOnASmallCluster(
      int workerCount, boolean expectedDirectReads) {
    ManualCluster sized = new ManualCluster(workerCount);
    StageGraphBuilder plan =
        new StageGraphBuilder(100 * workerCount).setSetting("checkpoint", "always");
    plan.addStage(DETERMINISTIC).setTaskCount(2 * workerCount);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    sized.submitJob(plan);
    sized.completeStagesBelow(2);
    sized.completeCheckpoints();

    sized.pauseWorker(1);
    sized.advanceTime(1250);

    assertThat(sized.getMessages(CoordinatorMessage.CopySegment.class)).hasSizeBetween(2, 4);
    assertThat(
            sized.getMessages(CoordinatorMessage.UpdateSegments.class).stream()
                .flatMap(update -> update.sources().stream())
                .anyMatch(source -> source.worker() == null))
        .isEqualTo(expectedDirectReads);
  }

  @Test
  void readersGetTheCheckpointsOnceTheRestoresHaveFailed() {
    silenceHolderOfManyCheckpoints(TASK_COUNT);

    for (Command.SendMessage send : cluster.getCommands(Command.SendMessage.class)) {
      if (send.message() instanceof CoordinatorMessage.CopySegment copy) {
        cluster.sendMessage(
            send.connectionIds().getFirst(), new WorkerMessage.CopyFinished(copy.segment(), false));
      }
    }
    cluster.advanceTime(250);

    assertThat(
            listSources().stream()
                .filter(source -> source.worker() == null)
                .flatMap(source -> source.segments().stream()))
        .hasSizeGreaterThan(16)
        .allMatch(SegmentSource.Segment::checkpointed);
  }

  private List<SegmentSource> listSources() {
    return cluster.getMessages(CoordinatorMessage.UpdateSegments.class).stream()
        .flatMap(update -> update.sources().stream())
        .toList();
  }

  @Test
  void aDrainUploadsTheRandomOutputThenTheMostExpensiveThenTheUnneeded() {
    StageGraphBuilder plan = new StageGraphBuilder(TASK_COUNT);
    plan.addStage(DETERMINISTIC);
    plan.addStage(DETERMINISTIC);
    plan.addStage(DETERMINISTIC, 1);
    plan.addStage(RANDOM);
    plan.addStage(DETERMINISTIC, 2, 3, 4).writeTable("output", 0);
    cluster.submitJob(plan);
    cluster.completeStagesBelow(5);

    cluster.sendMessage(1, new WorkerMessage.Draining());

    // Stage 3 costs as much as stage 2, and its loss also repeats a part of stage 1.
    assertThat(
            cluster.getMessages(CoordinatorMessage.CheckpointSegments.class).stream()
                .map(request -> request.segments().getFirst().stage().stageId())
                .distinct())
        .containsExactly(4, 3, 2, 1);
  }

  @Test
  void aDrainingWorkerLosesItsQueuedBatch() {
    cluster.submitJob(createPlan(DETERMINISTIC, "auto"));
    List<Assignment> assignments =
        cluster.assignments.stream().filter(next -> next.workerId() == 1).toList();

    cluster.sendMessage(1, new WorkerMessage.Draining());

    assertThat(cluster.getMessages(CoordinatorMessage.CancelBatch.class))
        .containsExactly(new CoordinatorMessage.CancelBatch(assignments.getLast().getBatch()));
  }
}
