package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.lineal.client.JobProgress;
import io.lineal.client.JobProgress.WaitReason;
import io.lineal.client.StageStatus.RepeatedWork;
import io.lineal.core.message.BatchProgress;
import io.lineal.core.message.PartitionSizes;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.task.TaskResults;
import io.lineal.simulator.ManualCluster.Assignment;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** The progress, waits and CPU time that a job's status reports. */
class JobProgressTest {
  private static final int TASK_COUNT = 17;

  private final ManualCluster cluster = new ManualCluster(2);

  @Test
  void hotKeyCountsByItsWorkAndIsListedWithItsWorker() {
    submitJob();
    long[] partitionBytes = new long[TASK_COUNT];
    Arrays.fill(partitionBytes, 10_000);
    partitionBytes[5] = 840_000;
    while (cluster.getStage(1).completedTaskCount() < TASK_COUNT) {
      Assignment batch = cluster.assignments.getFirst();
      long[] zeros = new long[batch.getBatch().tasks().getTaskCount()];
      cluster.reportSuccess(
          batch, new TaskResults(zeros, zeros), PartitionSizes.summarize(partitionBytes));
    }
    Assignment hot =
        cluster.findAssignment(batch -> batch.getBatch().tasks().start() == 5).orElseThrow();
    while (cluster.getStage(2).completedTaskCount() < TASK_COUNT - 1) {
      Assignment batch = cluster.findAssignment(other -> !other.equals(hot)).orElseThrow();
      cluster.setBatchNanos(batch.getBatch().tasks().getTaskCount() * 250_000_000L);
      cluster.reportSuccess(batch);
    }
    cluster.advanceTime(1000);

    assertThat(getProgress().fraction()).isCloseTo(0.2, within(0.03));
    assertThat(getProgress().remainingSeconds()).isCloseTo(20, within(1.0));
    assertThat(getProgress().runningBatches())
        .singleElement()
        .matches(
            batch ->
                batch.firstTask() == 5
                    && batch.ageSeconds() == 1
                    && batch.workerId().equals("w" + hot.workerId()));
  }

  @Test
  void rowsOfAnOverdueBatchOutweighThePlannersEstimate() {
    submitJob();
    while (cluster.getStage(1).completedTaskCount() < TASK_COUNT) {
      Assignment batch = cluster.assignments.getFirst();
      long[] rowCounts = new long[batch.getBatch().tasks().getTaskCount()];
      Arrays.fill(rowCounts, 1000);
      long[] partitionBytes = new long[TASK_COUNT];
      Arrays.fill(partitionBytes, 10_000);
      cluster.reportSuccess(
          batch, new TaskResults(rowCounts, rowCounts), PartitionSizes.summarize(partitionBytes));
    }
    cluster.advanceTime(5000);

    // At 100 rows in 5 s, the four slots need 212.5 s for the 17,000 rows.
    for (int workerId = 1; workerId <= 2; workerId++) {
      BatchProgress progress =
          new BatchProgress(
              cluster.getAssignmentOn(workerId).getBatch().executionId(),
              5_000_000_000L,
              1,
              List.of(),
              null,
              0,
              100);
      cluster.sendMessage(
          workerId,
          new WorkerMessage.Heartbeat(0, Long.MAX_VALUE, Long.MAX_VALUE, List.of(progress)));
    }

    assertThat(getProgress().remainingSeconds()).isCloseTo(207.5, within(5.0));
  }

  @Test
  void namesTheWaitsForARepairAndForACommit() {
    submitJob();
    cluster.completeStagesBelow(2);
    cluster.killWorker(1);
    assertThat(getProgress().waitReason()).isEqualTo(WaitReason.INPUT);

    cluster.completeBatches(_ -> true);

    assertThat(getProgress().waitReason()).isEqualTo(WaitReason.COMMIT);
    assertThat(getProgress().fraction()).isOne();
    assertThat(cluster.getStage(1).repeatedWork())
        .extracting(RepeatedWork::kind)
        .containsExactly(RepeatedWork.Kind.RECOMPUTED);
  }

  @Test
  void cpuTimeOfALostWorkerCountsAndSurvivesAFailover() {
    submitJob();
    cluster.reportProgress(cluster.getAssignmentOn(1), 30_000_000_000L, 1);
    cluster.killWorker(1);
    cluster.advanceTime(250);
    assertThat(cluster.getStatus().cpuSeconds()).isEqualTo(30);

    cluster.replaceLeader();

    assertThat(cluster.getStatus().cpuSeconds()).isEqualTo(30);
    assertThat(getProgress().waitReason()).isEqualTo(WaitReason.FAILOVER);
  }

  @Test
  void ownCancelledBatchesAreNoWaitForOtherJobs() {
    StageGraphBuilder plan = new StageGraphBuilder(320).setSetting("checkpoint", "never");
    plan.addStage(DETERMINISTIC);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);
    cluster.completeBatches(batch -> batch.workerId() != 1);
    cluster.advanceTime(2000);

    // Duplicates overtake the batches of worker 1, which does not confirm their cancellation.
    cluster.completeBatches(batch -> batch.getStageId() == 1 && batch.workerId() != 1);

    assertThat(cluster.assignments).anyMatch(batch -> batch.getStageId() == 1);
    assertThat(getProgress().pendingTaskCount()).isPositive();
    assertThat(getProgress().waitReason()).isNull();
  }

  private void submitJob() {
    StageGraphBuilder plan = new StageGraphBuilder(TASK_COUNT).setSetting("checkpoint", "never");
    plan.addStage(DETERMINISTIC);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);
  }

  private JobProgress getProgress() {
    return Objects.requireNonNull(cluster.getStatus().progress());
  }
}
