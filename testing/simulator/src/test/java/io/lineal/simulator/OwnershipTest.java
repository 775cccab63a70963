package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static io.lineal.core.plan.Determinism.RANDOM;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.PartitionSizes;
import io.lineal.core.message.RelayGrid;
import io.lineal.core.message.SegmentSource;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.plan.Determinism;
import io.lineal.core.task.TaskRange;
import io.lineal.core.task.TaskResults;
import io.lineal.scheduler.api.Command;
import io.lineal.shuffle.routing.SegmentList;
import io.lineal.simulator.ManualCluster.Assignment;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OwnershipTest {
  private static final int TASK_COUNT = 600;
  private static final long TASK_BYTES = 1 << 20;

  private final ManualCluster cluster = new ManualCluster(3);

  @Test
  void ownersPrefetchBeforeTheSealAndThenRunTheirOwnPartitions() {
    submitJob(DETERMINISTIC);
    completeBatches(_ -> cluster.getStage(1).completedTaskCount() < TASK_COUNT / 2, TASK_BYTES);
    cluster.advanceTime(250);

    Map<Long, TaskRange> ranges = getPrefetchedRanges(1);
    assertThat(ranges.values().stream().mapToInt(TaskRange::getTaskCount))
        .hasSize(3)
        .allMatch(count -> count > 150 && count < 250);
    assertThat(ranges.get(1L).end()).isEqualTo(ranges.get(2L).start());

    completeBatches(assignment -> assignment.getStageId() == 1, TASK_BYTES);
    assertThat(cluster.assignments).hasSizeGreaterThanOrEqualTo(6).allMatch(this::isOwned);
  }

  @Test
  void segmentListsSayWhichSourcesHaveFurtherBatches() {
    submitJob(DETERMINISTIC);
    completeBatches(_ -> cluster.getStage(1).completedTaskCount() < TASK_COUNT / 2, TASK_BYTES);
    cluster.advanceTime(250);
    assertThat(cluster.getMessages(CoordinatorMessage.UpdateSegments.class).getLast().sources())
        .isNotEmpty()
        .allMatch(SegmentSource::producing);

    completeBatches(assignment -> assignment.getStageId() == 1, TASK_BYTES);
    assertThat(cluster.getMessages(CoordinatorMessage.UpdateSegments.class).getLast().sources())
        .isNotEmpty()
        .noneMatch(SegmentSource::producing);
  }

  @Test
  void rangesOfSmallPartitionsEndWherePagesEnd() {
    IntStream.range(3, 7).forEach(_ -> cluster.addWorker());
    submitJob(DETERMINISTIC);
    completeBatches(assignment -> assignment.getStageId() == 1, 20 << 10);

    assertThat(getPrefetchedRanges(1).values())
        .hasSize(7)
        .allMatch(range -> range.start() % 8 == 0 && range.getTaskCount() >= 72);
  }

  @Test
  void aLaterConsumerWithOtherOwnersPrefetchesTheSharedInputAgain() {
    StageGraphBuilder plan = new StageGraphBuilder(TASK_COUNT).setSetting("checkpoint", "never");
    plan.addStage(DETERMINISTIC).setEstimatedBytes(TASK_COUNT * TASK_BYTES);
    plan.addStage(DETERMINISTIC, 1);
    plan.addStage(DETERMINISTIC, 2).setEstimatedBytes(2 * TASK_COUNT * TASK_BYTES);
    plan.addStage(DETERMINISTIC, 1, 3).writeTable("output", 0);
    cluster.submitJob(plan);
    completeBatches(assignment -> assignment.getStageId() <= 2, TASK_BYTES);
    long[] skewedBytes = new long[TASK_COUNT];
    Arrays.setAll(skewedBytes, partition -> partition * TASK_BYTES / 100);
    while (cluster.findAssignment(assignment -> assignment.getStageId() == 3).isPresent()) {
      Assignment batch = cluster.findAssignment(next -> next.getStageId() == 3).orElseThrow();
      long[] zeros = new long[batch.getBatch().tasks().getTaskCount()];
      cluster.reportSuccess(
          batch, new TaskResults(zeros, zeros), PartitionSizes.summarize(skewedBytes));
    }

    Map<Long, TaskRange> ranges = getPrefetchedRanges(1, 1);
    Map<Long, TaskRange> expectedRanges = getPrefetchedRanges(3, 1);
    assertThat(expectedRanges.get(1L).getTaskCount()).isGreaterThan(300);
    expectedRanges.forEach(
        (workerId, expected) -> assertThat(ranges.get(workerId).contains(expected)).isTrue());
  }

  @Test
  void aShuffleIsDividedByTheScansCpuTimeAndNotByItsWaitsForTheStore() {
    submitJob(DETERMINISTIC);
    while (cluster.getStage(1).completedTaskCount() < TASK_COUNT / 2) {
      // Worker 1 waits for a slow server, and worker 2 has a slow processor.
      Assignment next = cluster.assignments.getFirst();
      long nanos = 10_000_000L * next.getBatch().tasks().getTaskCount();
      cluster.setBatchNanos(next.workerId() == 1 ? 3 * nanos : 2 * nanos);
      cluster.setBatchCpuNanos(next.workerId() == 2 ? 2 * nanos : nanos);
      completeBatches(next::equals, TASK_BYTES);
    }
    cluster.advanceTime(250);

    Map<Long, TaskRange> ranges = getPrefetchedRanges(1);
    assertThat(ranges.get(1L).getTaskCount())
        .isGreaterThan(TASK_COUNT / 3)
        .isGreaterThan(ranges.get(2L).getTaskCount() * 4 / 3);
  }

  @ParameterizedTest
  @CsvSource({"100, 3", "40, 5"})
  void anOwnerWhoseBatchesWaitForUploadsGetsOneMorePerSlot(int cpuPercent, int expectedBatchCount) {
    submitJob(DETERMINISTIC);
    completeBatches(assignment -> assignment.getStageId() == 1, TASK_BYTES);
    cluster.setBatchNanos(1_000_000);
    cluster.setBatchCpuNanos(10_000L * cpuPercent);
    completeBatches(cluster.getAssignmentOn(1)::equals, TASK_BYTES);
    cluster.advanceTime(250);

    assertThat(cluster.assignments)
        .allMatch(this::isOwned)
        .filteredOn(assignment -> assignment.workerId() == 2)
        .hasSize(expectedBatchCount);
  }

  @Test
  void inputBeyondTheWorkersMemoryHasOwners() {
    submitJob(DETERMINISTIC);
    completeBatches(assignment -> assignment.getStageId() == 1, 100 * TASK_BYTES);

    assertThat(cluster.assignments).hasSizeGreaterThanOrEqualTo(6).allMatch(this::isOwned);
  }

  @Test
  void theReplacementOfALostOwnerPrefetchesAndRunsItsRange() {
    submitJob(DETERMINISTIC);
    completeBatches(_ -> cluster.getStage(1).completedTaskCount() < TASK_COUNT / 2, TASK_BYTES);
    cluster.advanceTime(250);
    cluster.killWorker(3);
    long replacementId = cluster.addWorker();
    cluster.advanceTime(250);

    assertThat(getPrefetchedRanges(1).get(replacementId)).isEqualTo(getPrefetchedRanges(1).get(3L));
    completeBatches(assignment -> assignment.getStageId() == 1, TASK_BYTES);
    assertThat(cluster.assignments)
        .allMatch(this::isOwned)
        .anyMatch(assignment -> assignment.workerId() == replacementId);
  }

  @Test
  void prefetchesBypassAWorkerWhileItIsSuspected() {
    submitJob(DETERMINISTIC);
    completeBatches(_ -> cluster.getStage(1).completedTaskCount() < TASK_COUNT / 2, TASK_BYTES);
    cluster.advanceTime(250);
    cluster.pauseWorker(3);
    cluster.advanceTime(2000);
    cluster.resumeWorker(3);
    cluster.advanceTime(2000);

    assertThat(cluster.getMessages(CoordinatorMessage.BypassWorkers.class))
        .extracting(message -> message.workerIds().size())
        .startsWith(1)
        .endsWith(0);
  }

  @ParameterizedTest
  @CsvSource({"20, 1000, 0", "64, 1000, 8", "64, 100000, 8", "64, 1000000, 0"})
  void smallShufflesOfManyWorkersPassThroughRelays(int workerCount, long taskBytes, int rowCount) {
    IntStream.range(3, workerCount).forEach(_ -> cluster.addWorker());
    submitJob(DETERMINISTIC);
    completeBatches(assignment -> assignment.getStageId() == 1, taskBytes);

    List<RelayGrid.Row> rows =
        cluster.getMessages(CoordinatorMessage.RelayPartitions.class).stream()
            .flatMap(message -> message.grid().rows().stream())
            .distinct()
            .toList();
    assertThat(rows).hasSize(rowCount);
    if (rowCount > 0) {
      SegmentList.checkCoverage(
          rows.stream().map(RelayGrid.Row::partitions).toList(), new TaskRange(0, TASK_COUNT));
      assertThat(getPrefetchedRanges(1).values())
          .allMatch(range -> rows.stream().anyMatch(row -> row.partitions().contains(range)));
    }
  }

  @Test
  void theSlowestWorkersOfALargeClusterAreNoRelays() {
    IntStream.range(3, 100).forEach(_ -> cluster.addWorker());
    submitJob(DETERMINISTIC);
    cluster.setBatchNanos(1_000_000_000);
    completeBatches(batch -> batch.workerId() == 50 && getCompletedTaskCount() < 30, 1000);
    cluster.setBatchNanos(1_500_000_000);
    completeBatches(batch -> batch.workerId() == 1 && getCompletedTaskCount() < 60, 1000);
    cluster.setBatchNanos(1_000_000_000);
    completeBatches(batch -> batch.getStageId() == 1, 1000);

    RelayGrid grid =
        cluster.getMessages(CoordinatorMessage.RelayPartitions.class).getFirst().grid();
    List<String> workerIds = grid.workers().stream().map(WorkerAddress::workerId).toList();
    assertThat(grid.columnCount() * grid.rows().size()).isEqualTo(81);
    assertThat(workerIds).hasSize(100).doesNotHaveDuplicates();
    assertThat(workerIds.subList(81, 100)).contains("w1");
    assertThat(workerIds.get(49)).isEqualTo("w50");
  }

  private long getCompletedTaskCount() {
    return cluster.getStage(1).completedTaskCount();
  }

  @Test
  void inputThatMostDisksRefuseIsReadInRisingOrder() {
    submitJob(DETERMINISTIC);
    completeBatches(
        _ -> cluster.getStage(1).completedTaskCount() < TASK_COUNT / 2, 100 * TASK_BYTES);
    cluster.advanceTime(250);
    for (long workerId : List.of(1L, 3L)) {
      cluster.sendMessage(
          workerId,
          new WorkerMessage.PrefetchAbandoned(new StageAttempt(ManualCluster.JOB_ID, 1, 1)));
    }
    completeBatches(assignment -> assignment.getStageId() == 1, 100 * TASK_BYTES);

    assertThat(
            cluster
                .getMessages(CoordinatorMessage.PrefetchPartitions.class)
                .getLast()
                .partitions()
                .getTaskCount())
        .isZero();
    List<Assignment> assignments = cluster.assignments;
    for (int index = 1; index < assignments.size(); index++) {
      assertThat(assignments.get(index).getBatch().tasks().start())
          .isEqualTo(assignments.get(index - 1).getBatch().tasks().end());
    }
  }

  @Test
  void anOwnerThatHasItsSlicesDoesNotWaitForARepair() {
    submitJob(DETERMINISTIC);
    completeBatches(assignment -> assignment.getStageId() == 1, TASK_BYTES);
    cluster.sendMessage(
        1, new WorkerMessage.PartitionsPrefetched(new StageAttempt(ManualCluster.JOB_ID, 1, 1)));

    assertThat(listAssignmentsDuringRepair())
        .isNotEmpty()
        .allMatch(next -> next.getStageId() == 2 && next.workerId() == 1 && isOwned(next));
  }

  /** The collector, a full disk or a corrupt chunk can drop a cache that was reported complete. */
  @Test
  void anOwnerThatHasDroppedItsSlicesWaitsForTheRepair() {
    submitJob(DETERMINISTIC);
    completeBatches(assignment -> assignment.getStageId() == 1, TASK_BYTES);
    cluster.sendMessage(
        1, new WorkerMessage.PartitionsPrefetched(new StageAttempt(ManualCluster.JOB_ID, 1, 1)));
    cluster.disconnectWorker(3);
    Assignment repair = cluster.findAssignment(next -> next.getStageId() == 1).orElseThrow();
    completeBatches(next -> next.getStageId() == 1 && !next.equals(repair), TASK_BYTES);

    Predicate<Assignment> isReader = next -> next.getStageId() == 2;
    for (int count = 0; count < 100 && cluster.findAssignment(isReader).isPresent(); count++) {
      cluster.reportFailure(
          cluster.findAssignment(isReader).orElseThrow(), ErrorCode.SEGMENT_UNAVAILABLE);
    }
    assertThat(cluster.findAssignment(isReader)).isEmpty();

    // Each tick lets the idle workers take a part of the lost owner's range.
    for (int tick = 0; tick < 8; tick++) {
      completeBatches(_ -> true, TASK_BYTES);
      cluster.advanceTime(250);
    }
    assertThat(cluster.getStage(2).completedTaskCount()).isEqualTo(TASK_COUNT);
  }

  /** An owner that has the slices would never read the checkpoint, so no quorum would form. */
  @Test
  void aReportOfADamagedCheckpointDropsThePrefetches() {
    StageGraphBuilder plan =
        new StageGraphBuilder(TASK_COUNT)
            .setSetting("checkpoint", "always")
            .setSetting("checkpoint.target", "store");
    plan.addStage(DETERMINISTIC).setEstimatedBytes(TASK_COUNT * TASK_BYTES);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);
    Assignment producer = cluster.assignments.getFirst();
    completeBatches(assignment -> assignment.getStageId() == 1, TASK_BYTES);
    cluster.completeCheckpoints();
    cluster.advanceTime(250);
    assertThat(getPrefetchedRanges(1).values())
        .hasSize(3)
        .allMatch(range -> range.getTaskCount() > 0);

    Assignment reader = cluster.assignments.getFirst();
    cluster.sendMessage(
        reader.workerId(),
        new WorkerMessage.FetchFailed(
            reader.getBatch(),
            producer.getBatch(),
            null,
            WorkerMessage.FetchError.CHECKPOINT_DAMAGED));
    cluster.advanceTime(250);

    assertThat(cluster.getCommands(Command.SendMessage.class))
        .filteredOn(
            send ->
                send.message() instanceof CoordinatorMessage.PrefetchPartitions prefetch
                    && prefetch.partitions().getTaskCount() == 0)
        .flatExtracting(Command.SendMessage::connectionIds)
        .containsExactlyInAnyOrder(1L, 2L, 3L);
  }

  @Test
  void newWorkersTakeTheEndsOfTheOwnersRanges() {
    submitJob(DETERMINISTIC);
    completeBatches(assignment -> assignment.getStageId() == 1, TASK_BYTES);

    List<Long> newIds = List.of(cluster.addWorker(), cluster.addWorker(), cluster.addWorker());
    cluster.advanceTime(250);

    List<Assignment> stolen =
        cluster.assignments.stream().filter(next -> newIds.contains(next.workerId())).toList();
    assertThat(stolen)
        .hasSize(6)
        .extracting(next -> next.getBatch().tasks())
        .allMatch(
            tasks ->
                getPrefetchedRanges(1).values().stream()
                    .anyMatch(
                        range -> new TaskRange(range.end() - 80, range.end()).contains(tasks)));
  }

  @Test
  void idleWorkersDivideAQueuedBatchThatIsTooLongForOne() {
    submitJob(DETERMINISTIC);
    completeBatches(assignment -> assignment.getStageId() == 1, TASK_BYTES);
    Assignment queued =
        cluster.assignments.stream().filter(next -> next.workerId() == 1).toList().get(2);
    Predicate<Assignment> isOther = next -> next.workerId() != 1 && !isPartOf(next, queued);

    while (cluster.findAssignment(isOther).isPresent()) {
      Assignment other = cluster.findAssignment(isOther).orElseThrow();
      cluster.setBatchNanos(100_000_000L * other.getBatch().tasks().getTaskCount());
      cluster.reportSuccess(other);
      // Work is stolen at most once per millisecond.
      cluster.pauseLeader(1);
    }

    assertThat(cluster.getMessages(CoordinatorMessage.CancelBatch.class))
        .contains(new CoordinatorMessage.CancelBatch(queued.getBatch()));
    assertThat(cluster.assignments)
        .filteredOn(next -> next.workerId() != 1)
        .hasSizeGreaterThan(1)
        .allMatch(next -> isPartOf(next, queued));
  }

  private static boolean isPartOf(Assignment part, Assignment whole) {
    return whole.getBatch().tasks().contains(part.getBatch().tasks());
  }

  @Test
  void anIdleWorkerTakesAQueuedRetry() {
    submitJob(DETERMINISTIC);
    completeBatches(assignment -> assignment.getStageId() == 1, TASK_BYTES);
    List<Assignment> running =
        cluster.assignments.stream().filter(next -> next.workerId() == 1).limit(2).toList();
    Assignment queued =
        cluster
            .findAssignment(next -> next.workerId() == 1 && !running.contains(next))
            .orElseThrow();
    cluster.reportFailure(queued, ErrorCode.CANCELLED);
    Assignment retry = cluster.assignments.getLast();
    assertThat(retry.workerId()).isEqualTo(1);

    List<Long> newIds = List.of(cluster.addWorker(), cluster.addWorker(), cluster.addWorker());

    assertThat(cluster.getMessages(CoordinatorMessage.CancelBatch.class))
        .contains(new CoordinatorMessage.CancelBatch(retry.getBatch()));
    assertThat(cluster.assignments)
        .anyMatch(
            next ->
                newIds.contains(next.workerId())
                    && next.getBatch().tasks().overlaps(retry.getBatch().tasks()));
  }

  @Test
  void aRollbackPrefetchesTheNewAttempt() {
    submitJob(RANDOM);
    completeBatches(assignment -> assignment.getStageId() == 1, TASK_BYTES);

    cluster.killWorker(3);
    completeBatches(
        next -> next.getStageId() == 1 || next.getBatch().stage().attempt() == 1, TASK_BYTES);

    assertThat(cluster.getMessages(CoordinatorMessage.DropStageAttempt.class))
        .anyMatch(drop -> drop.stage().stageId() == 1);
    assertThat(getPrefetchedRanges(2)).containsOnlyKeys(1L, 2L);
  }

  @Test
  void aConsumerWithFewerTasksRunsWhereItsRowsWereWritten() {
    int ratio = 5;
    int partitionCount = TASK_COUNT / ratio;
    StageGraphBuilder plan = new StageGraphBuilder(TASK_COUNT).setSetting("checkpoint", "never");
    plan.addStage(DETERMINISTIC)
        .setPartitionCount(partitionCount)
        .setEstimatedBytes(TASK_COUNT * TASK_BYTES);
    plan.addStage(DETERMINISTIC, 1).setTaskCount(partitionCount).writeTable("output", 0);
    cluster.submitJob(plan);
    long[] writerIds = new long[TASK_COUNT];
    while (cluster.findAssignment(next -> next.getStageId() == 1).isPresent()) {
      Assignment assignment = cluster.findAssignment(next -> next.getStageId() == 1).orElseThrow();
      TaskRange tasks = assignment.getBatch().tasks();
      long[] partitionBytes = new long[partitionCount];
      for (int task = tasks.start(); task < tasks.end(); task++) {
        partitionBytes[task / ratio] += TASK_BYTES;
        writerIds[task] = assignment.workerId();
      }
      cluster.reportSuccess(
          assignment,
          new TaskResults(new long[tasks.getTaskCount()], new long[tasks.getTaskCount()]),
          PartitionSizes.summarize(partitionBytes));
    }

    assertThat(cluster.assignments).hasSizeGreaterThanOrEqualTo(6);
    for (Assignment assignment : cluster.assignments) {
      TaskRange tasks = assignment.getBatch().tasks();
      for (int task = tasks.start(); task < tasks.end(); task++) {
        assertThat(assignment.workerId()).isEqualTo(writerIds[task * ratio + ratio / 2]);
      }
    }
  }

  /** The ranges are planned when only the first tasks have written their local bytes. */
  @ParameterizedTest
  @CsvSource({"30, 0, 185, 215", "40, 58, 5, 150"})
  void rangesOfAPartlyLocalShuffleHaveEqualBytes(
      int localPercent, int hotPercent, int minTaskCount, int maxTaskCount) {
    submitJob(DETERMINISTIC);
    while (cluster.findAssignment(next -> next.getStageId() == 1).isPresent()) {
      Assignment assignment = cluster.findAssignment(next -> next.getStageId() == 1).orElseThrow();
      TaskRange tasks = assignment.getBatch().tasks();
      long percentBytes = TASK_BYTES * tasks.getTaskCount() / 100;
      long[] partitionBytes = new long[TASK_COUNT];
      Arrays.fill(partitionBytes, (100 - localPercent - hotPercent) * percentBytes / TASK_COUNT);
      for (int task = tasks.start(); task < tasks.end(); task++) {
        partitionBytes[task] += localPercent * TASK_BYTES / 100;
      }
      IntStream.range(0, 20).forEach(hot -> partitionBytes[hot] += hotPercent * percentBytes / 20);
      cluster.reportSuccess(
          assignment,
          new TaskResults(new long[tasks.getTaskCount()], new long[tasks.getTaskCount()]),
          PartitionSizes.summarize(partitionBytes));
      cluster.advanceTime(10);
    }
    cluster.advanceTime(250);

    assertThat(getPrefetchedRanges(1).get(1L).getTaskCount()).isBetween(minTaskCount, maxTaskCount);
  }

  /** A partition with a sixth of the bytes is too small for a skew split. */
  @Test
  void anOwnerPrefetchesALargePartitionThatCannotBeSplit() {
    submitJob(DETERMINISTIC);
    while (cluster.findAssignment(next -> next.getStageId() == 1).isPresent()) {
      Assignment assignment = cluster.findAssignment(next -> next.getStageId() == 1).orElseThrow();
      int taskCount = assignment.getBatch().tasks().getTaskCount();
      long[] partitionBytes = new long[TASK_COUNT];
      Arrays.fill(partitionBytes, 100L * taskCount);
      partitionBytes[10] = 12_000L * taskCount;
      cluster.reportSuccess(
          assignment,
          new TaskResults(new long[taskCount], new long[taskCount]),
          PartitionSizes.summarize(partitionBytes));
    }

    assertThat(getPrefetchedRanges(1).get(1L).contains(new TaskRange(0, 20))).isTrue();
  }

  @Test
  void anAlignedOutputIsReadByItsWritersWithoutAPrefetchOrRelays() {
    Map<Integer, Long> writerIds = completeAlignedStage();

    assertThat(cluster.getMessages(CoordinatorMessage.PrefetchPartitions.class)).isEmpty();
    assertThat(cluster.getMessages(CoordinatorMessage.RelayPartitions.class)).isEmpty();
    assertThat(cluster.assignments)
        .hasSizeGreaterThanOrEqualTo(6)
        .allMatch(next -> next.workerId() == writerIds.get(next.getBatch().tasks().start()));
  }

  @Test
  void theReadersOfAnAlignedOutputWaitOnlyForTheRepairOfTheirOwnTasks() {
    Map<Integer, Long> writerIds = completeAlignedStage();

    assertThat(listAssignmentsDuringRepair())
        .isNotEmpty()
        .allMatch(
            next -> next.getStageId() == 2 && writerIds.get(next.getBatch().tasks().start()) != 3);
  }

  /** Loses worker 3, and leaves one batch of its repair running. */
  private List<Assignment> listAssignmentsDuringRepair() {
    List<Assignment> earlier = List.copyOf(cluster.assignments);
    cluster.disconnectWorker(3);
    // The next tick finds the repair too large for all readers to start during it.
    cluster.advanceTime(250);
    Assignment repair = cluster.findAssignment(next -> next.getStageId() == 1).orElseThrow();
    completeBatches(next -> next.getStageId() == 1 && !next.equals(repair), TASK_BYTES);
    completeBatches(earlier::contains, TASK_BYTES);
    return cluster.assignments.stream().filter(next -> !next.equals(repair)).toList();
  }

  /** Returns the worker of each task. */
  private Map<Integer, Long> completeAlignedStage() {
    StageGraphBuilder plan =
        new StageGraphBuilder(TASK_COUNT)
            .setSetting("checkpoint", "never")
            .setSetting("shuffle.relay_threshold", "1g");
    plan.addStage(DETERMINISTIC).setEstimatedBytes(TASK_COUNT * TASK_BYTES).partitionByTask();
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);
    Map<Integer, Long> writerIds = new TreeMap<>();
    while (cluster.findAssignment(next -> next.getStageId() == 1).isPresent()) {
      Assignment assignment = cluster.findAssignment(next -> next.getStageId() == 1).orElseThrow();
      TaskRange tasks = assignment.getBatch().tasks();
      IntStream.range(tasks.start(), tasks.end())
          .forEach(task -> writerIds.put(task, assignment.workerId()));
      completeBatches(assignment::equals, TASK_BYTES);
    }
    return writerIds;
  }

  @Test
  void aNewProcessOwnsNoTaskOfAStageWithSpareSlots() {
    StageGraphBuilder plan = new StageGraphBuilder(TASK_COUNT).setSetting("checkpoint", "never");
    plan.addStage(DETERMINISTIC).setEstimatedBytes(TASK_COUNT * TASK_BYTES).setPartitionCount(3);
    plan.addStage(DETERMINISTIC, 1).setTaskCount(3).writeTable("output", 0);
    cluster.submitJob(plan);
    PartitionSizes sizes =
        PartitionSizes.summarize(new long[] {TASK_BYTES, TASK_BYTES, TASK_BYTES});
    List<Long> newWorkerIds = new ArrayList<>();
    while (cluster.findAssignment(next -> next.getStageId() == 1).isPresent()) {
      Assignment assignment = cluster.findAssignment(next -> next.getStageId() == 1).orElseThrow();
      int taskCount = assignment.getBatch().tasks().getTaskCount();
      cluster.reportSuccess(
          assignment, new TaskResults(new long[taskCount], new long[taskCount]), sizes);
      while (newWorkerIds.size() < 15) {
        newWorkerIds.add(cluster.addWorker());
      }
    }

    assertThat(cluster.assignments)
        .isNotEmpty()
        .noneMatch(assignment -> newWorkerIds.contains(assignment.workerId()));
  }

  @Test
  void eachWorkerScansAndLooksUpOneRangeOfARemoteTable() {
    StageGraphBuilder plan = new StageGraphBuilder(TASK_COUNT).setSetting("checkpoint", "never");
    plan.addStage(DETERMINISTIC).addPairedScan().setEstimatedBytes(TASK_COUNT * TASK_BYTES);
    plan.addStage(DETERMINISTIC, 1).addPairedScan().writeTable("output", 0);
    cluster.submitJob(plan);

    assertFirstBatchesAreInOneThirdPerWorker(1);
    completeBatches(assignment -> assignment.getStageId() == 1, TASK_BYTES);
    assertFirstBatchesAreInOneThirdPerWorker(2);
  }

  private void assertFirstBatchesAreInOneThirdPerWorker(int stageId) {
    assertThat(cluster.assignments)
        .hasSizeGreaterThanOrEqualTo(6)
        .allSatisfy(
            assignment -> {
              assertThat(assignment.getStageId()).isEqualTo(stageId);
              assertThat(assignment.getBatch().tasks().start() / (TASK_COUNT / 3) + 1L)
                  .isEqualTo(assignment.workerId());
            });
  }

  private void submitJob(Determinism determinism) {
    StageGraphBuilder plan = new StageGraphBuilder(TASK_COUNT).setSetting("checkpoint", "never");
    plan.addStage(determinism).setEstimatedBytes(TASK_COUNT * TASK_BYTES);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);
  }

  private void completeBatches(Predicate<Assignment> filter, long bytesPerTask) {
    while (cluster.findAssignment(filter).isPresent()) {
      Assignment assignment = cluster.findAssignment(filter).orElseThrow();
      int taskCount = assignment.getBatch().tasks().getTaskCount();
      long[] partitionBytes = new long[TASK_COUNT];
      Arrays.fill(partitionBytes, bytesPerTask * taskCount / TASK_COUNT);
      cluster.reportSuccess(
          assignment,
          new TaskResults(new long[taskCount], new long[taskCount]),
          assignment.getStageId() == 1
              ? PartitionSizes.summarize(partitionBytes)
              : PartitionSizes.NONE);
    }
  }

  private boolean isOwned(Assignment assignment) {
    return getPrefetchedRanges(1)
        .get(assignment.workerId())
        .contains(assignment.getBatch().tasks());
  }

  private Map<Long, TaskRange> getPrefetchedRanges(int attempt) {
    return getPrefetchedRanges(1, attempt);
  }

  private Map<Long, TaskRange> getPrefetchedRanges(int stageId, int attempt) {
    Map<Long, TaskRange> ranges = new TreeMap<>();
    for (Command.SendMessage send : cluster.getCommands(Command.SendMessage.class)) {
      if (send.message() instanceof CoordinatorMessage.PrefetchPartitions prefetch
          && prefetch.stage().stageId() == stageId
          && prefetch.stage().attempt() == attempt) {
        ranges.put(send.connectionIds().getFirst(), prefetch.partitions());
      }
    }
    return ranges;
  }
}
