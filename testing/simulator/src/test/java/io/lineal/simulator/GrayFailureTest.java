package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static io.lineal.core.plan.Determinism.RANDOM;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.TimelineEvent;
import io.lineal.core.message.BatchProgress.SourceWait;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.plan.Determinism;
import io.lineal.simulator.ManualCluster.Assignment;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Workers that are slow, or that only some of their peers can reach. */
class GrayFailureTest {
  private final ManualCluster cluster = new ManualCluster(4);

  private void submitTwoStages(Determinism producerClass, String checkpointMode) {
    StageGraphBuilder plan = new StageGraphBuilder(320).setSetting("checkpoint", checkpointMode);
    plan.addStage(producerClass);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);
  }

  /**
   * Lets time pass while each batch of stage 2 waits for the workers that {@code sources} gives.
   */
  private void waitForSources(
      long durationMillis, boolean silent, Function<Assignment, LongStream> sources) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 250) {
      for (Assignment reader : List.copyOf(cluster.assignments)) {
        long[] sourceIds = sources.apply(reader).filter(id -> id != reader.workerId()).toArray();
        if (reader.getStageId() == 2 && sourceIds.length > 0) {
          cluster.reportProgress(
              reader,
              0,
              0,
              LongStream.of(sourceIds)
                  .mapToObj(id -> new SourceWait(1, "w" + id, sourceIds.length, silent))
                  .toArray(SourceWait[]::new));
        }
      }
      cluster.advanceTime(250);
    }
  }

  /** Advances the time by {@code durationMillis}, with a progress report in each heartbeat. */
  private void reportCpuTime(
      Assignment assignment, long durationMillis, long cpuMillisPerHeartbeat) {
    for (int heartbeat = 1; heartbeat <= durationMillis / 250; heartbeat++) {
      cluster.reportProgress(assignment, heartbeat * cpuMillisPerHeartbeat * 1_000_000, heartbeat);
      cluster.advanceTime(250);
    }
  }

  private List<String> listMessages(String kind) {
    return cluster.getStatus().timeline().stream()
        .filter(event -> event.kind().equals(kind))
        .map(TimelineEvent::message)
        .toList();
  }

  @ParameterizedTest
  @CsvSource({"0,1", "250,0"})
  void duplicatesALongBatchOnlyIfItsCpuTimeDoesNotExplainIt(
      long cpuMillisPerHeartbeat, int duplicateCount) {
    submitTwoStages(DETERMINISTIC, "never");
    Assignment last = cluster.assignments.getFirst();
    cluster.completeBatches(assignment -> !assignment.equals(last));

    reportCpuTime(last, 60_000, cpuMillisPerHeartbeat);

    assertThat(cluster.getStage(1).speculativeBatchCount()).isEqualTo(duplicateCount);
  }

  @Test
  void dividesTheLongBatchesOfASilentWorkerAmongTheOthers() {
    submitTwoStages(DETERMINISTIC, "never");
    cluster.setBatchNanos(5_000_000_000L);
    Assignment lost = cluster.getAssignmentOn(1);
    cluster.completeBatches(assignment -> assignment.workerId() != 1);

    cluster.pauseWorker(1);
    cluster.advanceTime(4000);

    assertThat(cluster.getMessages(CoordinatorMessage.CancelBatch.class))
        .contains(new CoordinatorMessage.CancelBatch(lost.getBatch()));
    assertThat(cluster.assignments)
        .filteredOn(
            assignment ->
                assignment.workerId() != 1
                    && assignment.getBatch().tasks().overlaps(lost.getBatch().tasks()))
        .isNotEmpty()
        .allMatch(
            part ->
                part.getBatch().tasks().getTaskCount() < lost.getBatch().tasks().getTaskCount());
  }

  @Test
  void aUniformlySlowClusterStartsNoAlternative() {
    submitTwoStages(DETERMINISTIC, "never");
    cluster.completeStagesBelow(2);

    waitForSources(60_000, false, _ -> LongStream.rangeClosed(1, 4));

    assertThat(listMessages("SPECULATION")).isEmpty();
    assertThat(listMessages("WORKER_SLOW")).isEmpty();
  }

  @Test
  void timeInTheQueueIsNoDelay() {
    submitTwoStages(DETERMINISTIC, "never");
    Assignment running = cluster.getAssignmentOn(1);
    Assignment queued =
        cluster.assignments.stream()
            .filter(assignment -> assignment.workerId() == 1)
            .toList()
            .getLast();
    cluster.advanceTime(60_000);
    cluster.reportSuccess(running);
    cluster.completeBatches(assignment -> !assignment.equals(queued));

    // Without reported CPU time, these seconds would be a delay of their own.
    reportCpuTime(queued, 2000, 250);

    assertThat(cluster.getStage(1).speculativeBatchCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1000,0,1", "1000,250,0", "1000000000,0,1", "1000000000,250,0"})
  void duplicatesTheOnlyBatchOfAStageOnlyIfItsCpuTimeDoesNotExplainIt(
      long inputBytes, long cpuMillisPerHeartbeat, int duplicateCount) {
    StageGraphBuilder plan = new StageGraphBuilder(320);
    plan.addStage(DETERMINISTIC).setTaskCount(1).setEstimatedBytes(inputBytes);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);

    reportCpuTime(cluster.assignments.getFirst(), 22_000, cpuMillisPerHeartbeat);

    assertThat(cluster.getStage(1).speculativeBatchCount()).isEqualTo(duplicateCount);
  }

  @Test
  void anOvertakenWorkerGetsNoLastBatchesUntilItsSlowdownHasDecayed() {
    submitTwoStages(DETERMINISTIC, "never");
    cluster.completeBatches(assignment -> assignment.workerId() != 1);
    cluster.advanceTime(2000);
    cluster.completeBatches(
        assignment -> assignment.getStageId() == 1 && assignment.workerId() != 1);
    cluster.completeStagesBelow(2);
    assertThat(cluster.assignments)
        .isNotEmpty()
        .noneMatch(assignment -> assignment.workerId() == 1);

    cluster.advanceTime(60_000);

    assertThat(cluster.assignments).anyMatch(assignment -> assignment.workerId() == 1);
  }

  @Test
  void recomputesTheSegmentsOfASlowSourceOnOtherWorkers() {
    submitTwoStages(DETERMINISTIC, "never");
    cluster.completeStagesBelow(2);

    waitForSources(2000, false, _ -> LongStream.of(1));

    assertThat(listMessages("WORKER_SLOW")).singleElement().asString().contains("w1");
    assertThat(cluster.assignments.stream().filter(assignment -> assignment.getStageId() == 1))
        .isNotEmpty()
        .noneMatch(repair -> repair.workerId() == 1);
    cluster.completeBatches(_ -> true);
    assertThat(cluster.getStage(2).completedTaskCount()).isEqualTo(320);
  }

  @Test
  void readsRandomSegmentsOfAnUnreachableSourceFromTheStore() {
    submitTwoStages(RANDOM, "auto");
    cluster.completeStagesBelow(2);

    waitForSources(2000, true, _ -> LongStream.of(1));
    cluster.completeCheckpoints();
    cluster.advanceTime(250);

    assertThat(cluster.getMessages(CoordinatorMessage.UpdateSegments.class).getLast().sources())
        .filteredOn(source -> source.worker() == null || source.worker().workerId().equals("w1"))
        .singleElement()
        .matches(
            source ->
                source.worker() == null
                    && source.segments().stream().allMatch(segment -> segment.checkpointed()));
    cluster.completeBatches(_ -> true);
    assertThat(cluster.getStage(2).completedTaskCount()).isEqualTo(320);
    assertThat(cluster.getStatus().rollbackCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1,false", "2,true"})
  void readersLeaveASlowLinkToTheUploadIfTheyWouldReadItsSegmentsTwice(
      int consumerCount, boolean expectedWithheld) {
    StageGraphBuilder plan = new StageGraphBuilder(320);
    plan.addStage(RANDOM);
    for (int index = 0; index < consumerCount; index++) {
      plan.addStage(DETERMINISTIC, 1).writeTable("output" + index, 0);
    }
    cluster.submitJob(plan);
    cluster.completeStagesBelow(2);

    waitForSources(3000, false, _ -> LongStream.of(1));

    assertThat(
            cluster
                .getMessages(CoordinatorMessage.UpdateSegments.class)
                .getLast()
                .sources()
                .stream()
                .anyMatch(source -> source.worker() == null))
        .isEqualTo(expectedWithheld);
    cluster.completeCheckpoints();
    cluster.completeBatches(_ -> true);
    assertThat(cluster.getStage(1 + consumerCount).completedTaskCount()).isEqualTo(320);
    assertThat(cluster.getStatus().rollbackCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false,0", "true,1"})
  void rollsBackOnlyIfAnIrreplaceableSourceSendsNothingForALease(
      boolean silent, int rollbackCount) {
    submitTwoStages(RANDOM, "never");
    cluster.completeStagesBelow(2);

    // Worker 1 cannot fetch either, so that it does not finish the job alone.
    waitForSources(30_000, silent, reader -> LongStream.of(reader.workerId() == 1 ? 2 : 1));

    assertThat(cluster.getStatus().rollbackCount()).isEqualTo(rollbackCount);
  }

  @Test
  void dataThatArrivesRenewsTheLeaseOfAWorkerWhoseHeartbeatsDoNot() {
    submitTwoStages(RANDOM, "never");
    cluster.completeStagesBelow(2);
    cluster.pauseWorker(1);

    waitForSources(60_000, false, _ -> LongStream.of(1));
    assertThat(cluster.getStatus().rollbackCount()).isZero();

    waitForSources(10_000, true, _ -> LongStream.of(1));
    assertThat(cluster.getStatus().rollbackCount()).isEqualTo(1);
  }

  @Test
  void copiesTheRandomSegmentsOfAWorkerThatReturnsFromAPause() {
    submitTwoStages(RANDOM, "auto");
    cluster.completeStagesBelow(2);
    cluster.pauseWorker(1);
    cluster.advanceTime(4000);
    cluster.resumeWorker(1);
    cluster.advanceTime(250);
    cluster.completeCheckpoints();

    cluster.killWorker(1);

    assertThat(cluster.getStatus().rollbackCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"auto,2", "auto,4", "never,2", "never,4"})
  void oneIsolatedReaderGetsNoSourceBypassed(String checkpointMode, long lastSourceId) {
    submitTwoStages(RANDOM, checkpointMode);
    cluster.completeStagesBelow(2);

    for (int heartbeat = 0; heartbeat < 240; heartbeat++) {
      waitForSources(
          250,
          true,
          reader ->
              reader.workerId() == 1
                  ? LongStream.rangeClosed(2, lastSourceId)
                  : LongStream.empty());
      assertThat(cluster.getWorkerStates()).containsOnly("ACTIVE");
    }

    assertThat(cluster.getStatus().rollbackCount()).isZero();
    assertThat(listMessages("WORKER_SLOW")).isEmpty();
    assertThat(listMessages("WORKER_UNREACHABLE")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1,SUSPECTED", "2,ACTIVE"})
  void onlySeveralLateWorkersRaiseTheReactionTimeForAWhile(
      int lateWorkerCount, String secondState) {
    List<String> states = new ArrayList<>();
    for (long quietMillis : new long[] {0, 1000, 600_000}) {
      cluster.advanceTime(quietMillis);
      LongStream.rangeClosed(1, lateWorkerCount).forEach(cluster::pauseWorker);
      cluster.advanceTime(2000);
      states.add(cluster.getWorkerStates().getFirst());
      LongStream.rangeClosed(1, lateWorkerCount).forEach(cluster::resumeWorker);
    }

    assertThat(states).containsExactly("SUSPECTED", secondState, "SUSPECTED");
  }
}
