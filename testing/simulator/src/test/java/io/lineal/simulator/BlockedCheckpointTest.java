package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.simulator.plan.StageGraphBuilder;
import io.lineal.testsupport.KnownIssue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A worker is lost, and neither the restores nor the readers of its checkpoints ever finish. */
class BlockedCheckpointTest {
  private static final int SLOT_COUNT = 2;

  private final ManualCluster cluster = new ManualCluster(6);
  private int otherTaskCount;

  @BeforeEach
  void loseWorker() {
    StageGraphBuilder plan = new StageGraphBuilder(48).setSetting("checkpoint", "always");
    plan.addStage(DETERMINISTIC);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);
    cluster.completeStagesBelow(2);
    cluster.completeCheckpoints();
    cluster.killWorker(1);
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "Reads of a lost worker's checkpoints never return, as on an unresponsive `file://` mount",
      effect =
          "Nothing is recomputed. The readers keep their slots, for which other large jobs wait, until their job fails with `NO_PROGRESS` after 30 minutes. Cancel that job")
  @ExpectedToFail(
      value = "Only a checkpoint that is reported as damaged counts as lost",
      withExceptions = AssertionError.class)
  void recomputesTheSegments() {
    advanceMinutes(10);

    assertThat(cluster.findAssignment(batch -> batch.getStageId() == 1)).isPresent();
  }

  @Test
  @KnownIssue.SameAs("recomputesTheSegments")
  @ExpectedToFail(value = "Only duplicates are preempted", withExceptions = AssertionError.class)
  void completesAnotherLargeJob() {
    submitOtherJob();

    advanceMinutes(10);

    assertThat(otherTaskCount).isEqualTo(48);
  }

  @Test
  void completesAnotherLargeJobAfterTheProgressTimeout() {
    submitOtherJob();

    advanceMinutes(32);

    assertThat(cluster.getStatus().errorCode()).isEqualTo(ErrorCode.NO_PROGRESS);
    assertThat(otherTaskCount).isEqualTo(48);
  }

  private void submitOtherJob() {
    advanceMinutes(1);
    StageGraphBuilder plan = new StageGraphBuilder(48);
    // A small job would run beside the slots.
    plan.addStage(DETERMINISTIC).setEstimatedBytes(1L << 40).writeTable("other", 0);
    cluster.submitJob("other", plan);
  }

  private void completeOtherBatches() {
    for (ManualCluster.Assignment batch : cluster.listStartedBatches(SLOT_COUNT)) {
      if (batch.getBatch().stage().jobId().equals("other")) {
        cluster.reportSuccess(batch);
        otherTaskCount += batch.getBatch().tasks().getTaskCount();
      }
    }
  }

  private void advanceMinutes(int minuteCount) {
    for (int second = 0; second < 60 * minuteCount; second++) {
      cluster.advanceTime(1000);
      cluster.answerCancellations();
      completeOtherBatches();
    }
  }
}
