package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.Pool;
import io.lineal.core.error.ErrorCode;
import io.lineal.simulator.ManualCluster.Assignment;
import io.lineal.simulator.model.RemovedProtection;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Measures the slot time that pools, large jobs and crowds of small jobs get on 8 slots. */
class PoolTest {
  private static final int WORKER_COUNT = 4;
  private static final int SLOTS_PER_WORKER = 2;
  private static final long STEP_MILLIS = 250;
  private static final String SMALL = "small";

  private final ManualCluster cluster = new ManualCluster(WORKER_COUNT);
  private final Map<Assignment, Long> runningMillis = new HashMap<>();
  private final Map<String, Long> slotMillisByOwner = new HashMap<>();
  private final List<String> smallJobIds = new ArrayList<>();
  private int smallJobCount;
  private int submittedJobCount;
  private long smallTaskBytes = 1 << 20;
  private Pool smallJobPool = Pool.DEFAULT;
  private long smallBatchMillis = STEP_MILLIS;
  private long largeBatchMillis = 1000;

  /** Tasks of 1 MiB may run beside the slots, and those of 64 MiB may not. */
  @ParameterizedTest
  @CsvSource({"1, 1", "50, 1", "50, 64"})
  void smallJobsTogetherTakeAtMostHalfOfTheSlots(int jobCount, long taskMebibytes) {
    submitLargeJob("large", Pool.DEFAULT);
    smallJobCount = jobCount;
    smallTaskBytes = taskMebibytes << 20;
    runFor(30_000);
    assertThat(getShare(SMALL)).isBetween(0.15, 0.5);
    assertThat(getMeanSlotCount("large", 30_000)).isGreaterThanOrEqualTo(4);
  }

  @ParameterizedTest
  @CsvSource({"0, 4", "50, 2"})
  void largeJobsOfTheDefaultPoolGetEqualShares(int jobCount, double minSlotCount) {
    submitLargeJob("early", Pool.DEFAULT);
    smallJobCount = jobCount;
    runFor(5000);
    submitLargeJob("late", Pool.DEFAULT);
    runFor(3000);
    slotMillisByOwner.clear();
    runFor(30_000);
    assertThat(getShare("late")).isCloseTo(getShare("early"), within(0.05));
    assertThat(getMeanSlotCount("late", 30_000)).isGreaterThan(0.95 * minSlotCount);
  }

  @ParameterizedTest
  @CsvSource({"0.8, 1", "0.8, 64", "0.95, 1"})
  void poolGetsItsMinimumShare(double minShare, long taskMebibytes) {
    submitLargeJob("large", new Pool("nightly", 1, minShare, null));
    smallJobCount = 50;
    smallTaskBytes = taskMebibytes << 20;
    runFor(30_000);
    assertThat(getShare("large")).isBetween(minShare - 0.02, 1 - (1 - minShare) / 4);
  }

  @Test
  void smallJobsTakeSlotsForTheirPoolsMinimumShare() {
    submitLargeJob("large", Pool.DEFAULT);
    smallJobCount = 50;
    smallJobPool = new Pool("interactive", 1, 0.9, null);
    runFor(30_000);
    assertThat(getMeanSlotCount(SMALL, 30_000)).isGreaterThan(6.5);
    assertThat(getShare("large")).isPositive();
  }

  @Test
  void weightsHoldWhateverTheJobCountsAndThroughAFailover() {
    submitLargeJob("heavy", new Pool("heavy", 3, 0, null));
    for (int index = 0; index < 4; index++) {
      submitLargeJob("light-" + index, Pool.DEFAULT);
    }
    runFor(5000);
    slotMillisByOwner.clear();
    runFor(30_000);
    assertThat(getShare("heavy")).isCloseTo(0.75, within(0.05));
    cluster.assignments.clear();
    cluster.replaceLeader();
    LongStream.rangeClosed(1, WORKER_COUNT).forEach(cluster::registerWorker);
    runFor(5000);
    slotMillisByOwner.clear();
    runFor(30_000);
    assertThat(getShare("heavy")).isCloseTo(0.75, within(0.05));
  }

  @Test
  void jobUsesTheSlotsThatAnotherPoolLeavesIdle() {
    cluster.submitJob("narrow", createPlan(1, 1L << 40), new Pool("nightly", 1, 0.9, null));
    submitLargeJob("large", Pool.DEFAULT);
    largeBatchMillis = Long.MAX_VALUE;
    runFor(500);
    assertThat(getMeanSlotCount("large", 500)).isEqualTo(7);
  }

  @Test
  void smallJobNeverWaitsForABatchOfALargeOne() {
    largeBatchMillis = 20_000;
    submitLargeJob("large", Pool.DEFAULT);
    runFor(1000);
    cluster.submitJob(SMALL, createPlan(12, 1 << 20));
    runFor(3 * STEP_MILLIS);
    assertThat(getStatus(SMALL).state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void smallJobAdvancesWhileEndlessBatchesHoldTheShareOfItsGroup() {
    submitLargeJob("large", new Pool("nightly", 1, 0.9, null));
    smallBatchMillis = Long.MAX_VALUE;
    cluster.submitJob(SMALL + "-endless", createPlan(1, 1 << 20));
    runFor(2000);
    cluster.submitJob(SMALL, createPlan(1, 1 << 20));
    runFor(10_000);
    assertThat(getStatus(SMALL).stages().getFirst().runningTaskCount()).isOne();
  }

  @Test
  void timeoutCountsFromTheSubmitThroughAFailover() {
    cluster.submitJob("job", createPlan(1, 1), new Pool("adhoc", 1, 0, 5.0));
    cluster.advanceTime(3000);
    cluster.replaceLeader();
    cluster.advanceTime(2000);
    assertThat(getStatus("job").state()).isEqualTo(JobState.RUNNING);
    cluster.advanceTime(500);
    assertThat(getStatus("job").errorCode()).isEqualTo(ErrorCode.TIME_LIMIT_EXCEEDED);
    assertThat(getStatus("job").errorMessage()).contains("pool 'adhoc', which is 5 s");
  }

  @Test
  void timeoutLetsACommitFinish() {
    StageGraphBuilder plan = new StageGraphBuilder(1);
    plan.addStage(DETERMINISTIC).writeTable("t", 0);
    cluster.submitJob("job", plan, new Pool("adhoc", 1, 0, 1.0));
    cluster.completeBatches(_ -> true);
    cluster.advanceTime(3000);
    cluster.completeCommit();
    assertThat(getStatus("job").state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void randomSchedulesWithPoolsPass() {
    assertThat(
            ScheduleSummary.runSchedules(
                    Scenario.FIRST_POOL_SEED, 150, 2, RemovedProtection.NONE, true)
                .getFailures())
        .isEmpty();
  }

  private void submitLargeJob(String jobId, Pool pool) {
    cluster.submitJob(jobId, createPlan(2000, 1L << 30), pool);
  }

  private static StageGraphBuilder createPlan(int taskCount, long taskBytes) {
    StageGraphBuilder plan = new StageGraphBuilder(taskCount).setSetting("checkpoint", "never");
    plan.addStage(DETERMINISTIC).setEstimatedBytes(taskCount * taskBytes).writeResult(0);
    return plan;
  }

  private JobStatus getStatus(String jobId) {
    return Objects.requireNonNull(cluster.getScheduler().findJobStatus(jobId, 0));
  }

  private double getShare(String owner) {
    return (double) slotMillisByOwner.getOrDefault(owner, 0L)
        / slotMillisByOwner.values().stream().mapToLong(millis -> millis).sum();
  }

  private double getMeanSlotCount(String owner, long millis) {
    return (double) slotMillisByOwner.getOrDefault(owner, 0L) / millis;
  }

  private void runFor(long millis) {
    for (long elapsed = 0; elapsed < millis; elapsed += STEP_MILLIS) {
      smallJobIds.removeIf(jobId -> getStatus(jobId).state().isTerminal());
      while (smallJobIds.size() < smallJobCount) {
        smallJobIds.add(SMALL + "-" + submittedJobCount++);
        cluster.submitJob(smallJobIds.getLast(), createPlan(4, smallTaskBytes), smallJobPool);
      }
      runStep();
    }
  }

  private void runStep() {
    cluster.answerCancellations();
    List<Assignment> startedBatches = cluster.listStartedBatches(SLOTS_PER_WORKER);
    cluster.advanceTime(STEP_MILLIS);
    for (Assignment batch : startedBatches) {
      String owner = batch.getBatch().stage().jobId().replaceFirst("-.*", "");
      slotMillisByOwner.merge(owner, STEP_MILLIS, Long::sum);
      long millis = runningMillis.merge(batch, STEP_MILLIS, Long::sum);
      // Reported work keeps the leader from duplicating the batch.
      cluster.reportProgress(batch, millis * 1_000_000, millis);
      if (millis >= (owner.equals(SMALL) ? smallBatchMillis : largeBatchMillis)) {
        cluster.setBatchNanos(millis * 1_000_000);
        cluster.reportSuccess(batch);
      }
    }
  }
}
