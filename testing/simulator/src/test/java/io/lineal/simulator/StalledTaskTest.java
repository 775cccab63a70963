package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static io.lineal.core.plan.Determinism.RANDOM;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.simulator.ManualCluster.Assignment;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Repeated faults around one task or one takeover cost only seconds. */
class StalledTaskTest {
  private final ManualCluster cluster = new ManualCluster(8);

  @Test
  void aBatchThatHangsOnTwoWorkersRunsOnAThird() {
    cluster.submitJob(createWrite(1));
    cluster.advanceTime(5000);
    assertThat(cluster.assignments).hasSize(2);

    cluster.advanceTime(15_000);

    assertThat(cluster.assignments.stream().map(Assignment::workerId).distinct()).hasSize(3);
    cluster.reportSuccess(cluster.assignments.getLast());
    assertThat(cluster.getStage(1).completedTaskCount()).isEqualTo(1);
  }

  @Test
  void aTaskThatWasInterruptedTwiceDoesNotStopItsStage() {
    cluster.submitJob(createWrite(48));
    cluster.submitJob("endless", createWrite(1));
    for (int interruption = 0; interruption < 2; interruption++) {
      cluster.killWorker(
          cluster.findAssignment(StalledTaskTest::hasFirstTask).orElseThrow().workerId());
      for (int round = 0; round < 2; round++) {
        List.copyOf(cluster.assignments).stream()
            .filter(assignment -> isOfJob(assignment) && !hasFirstTask(assignment))
            .limit(2)
            .forEach(cluster::reportSuccess);
        cluster.advanceTime(250);
      }
    }
    assertThat(cluster.getStage(1).completedTaskCount()).isLessThan(47);

    for (int round = 0; round < 8; round++) {
      cluster.completeBatches(assignment -> isOfJob(assignment) && !hasFirstTask(assignment));
      cluster.advanceTime(250);
    }

    assertThat(cluster.getStage(1).completedTaskCount()).isEqualTo(47);
    assertThat(cluster.findAssignment(StalledTaskTest::hasFirstTask)).isPresent();
  }

  @Test
  void aPauseOfANewLeaderDoesNotShortenItsWaitForWorkers() {
    StageGraphBuilder plan = new StageGraphBuilder(16).setSetting("checkpoint", "never");
    plan.addStage(RANDOM);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);
    cluster.completeStagesBelow(2);
    cluster.replaceLeader();

    cluster.pauseLeader(5000);
    cluster.advanceTime(500);
    for (long workerId = 1; workerId <= 8; workerId++) {
      cluster.registerWorker(workerId);
    }
    cluster.advanceTime(5000);

    assertThat(cluster.getStatus().rollbackCount()).isZero();
  }

  private static boolean isOfJob(Assignment assignment) {
    return assignment.getBatch().stage().jobId().equals(ManualCluster.JOB_ID);
  }

  private static boolean hasFirstTask(Assignment assignment) {
    return isOfJob(assignment) && assignment.getBatch().tasks().start() == 0;
  }

  private static StageGraphBuilder createWrite(int taskCount) {
    StageGraphBuilder plan = new StageGraphBuilder(taskCount);
    plan.addStage(DETERMINISTIC).writeTable("output", 0);
    return plan;
  }
}
