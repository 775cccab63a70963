package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static io.lineal.core.plan.Determinism.RANDOM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.lineal.core.message.BatchProgress.SourceWait;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.simulator.ManualCluster.Assignment;
import io.lineal.simulator.model.RemovedProtection;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Workers 1 to 4 and workers 5 to 7 cannot reach each other, but all reach the leader. */
class WorkerPartitionTest {
  private static final long LAST_MAJORITY_ID = 4;

  private final ManualCluster cluster = new ManualCluster(7);

  @BeforeEach
  void finishProducer() {
    StageGraphBuilder plan = new StageGraphBuilder(320);
    plan.addStage(RANDOM);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);
    cluster.completeStagesBelow(2);
  }

  private static boolean isOnOtherSide(long readerId, long sourceId) {
    return (readerId <= LAST_MAJORITY_ID) != (sourceId <= LAST_MAJORITY_ID);
  }

  private void waitForSources(long durationMillis, BiPredicate<Long, Long> isSilent) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 250) {
      for (Assignment reader : List.copyOf(cluster.assignments)) {
        long[] sourceIds =
            LongStream.rangeClosed(1, 7)
                .filter(id -> isSilent.test(reader.workerId(), id))
                .toArray();
        cluster.reportProgress(
            reader,
            0,
            0,
            LongStream.of(sourceIds)
                .mapToObj(id -> new SourceWait(1, "w" + id, sourceIds.length, true))
                .toArray(SourceWait[]::new));
      }
      cluster.advanceTime(250);
    }
  }

  private long countExcludedWorkers() {
    return cluster.getWorkerStates().stream().filter("EXCLUDED"::equals).count();
  }

  @Test
  void theLargerSideFinishesTheJobThroughTheStore() {
    waitForSources(3000, WorkerPartitionTest::isOnOtherSide);
    cluster.answerCancellations();
    cluster.completeCheckpoints();
    cluster.advanceTime(250);
    cluster.completePeerCopies();
    cluster.advanceTime(250);
    cluster.completeBatches(batch -> batch.workerId() <= LAST_MAJORITY_ID);

    assertThat(cluster.getCommands(Command.SendMessage.class))
        .filteredOn(send -> send.message() instanceof CoordinatorMessage.CopySegment)
        .isNotEmpty()
        .allMatch(send -> send.connectionIds().getFirst() <= LAST_MAJORITY_ID);
    assertThat(cluster.getStage(2).completedTaskCount()).isEqualTo(320);
    assertThat(cluster.getStatus().rollbackCount()).isZero();
  }

  @Test
  void theSmallerSideReturnsAfterItsQuarantine() {
    waitForSources(3000, WorkerPartitionTest::isOnOtherSide);
    waitForSources(29_000, (_, _) -> false);
    assertThat(countExcludedWorkers()).isEqualTo(3);

    cluster.advanceTime(1000);
    assertThat(countExcludedWorkers()).isZero();
  }

  @Test
  void theSmallerSideReturnsIfTheLargerOneIsLost() {
    waitForSources(3000, WorkerPartitionTest::isOnOtherSide);
    assertThat(countExcludedWorkers()).isEqualTo(3);

    LongStream.rangeClosed(1, LAST_MAJORITY_ID).forEach(cluster::disconnectWorker);
    cluster.advanceTime(250);

    assertThat(countExcludedWorkers()).isZero();
  }

  /** The one batch of a stage and its duplicate are fewer than their silent sources. */
  @Test
  void fewSilentSourcesDoNotExcludeTheirReaders() {
    ManualCluster large = new ManualCluster(20);
    StageGraphBuilder plan = new StageGraphBuilder(1);
    plan.addStage(DETERMINISTIC).setTaskCount(400);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    large.submitJob(plan);
    large.completeStagesBelow(2);
    SourceWait[] waits =
        LongStream.of(11, 12, 13)
            .mapToObj(id -> new SourceWait(1, "w" + id, 3, true))
            .toArray(SourceWait[]::new);

    for (long elapsedMillis = 0; elapsedMillis < 4000; elapsedMillis += 250) {
      large.answerCancellations();
      List.copyOf(large.assignments).stream()
          .filter(batch -> batch.getStageId() == 2)
          .forEach(reader -> large.reportProgress(reader, 0, 0, waits));
      large.advanceTime(250);
    }

    assertThat(large.getStatus().timeline())
        .filteredOn(event -> event.message().contains("are cut off"))
        .singleElement()
        .matches(event -> event.message().matches("3 workers, such as w1[123]\\b.*"));
  }

  @Test
  void randomSchedulesWithPartitionsPass() {
    List<Object> exclusions = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      RandomSchedule schedule =
          new RandomSchedule(Scenario.FIRST_PARTITION_SEED + index, RemovedProtection.NONE, true);
      schedule.setObserver(
          step -> {
            if (step instanceof LogRecord.TimelineExtended extended
                && extended.event().message().contains("are cut off")) {
              exclusions.add(step);
            }
          });
      assertThatCode(schedule::runSchedule).as("index=%d", index).doesNotThrowAnyException();
    }

    assertThat(exclusions).hasSizeGreaterThan(20);
  }

  @Test
  void aBriefPartitionExcludesNoWorker() {
    waitForSources(2500, WorkerPartitionTest::isOnOtherSide);
    waitForSources(2500, (_, _) -> false);

    assertThat(countExcludedWorkers()).isZero();
  }

  @Test
  void congestionBetweenAllWorkersExcludesNone() {
    waitForSources(8000, (readerId, sourceId) -> !readerId.equals(sourceId));

    assertThat(countExcludedWorkers()).isZero();
  }
}
