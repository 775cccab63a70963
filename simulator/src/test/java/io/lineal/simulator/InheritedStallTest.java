package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.simulator.ManualCluster.Assignment;
import io.lineal.simulator.plan.PlanBuilder;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What ends the time without progress that a leader inherits. The timeout is 20 s. */
class InheritedStallTest {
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

  @ParameterizedTest
  @CsvSource({"5,", "0,NO_PROGRESS"})
  void stepsThatEveryTermRepeatsAreNoProgress(int incrementPerTerm, ErrorCode expectedError) {
    submitJob();

    for (long term = 0; term < 12; term++) {
      advanceSteps(term * incrementPerTerm, 5);
      replaceLeader();
    }

    assertThat(cluster.getStatus().errorCode()).isEqualTo(expectedError);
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
  @CsvSource({"1,", "2,NO_PROGRESS"})
  void aLongRepairMayRestartAtOneFailover(int failoverCount, ErrorCode expectedError) {
    submitJob();
    loseFirstStage();
    advanceSteps(0, 30);

    for (int term = 0; term < failoverCount; term++) {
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

    assertThat(stall.newTasks()).hasSize(1);
    assertThat(Serialization.BINARY.readValue(bytes, LogRecord.class)).isEqualTo(stall);
  }

  private void submitJob() {
    PlanBuilder plan =
        new PlanBuilder(1)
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
