package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.PartitionSizes;
import io.lineal.core.task.TaskResults;
import io.lineal.simulator.ManualCluster.Assignment;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every runnable job advances, whatever other jobs run and whichever workers are replaced. */
class SlotSharingTest {
  private static final int SLOT_COUNT = 2;
  private static final int TASK_COUNT = 120;
  private static final long TASK_BYTES = 1 << 20;
  private static final long STEP_MILLIS = 250;
  private static final String ENDLESS = "endless";

  private final ManualCluster cluster = new ManualCluster(3);
  private final Map<Assignment, Long> runningMillis = new HashMap<>();
  private final List<String> backgroundJobIds = new ArrayList<>();
  private int backgroundJobCount;
  private int submittedJobCount;
  private long batchMillis = 500;

  /** The share of its time in which an endless batch gets a processor. */
  private double endlessCpuShare = 1;

  /** Overrides {@code endlessCpuShare} for single batches. */
  private final Map<Assignment, Double> cpuShares = new HashMap<>();

  private final Map<Assignment, Long> usedCpuMillis = new HashMap<>();
  private final Set<Assignment> hangingBatches = new HashSet<>();

  @Test
  void tasksOfALostOwnerRunBesideOtherJobs() {
    submitShuffleJob("job");
    while (cluster.getStage(2).runningTaskCount() == 0) {
      runStep();
    }
    backgroundJobCount = 3;
    runFor(STEP_MILLIS);

    replaceWorker(1);

    assertSucceeds("job", 120_000);
  }

  @Test
  void isolatedJobLeavesTheWorkerOfAnEndlessTask() {
    submitScanJob(ENDLESS, 3 * SLOT_COUNT, 64 * TASK_BYTES);
    long workerId = cluster.addWorker();
    submitScanJob("job", TASK_COUNT, TASK_BYTES);

    cluster.disconnectWorker(workerId);
    runStep();
    cluster.addWorker();

    assertSucceeds("job", 120_000);
  }

  @Test
  void smallJobDoesNotWaitInTheQueuesOfEndlessTasks() {
    submitScanJob(ENDLESS, 3 * SLOT_COUNT, 64 * TASK_BYTES);
    assertThat(cluster.listStartedBatches(SLOT_COUNT)).hasSize(3 * SLOT_COUNT);

    submitScanJob("job", 16, TASK_BYTES);

    assertSucceeds("job", 10_000);
  }

  /** The batch waits on a worker that is suspected for a while, which causes the duplicate. */
  @Test
  void batchAndItsDuplicateDoNotBothWaitInTheQueuesOfEndlessTasks() {
    submitScanJob(ENDLESS, 3 * SLOT_COUNT, 64 * TASK_BYTES);
    submitScanJob("job", 1, 1024 * TASK_BYTES);
    long workerId = listAssignments("job").getFirst().workerId();
    cluster.pauseWorker(workerId);
    for (int step = 0; step < 100 && listAssignments("job").size() < 2; step++) {
      cluster.advanceTime(STEP_MILLIS);
    }
    assertThat(listAssignments("job")).hasSize(2);
    cluster.resumeWorker(workerId);
    backgroundJobCount = 3;
    runStep();

    cluster.addWorker();

    assertSucceeds("job", 20_000);
  }

  /** Returns the first execution of each of two jobs, whose duplicates fill the other slots. */
  private List<Assignment> startDuplicatedEndlessTasks() {
    cluster.killWorker(3);
    endlessCpuShare = 0.25;
    IntStream.range(0, 2).forEach(index -> submitScanJob(ENDLESS + index, 1, 64 * TASK_BYTES));
    List<Assignment> originals = List.copyOf(cluster.assignments);
    runFor(5000);
    assertThat(cluster.listStartedBatches(SLOT_COUNT)).hasSize(2 * SLOT_COUNT);
    return originals;
  }

  @Test
  void duplicatesOfEndlessTasksYieldTheirSlotsUntilAWaitingJobEnds() {
    List<Assignment> originals = startDuplicatedEndlessTasks();

    submitScanJob("job", TASK_COUNT, 64 * TASK_BYTES);

    assertSucceeds("job", 30_000);
    assertThat(cluster.assignments).containsAll(originals);
    assertThat(cluster.getMessages(CoordinatorMessage.RunBatch.class))
        .filteredOn(run -> run.batch().stage().jobId().startsWith(ENDLESS))
        .hasSize(4);
  }

  @Test
  void aWaitingJobGetsTheSlotsOfDuplicatesAfterAFailover() {
    List<Assignment> originals = startDuplicatedEndlessTasks();
    runFor(10_000);
    submitScanJob("job", TASK_COUNT, 64 * TASK_BYTES);
    runFor(2000);

    cluster.replaceLeader();
    LongStream.rangeClosed(1, 2).forEach(cluster::registerWorker);

    assertSucceeds("job", 40_000);
    assertThat(cluster.assignments).containsAll(originals);
  }

  @Test
  void theDuplicateOfAHangingBatchKeepsItsSlot() {
    Assignment hanging = startDuplicatedEndlessTasks().getFirst();
    String jobId = hanging.getBatch().stage().jobId();
    List<Assignment> executions = listAssignments(jobId);
    hangingBatches.add(hanging);

    submitScanJob("job", TASK_COUNT, 64 * TASK_BYTES);

    assertSucceeds("job", 60_000);
    assertThat(listAssignments(jobId)).hasSize(2).isEqualTo(executions);
  }

  @Test
  void aBatchThatHangsAfterItsDuplicateHasYieldedGetsAnother() {
    Assignment original = startDuplicatedEndlessTasks().getFirst();
    String jobId = original.getBatch().stage().jobId();
    submitScanJob("job", TASK_COUNT, 64 * TASK_BYTES);
    assertSucceeds("job", 30_000);
    assertThat(listAssignments(jobId)).containsExactly(original);

    hangingBatches.add(original);
    runFor(6000);

    assertThat(listAssignments(jobId)).hasSize(2);
  }

  @Test
  void aFastDuplicateKeepsItsSlotUntilItHasOvertakenASlowBatch() {
    Assignment original = startDuplicatedEndlessTasks().getFirst();
    String jobId = original.getBatch().stage().jobId();
    Assignment duplicate = listAssignments(jobId).getLast();
    cpuShares.put(original, 1.0);
    runFor(20_000);
    cpuShares.put(original, 0.01);
    runFor(5000);

    submitScanJob("job", TASK_COUNT, 64 * TASK_BYTES);
    assertSucceeds("job", 60_000);
    assertThat(listAssignments(jobId)).containsExactly(original, duplicate);

    runFor(90_000);
    submitScanJob(ENDLESS + "2", 1, 64 * TASK_BYTES);
    submitScanJob("later", TASK_COUNT, 64 * TASK_BYTES);
    assertSucceeds("later", 60_000);
    assertThat(listAssignments(jobId)).containsExactly(duplicate);
  }

  @Test
  void aBatchThatSlowsDownAfterItsDuplicateHasYieldedGetsAnother() {
    Assignment original = startDuplicatedEndlessTasks().getFirst();
    String jobId = original.getBatch().stage().jobId();
    submitScanJob("job", TASK_COUNT, 64 * TASK_BYTES);
    assertSucceeds("job", 30_000);
    assertThat(listAssignments(jobId)).containsExactly(original);

    cpuShares.put(original, 0.01);
    runFor(6000);

    assertThat(listAssignments(jobId)).hasSize(2);
  }

  @Test
  void aLongRepairDoesNotKeepTheOnlyWorkerFromAnIsolatedJob() {
    batchMillis = 5000;
    submitShuffleJob("job");
    while (cluster.getStage(2).runningTaskCount() == 0) {
      runStep();
    }
    submitScanJob(ENDLESS, 1, TASK_BYTES);
    long workerId = listAssignments(ENDLESS).getFirst().workerId();
    cluster.disconnectWorker(workerId % 3 + 1);
    runFor(3000);

    cluster.disconnectWorker(workerId);
    runFor(15_000);

    assertThat(cluster.listStartedBatches(SLOT_COUNT)).anyMatch(this::isEndless);
  }

  /** The wait ends at each possible offset from the leader's reviews. */
  @ParameterizedTest
  @ValueSource(longs = {5000, 5250})
  void theWholeTimeoutRemainsAfterASlotWait(long waitMillis) {
    batchMillis = Long.MAX_VALUE;
    submitScanJob(ENDLESS, 3 * SLOT_COUNT, 64 * TASK_BYTES);
    submitScanJob("job", 1, 1024 * TASK_BYTES);
    runFor(waitMillis);

    cluster.addWorker();

    runFor(29_750);
    assertThat(getStatus("job").errorCode()).isNull();
    runFor(1250);
    assertThat(getStatus("job").errorCode()).isEqualTo(ErrorCode.NO_PROGRESS);
  }

  @Test
  void theWaitAfterASilentDeathIsNoStall() {
    batchMillis = Long.MAX_VALUE;
    submitScanJob("job", 1, 1024 * TASK_BYTES);
    submitScanJob(ENDLESS, 3 * SLOT_COUNT, 64 * TASK_BYTES);
    long workerId = listAssignments("job").getFirst().workerId();
    cluster.pauseWorker(workerId);
    cluster.assignments.removeIf(batch -> batch.workerId() == workerId);
    runFor(15_000);
    for (int count = 0; count < 3; count++) {
      cluster.addWorker();
    }
    runFor(29_750);
    assertThat(getStatus("job").errorCode()).isNull();
  }

  private List<Assignment> listAssignments(String jobId) {
    return cluster.assignments.stream()
        .filter(batch -> batch.getBatch().stage().jobId().equals(jobId))
        .toList();
  }

  @Test
  void moreJobsThanSlotsTakeTurnsAndNoneTimesOutWhileItWaits() {
    batchMillis = 10_000;
    List<String> jobIds = IntStream.range(0, 30).mapToObj(index -> "job" + index).toList();
    jobIds.forEach(jobId -> submitScanJob(jobId, 5000, 1024 * TASK_BYTES));

    runFor(90_000);

    for (String jobId : jobIds) {
      assertThat(getStatus(jobId).errorCode()).as(jobId).isNull();
      assertThat(getStatus(jobId).stages().getFirst().completedTaskCount()).as(jobId).isPositive();
    }
  }

  @Test
  void blockedJobStillTimesOutBesideOtherJobs() {
    backgroundJobCount = 3;
    batchMillis = Long.MAX_VALUE;
    submitScanJob("job", 1, TASK_BYTES);

    runFor(31_000);

    assertThat(getStatus("job").errorCode()).isEqualTo(ErrorCode.NO_PROGRESS);
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyJobEndsBesideEndlessTasksAndReplacedWorkers(int seed) {
    Random random = new Random(seed);
    // At least one worker stays without an endless task, as isolation needs.
    submitScanJob(ENDLESS, 1 + random.nextInt(2), 64 * TASK_BYTES);
    backgroundJobCount = random.nextInt(8);
    List<String> jobIds =
        IntStream.range(0, 1 + random.nextInt(3)).mapToObj(index -> "job" + index).toList();
    for (String jobId : jobIds) {
      submitShuffleJob(jobId);
      runFor(random.nextInt(4000));
    }
    Set<Long> workerIds = new HashSet<>(List.of(1L, 2L, 3L));
    cluster.assignments.stream()
        .filter(this::isEndless)
        .map(Assignment::workerId)
        .forEach(workerIds::remove);
    long workerId = workerIds.iterator().next();
    for (int count = random.nextInt(3); count > 0; count--) {
      workerId = replaceWorker(workerId);
      runFor(random.nextInt(8000));
    }

    jobIds.forEach(jobId -> assertSucceeds(jobId, 600_000));
  }

  private void submitScanJob(String jobId, int taskCount, long taskBytes) {
    StageGraphBuilder plan = createPlan(jobId, taskCount);
    plan.addStage(DETERMINISTIC).setEstimatedBytes(taskCount * taskBytes).writeResult(0);
    cluster.submitJob(jobId, plan);
  }

  /** The second stage is large enough to have owners. */
  private void submitShuffleJob(String jobId) {
    StageGraphBuilder plan = createPlan(jobId, TASK_COUNT);
    plan.addStage(DETERMINISTIC).setEstimatedBytes(TASK_COUNT * TASK_BYTES);
    plan.addStage(DETERMINISTIC, 1).writeResult(0);
    cluster.submitJob(jobId, plan);
  }

  private static StageGraphBuilder createPlan(String jobId, int taskCount) {
    return new StageGraphBuilder(taskCount)
        .setSetting("checkpoint", "never")
        .setSetting("progress.timeout_seconds", jobId.startsWith(ENDLESS) ? "100000" : "30");
  }

  private long replaceWorker(long workerId) {
    cluster.disconnectWorker(workerId);
    return cluster.addWorker();
  }

  private void assertSucceeds(String jobId, long timeoutMillis) {
    for (long millis = 0;
        millis < timeoutMillis && !getStatus(jobId).state().isTerminal();
        millis += STEP_MILLIS) {
      runStep();
    }
    assertThat(getStatus(jobId).state())
        .as("%s: %s", jobId, getStatus(jobId).errorMessage())
        .isEqualTo(JobState.SUCCEEDED);
  }

  private JobStatus getStatus(String jobId) {
    return Objects.requireNonNull(cluster.getScheduler().findJobStatus(jobId, 0));
  }

  private void runFor(long millis) {
    for (long elapsed = 0; elapsed < millis; elapsed += STEP_MILLIS) {
      runStep();
    }
  }

  private void runStep() {
    backgroundJobIds.removeIf(jobId -> getStatus(jobId).state().isTerminal());
    while (backgroundJobIds.size() < backgroundJobCount) {
      backgroundJobIds.add("background" + submittedJobCount++);
      submitScanJob(backgroundJobIds.getLast(), 32, 16 * TASK_BYTES);
    }
    cluster.advanceTime(STEP_MILLIS);
    cluster.answerCancellations();
    for (Assignment batch : cluster.listStartedBatches(SLOT_COUNT)) {
      long millis = runningMillis.merge(batch, STEP_MILLIS, Long::sum);
      // Reported work keeps the leader from duplicating the batch.
      double cpuShare = isEndless(batch) ? cpuShares.getOrDefault(batch, endlessCpuShare) : 1;
      long cpuMillis = usedCpuMillis.merge(batch, (long) (cpuShare * STEP_MILLIS), Long::sum);
      if (!hangingBatches.contains(batch)) {
        cluster.reportProgress(batch, cpuMillis * 1_000_000, isEndless(batch) ? cpuMillis : 0);
      }
      if (!isEndless(batch) && millis >= batchMillis) {
        completeBatch(batch);
      }
    }
  }

  private void completeBatch(Assignment batch) {
    int taskCount = batch.getBatch().tasks().getTaskCount();
    long[] partitionBytes = new long[TASK_COUNT];
    Arrays.fill(partitionBytes, TASK_BYTES * taskCount / TASK_COUNT);
    cluster.setBatchNanos(batchMillis * 1_000_000);
    cluster.reportSuccess(
        batch,
        new TaskResults(new long[taskCount], new long[taskCount]),
        batch.run().outputDirectory() == null
            ? PartitionSizes.summarize(partitionBytes)
            : PartitionSizes.NONE);
  }

  private boolean isEndless(Assignment batch) {
    return batch.getBatch().stage().jobId().startsWith(ENDLESS);
  }
}
