package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.PartitionSizes;
import io.lineal.core.task.TaskResults;
import io.lineal.scheduler.api.Command;
import io.lineal.simulator.ManualCluster.Assignment;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The batches of a process that joins three older workers. */
class NewWorkerTest {
  private static final int TASK_COUNT = 600;

  private final ManualCluster cluster = new ManualCluster(3);

  @BeforeEach
  void endClusterStart() {
    cluster.advanceTime(60_000);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "10000, true"})
  void joinsOnlyALongStage(long batchMillis, boolean expectedBatch) {
    submitJob("job");
    cluster.setBatchNanos(batchMillis * 1_000_000);
    cluster.reportSuccess(cluster.assignments.getFirst());

    long workerId = cluster.addWorker();

    assertThat(hasBatch(workerId)).isEqualTo(expectedBatch);
  }

  @Test
  void aNewLeaderTellsAReplacementFromTheOlderWorkers() {
    submitJob("job");
    cluster.setBatchNanos(1_000_000);
    cluster.reportSuccess(cluster.assignments.getFirst());
    cluster.replaceLeader();
    LongStream.rangeClosed(1, 3).forEach(cluster::registerWorker);
    cluster.advanceTime(500);
    cluster.reportSuccess(cluster.assignments.getFirst());

    assertThat(hasBatch(cluster.addWorker())).isFalse();
  }

  @Test
  void joinsAStageThatFinishesNoBatchForTwoSeconds() {
    submitJob("job");
    long workerId = cluster.addWorker();

    cluster.advanceTime(1500);
    assertThat(hasBatch(workerId)).isFalse();
    cluster.advanceTime(250);
    assertThat(hasBatch(workerId)).isTrue();
  }

  @Test
  void joinsAShortStageOfALaterJob() {
    long workerId = cluster.addWorker();
    cluster.advanceTime(250);

    submitJob("job");

    assertThat(hasBatch(workerId)).isTrue();
  }

  @Test
  void joinsAShortStageBesideAnotherJob() {
    submitJob("job");
    submitJob("other");

    assertThat(hasBatch(cluster.addWorker())).isTrue();
  }

  @Test
  void runsAShortStageOnceTheOlderWorkersAreGone() {
    submitJob("job");
    long workerId = cluster.addWorker();
    assertThat(hasBatch(workerId)).isFalse();

    for (long olderId = 1; olderId <= 3; olderId++) {
      cluster.disconnectWorker(olderId);
    }

    assertThat(hasBatch(workerId)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"100000, 3", "1000000, 4"})
  void ownsARangeOnlyOfALargeShuffle(long taskBytes, int expectedOwnerCount) {
    submitJob("job");
    cluster.addWorker();

    completeProducerTasks(TASK_COUNT, taskBytes);

    assertThat(cluster.getCommands(Command.SendMessage.class))
        .filteredOn(send -> send.message() instanceof CoordinatorMessage.PrefetchPartitions)
        .hasSize(expectedOwnerCount);
  }

  /** The replacement has the range of a worker that was three times as fast. */
  @Test
  void getsBatchesOfALostOwnersRangeInProportionToItsSpeed() {
    submitJob("job");
    completeProducerTasks(TASK_COUNT / 2, 1 << 20);
    cluster.advanceTime(250);
    cluster.killWorker(3);
    long workerId = cluster.addWorker();
    cluster.advanceTime(250);

    completeProducerTasks(TASK_COUNT, 1 << 20);
    cluster.advanceTime(2000);

    assertThat(getLargestTaskCount(workerId)).isLessThan(getLargestTaskCount(1) / 2);
  }

  private int getLargestTaskCount(long workerId) {
    return cluster.assignments.stream()
        .filter(assignment -> assignment.workerId() == workerId && assignment.getStageId() == 2)
        .mapToInt(assignment -> assignment.getBatch().tasks().getTaskCount())
        .max()
        .orElseThrow();
  }

  /** Completes batches until {@code minTaskCount} tasks of stage 1 have output. */
  private void completeProducerTasks(int minTaskCount, long taskBytes) {
    while (cluster.getStage(1).completedTaskCount() < minTaskCount) {
      Assignment assignment = cluster.assignments.getFirst();
      int taskCount = assignment.getBatch().tasks().getTaskCount();
      long[] partitionBytes = new long[TASK_COUNT];
      Arrays.fill(partitionBytes, taskBytes * taskCount / TASK_COUNT);
      cluster.reportSuccess(
          assignment,
          new TaskResults(new long[taskCount], new long[taskCount]),
          PartitionSizes.summarize(partitionBytes));
    }
  }

  private boolean hasBatch(long workerId) {
    return cluster.findAssignment(assignment -> assignment.workerId() == workerId).isPresent();
  }

  private void submitJob(String jobId) {
    StageGraphBuilder plan = new StageGraphBuilder(TASK_COUNT).setSetting("checkpoint", "never");
    plan.addStage(DETERMINISTIC).setEstimatedBytes(TASK_COUNT * (1L << 20));
    plan.addStage(DETERMINISTIC, 1).writeTable("output_" + jobId, 0);
    cluster.submitJob(jobId, plan);
    cluster.advanceTime(250);
  }
}
