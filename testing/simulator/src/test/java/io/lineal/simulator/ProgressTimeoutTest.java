package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.simulator.ManualCluster.Assignment;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How the progress timeout counts across failovers and pauses. The timeout is 20 s. */
class ProgressTimeoutTest {
  private final ManualCluster cluster = new ManualCluster(1);
  private long workerId = 1;

  @ParameterizedTest
  @CsvSource({"6,", "5,NO_PROGRESS"})
  void onlyAHigherStepCountEndsTheStall(long stepCount, ErrorCode expectedError) {
    submitJob();
    reportSteps(1, 5);
    cluster.advanceTime(16_000);
    replaceLeader();

    reportSteps(1, stepCount);
    cluster.advanceTime(16_000);

    assertThat(cluster.getStatus().errorCode()).isEqualTo(expectedError);
  }

  /** The retry may have advanced and vanished after the last record. */
  @Test
  void anAssignmentAfterTheLastRecordRevokesItsProof() {
    submitJob();
    cluster.advanceTime(16_250);
    cluster.reportFailure(cluster.assignments.getFirst(), ErrorCode.INTERNAL);
    cluster.advanceTime(1000);

    assertThat(cluster.getRecords(LogRecord.StallMeasured.class))
        .extracting(LogRecord.StallMeasured::provableMillis)
        .endsWith(16_000L, 0L);
  }

  @Test
  void aLeaderWithoutReportsOfTheBatchesCountsFromZero() {
    submitJob();
    cluster.advanceTime(16_000);
    replaceLeader();

    cluster.advanceTime(20_000);
    assertThat(cluster.getStatus().errorCode()).isNull();
    cluster.advanceTime(1000);
    assertThat(cluster.getStatus().errorCode()).isEqualTo(ErrorCode.NO_PROGRESS);
  }

  @Test
  void progressJustBeforeAFailoverEndsAStall() {
    submitJob();
    cluster.advanceTime(16_000);
    reportSteps(1, 5);
    replaceLeader();

    cluster.advanceTime(19_750);

    assertThat(cluster.getStatus().errorCode()).isNull();
  }

  @Test
  void theTimeUntilADeadWorkerIsSuspectedIsNoStallBesideAnotherJob() {
    submitJob();
    long otherWorkerId = cluster.addWorker();
    StageGraphBuilder other = new StageGraphBuilder(64);
    other.addStage(DETERMINISTIC).writeTable("other", 0);
    cluster.submitJob("other", other);
    cluster.advanceTime(19_500);

    cluster.pauseWorker(workerId);
    cluster.advanceTime(750);

    assertThat(cluster.getAssignmentOn(otherWorkerId).getBatch().stage().jobId())
        .isEqualTo("other");
    assertThat(cluster.getStatus().errorCode()).isNull();
    cluster.resumeWorker(workerId);
    cluster.advanceTime(2000);
    assertThat(cluster.getStatus().errorCode()).isEqualTo(ErrorCode.NO_PROGRESS);
  }

  @Test
  void aPauseOfTheLeaderIsNoStall() {
    submitJob();

    cluster.pauseLeader(60_000);
    cluster.advanceTime(10_000);

    assertThat(cluster.getStatus().errorCode()).isNull();
  }

  @ParameterizedTest
  @CsvSource({"false,", "true,NO_PROGRESS"})
  void stepsThatEveryTermRepeatsAreNoProgress(boolean restartsBatch, ErrorCode expectedError) {
    submitJob();

    for (long term = 0; term < 12; term++) {
      cluster.advanceTime(500);
      advanceSteps(restartsBatch ? 0 : term * 5, 5);
      if (restartsBatch) {
        cluster.assignments.clear();
      }
      replaceLeader();
    }

    assertThat(cluster.getStatus().errorCode()).isEqualTo(expectedError);
  }

  @ParameterizedTest
  @CsvSource({"5,", "0,NO_PROGRESS"})
  void stepsOfAnAdoptedBatchMustExceedAllEarlierOnes(
      int incrementPerTerm, ErrorCode expectedError) {
    submitJob();

    for (long term = 0; term < 12; term++) {
      advanceSteps(term * incrementPerTerm, 5);
      replaceLeader();
    }

    assertThat(cluster.getStatus().errorCode()).isEqualTo(expectedError);
  }

  @Test
  void aRepairThatSucceedsInEveryTermIsNoProgress() {
    submitJob();

    for (int term = 0; term < 12 && cluster.getStatus().errorCode() == null; term++) {
      loseFirstStage();
      replaceLeaderDuringRepair();
    }

    assertThat(cluster.getStatus().errorCode()).isEqualTo(ErrorCode.NO_PROGRESS);
  }

  @ParameterizedTest
  @CsvSource({"true,", "false,NO_PROGRESS"})
  void onlyConsecutiveStalledTermsAddUp(boolean completesTask, ErrorCode expectedError) {
    submitJob();

    for (int term = 0; term < 8; term++) {
      replaceLeader();
      cluster.advanceTime(8000);
      if (term == 3 && completesTask) {
        cluster.completeStagesBelow(2);
      }
    }

    assertThat(cluster.getStatus().errorCode()).isEqualTo(expectedError);
  }

  @Test
  void manyShortTermsEndAJobOnlyAfterTheWholeTimeout() {
    submitJob();
    int elapsedMillis = 0;

    while (cluster.getStatus().errorCode() == null && elapsedMillis < 60_000) {
      replaceLeader();
      cluster.advanceTime(2500);
      elapsedMillis += 2500;
    }

    assertThat(elapsedMillis).isBetween(22_500, 30_000);
    assertThat(cluster.getStatus().errorMessage()).contains("counted over several leaders");
  }

  @Test
  void aRepairEndsTheStall() {
    submitJob();
    loseFirstStage();
    cluster.advanceTime(6000);
    replaceLeaderDuringRepair();

    reportSteps(1, 1);
    cluster.advanceTime(16_000);

    assertThat(cluster.getStatus().errorCode()).isNull();
  }

  @ParameterizedTest
  @CsvSource({"1,false,", "2,false,NO_PROGRESS", "1,true,", "2,true,NO_PROGRESS"})
  void aLongRepairMayRestartAtOneFailover(
      int failoverCount, boolean losesBatch, ErrorCode expectedError) {
    submitJob();
    loseFirstStage();
    advanceSteps(0, 30);

    for (int term = 0; term < failoverCount; term++) {
      if (losesBatch) {
        cluster.assignments.clear();
      }
      replaceLeaderDuringRepair();
      advanceSteps(0, 30);
    }

    assertThat(cluster.getStatus().errorCode()).isEqualTo(expectedError);
  }

  @Test
  void newRowsResetTheLoggedWatermarksOfRepairs() {
    submitJob();
    loseFirstStage();
    replaceLeaderDuringRepair();
    advanceSteps(0, 30);
    cluster.completeStagesBelow(2);
    reportSteps(2, 1);
    loseFirstStage();
    replaceLeaderDuringRepair();

    advanceSteps(0, 30);

    assertThat(cluster.getStatus().errorCode()).isNull();
  }

  @Test
  void watermarksSurviveSerialization() throws IOException {
    submitJob();
    reportSteps(1, 5);
    cluster.advanceTime(3000);
    LogRecord.StallMeasured stall = cluster.getRecords(LogRecord.StallMeasured.class).getLast();

    byte[] bytes = Serialization.BINARY.writeValueAsBytes(stall);

    assertThat(stall.watermarks()).hasSize(1);
    assertThat(stall.executionIds()).hasSize(1);
    assertThat(Serialization.BINARY.readValue(bytes, LogRecord.class)).isEqualTo(stall);
  }

  @Test
  void aRecordWithTheWatermarksOfVersion3IsDecoded() throws IOException {
    LogRecord expected = new LogRecord.StallMeasured("job", 2000, 0);
    ObjectNode stored = Serialization.BINARY.valueToTree(expected);
    assertThat(stored.remove("term_count")).isNotNull();
    stored.remove(List.of("provable_millis", "execution_ids", "watermarks"));
    stored.putArray("new_tasks").addObject().putObject("max_step_counts").put("0", 5);
    stored.putArray("repairs");

    byte[] bytes = Serialization.BINARY.writeValueAsBytes(stored);

    assertThat(Serialization.BINARY.readValue(bytes, LogRecord.class)).isEqualTo(expected);
  }

  private void submitJob() {
    StageGraphBuilder plan =
        new StageGraphBuilder(1)
            .setSetting("checkpoint", "never")
            .setSetting("progress.timeout_seconds", "20");
    plan.addStage(DETERMINISTIC);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);
  }

  private void loseFirstStage() {
    cluster.completeStagesBelow(2);
    cluster.killWorker(workerId++);
    cluster.addWorker();
  }

  private void replaceLeader() {
    cluster.replaceLeader();
    cluster.registerWorker(workerId);
  }

  /** The new leader waits for the lost segment's holder before it recomputes the segment. */
  private void replaceLeaderDuringRepair() {
    replaceLeader();
    cluster.advanceTime(11_000);
  }

  /** Reports one more step of stage 1 each second. */
  private void advanceSteps(long initialStepCount, int seconds) {
    for (int second = 1; second <= seconds; second++) {
      reportSteps(1, initialStepCount + second);
      cluster.advanceTime(1000);
    }
  }

  private void reportSteps(int stageId, long stepCount) {
    for (Assignment assignment : List.copyOf(cluster.assignments)) {
      if (assignment.getStageId() == stageId) {
        cluster.reportProgress(assignment, 0, stepCount);
      }
    }
  }
}
