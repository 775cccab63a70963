package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static io.lineal.core.plan.Determinism.RANDOM;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.simulator.ManualCluster.Assignment;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Isolation delays a job only briefly, and stops none. */
class CrashIsolationTest {
  private static StageGraphBuilder createWrite(int taskCount) {
    StageGraphBuilder plan = new StageGraphBuilder(taskCount);
    plan.addStage(DETERMINISTIC).writeTable("other", 0);
    return plan;
  }

  private static List<Assignment> listAssignments(ManualCluster cluster, String jobId) {
    return cluster.assignments.stream()
        .filter(assignment -> assignment.getBatch().stage().jobId().equals(jobId))
        .toList();
  }

  /** Returns a cluster whose every worker holds uncopied random output of a running job. */
  private static ManualCluster startRandomJob() {
    ManualCluster cluster = submitRandomJob("store");
    cluster.completeStagesBelow(2);
    return cluster;
  }

  @Test
  void userCodeRunsOnOneCopiedWorkerUntilItsFirstSuccess() {
    ManualCluster cluster = startRandomJob();
    cluster.submitJob("user", createWrite(48).addJar());
    cluster.advanceTime(250);
    assertThat(listAssignments(cluster, "user")).isEmpty();

    cluster.completeCheckpoints();
    cluster.completeBatches(
        assignment -> assignment.getStageId() == 2 && assignment.workerId() != 3);
    List<Assignment> trial = listAssignments(cluster, "user");
    assertThat(trial.stream().map(Assignment::workerId).distinct()).hasSize(1);

    cluster.reportSuccess(trial.getFirst());
    assertThat(listAssignments(cluster, "user").stream().map(Assignment::workerId).distinct())
        .hasSizeGreaterThan(1);
  }

  @Test
  void aTrialWithoutAJarHasSingleTasksAndLeavesAFaultyWorker() {
    ManualCluster cluster = startRandomJob();
    cluster.completeBatches(_ -> true);
    cluster.submitJob("other", createWrite(48));
    cluster.advanceTime(250);
    cluster.completeCheckpoints();
    List<Assignment> trial = listAssignments(cluster, "other");
    assertThat(trial).isNotEmpty().allMatch(next -> next.getBatch().tasks().getTaskCount() == 1);

    trial.forEach(next -> cluster.reportFailure(next, ErrorCode.ACCESS_DENIED));
    cluster.advanceTime(250);
    cluster.completeCheckpoints();

    assertThat(listAssignments(cluster, "other").stream().map(Assignment::workerId).distinct())
        .hasSize(1)
        .doesNotContain(trial.getFirst().workerId());
  }

  private static ManualCluster submitRandomJob(String target) {
    ManualCluster cluster = new ManualCluster(3);
    StageGraphBuilder plan = new StageGraphBuilder(6).setSetting("checkpoint.target", target);
    plan.addStage(RANDOM);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);
    return cluster;
  }

  @ParameterizedTest
  @CsvSource({"peer, true", "peer, false", "auto, true", "auto, false"})
  void aTrialCopiesToPeersForAJobWithThatTarget(String target, boolean isAcceptedBeforeTrial) {
    ManualCluster cluster = submitRandomJob(target);
    if (isAcceptedBeforeTrial) {
      cluster.completeStagesBelow(2);
    }
    cluster.submitJob("other", createWrite(48));
    listAssignments(cluster, ManualCluster.JOB_ID).stream()
        .filter(assignment -> assignment.getStageId() == 1)
        .forEach(cluster::reportSuccess);
    cluster.advanceTime(250);
    assertThat(cluster.getMessages(CoordinatorMessage.CopySegment.class)).hasSize(2);

    cluster.completePeerCopies();
    listAssignments(cluster, ManualCluster.JOB_ID).stream()
        .filter(assignment -> assignment.workerId() != 3)
        .forEach(cluster::reportSuccess);
    cluster.advanceTime(250);
    List<Assignment> trial = listAssignments(cluster, "other");
    assertThat(trial.stream().map(Assignment::workerId).distinct()).hasSize(1);
    assertThat(cluster.getMessages(CoordinatorMessage.CheckpointSegments.class)).isEmpty();

    cluster.killWorker(trial.getFirst().workerId());
    cluster.advanceTime(2000);
    assertThat(cluster.getStatus().rollbackCount()).isZero();
  }

  @Test
  void userCodeStartsAfterATimeoutIfTheCopiesStall() {
    ManualCluster cluster = startRandomJob();
    cluster.submitJob("user", createWrite(48).addJar());

    cluster.advanceTime(5250);

    assertThat(listAssignments(cluster, "user")).isNotEmpty();
  }

  @Test
  void aReservedWorkerRunsTheRepairThatItsOtherBatchesWaitFor() {
    ManualCluster cluster = new ManualCluster(2);
    StageGraphBuilder plan = new StageGraphBuilder(2).setSetting("checkpoint", "never");
    plan.addStage(DETERMINISTIC);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);
    cluster.completeStagesBelow(2);
    cluster.submitJob("suspect", createWrite(1));
    long lostId = listAssignments(cluster, "suspect").getFirst().workerId();
    cluster.killWorker(lostId);

    // The first repair starts before the reservation, and fails.
    cluster.assignments.stream()
        .filter(assignment -> assignment.getStageId() == 1)
        .toList()
        .forEach(repair -> cluster.reportFailure(repair, ErrorCode.STORE_UNAVAILABLE));
    cluster.advanceTime(60_000);

    assertThat(listAssignments(cluster, ManualCluster.JOB_ID))
        .anyMatch(assignment -> assignment.getStageId() == 1);
  }
}
