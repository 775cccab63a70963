package io.lineal.simulator.model;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.file.DataFile;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.BatchMetrics;
import io.lineal.core.message.BatchProgress;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.PartitionSizes;
import io.lineal.core.message.SkewSplit;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.table.OutputFiles;
import io.lineal.core.table.OutputManifest;
import io.lineal.core.task.TaskRange;
import io.lineal.shuffle.routing.PrefetchedSegments;
import io.lineal.shuffle.routing.SegmentList;
import io.lineal.shuffle.routing.SegmentLocation;
import io.lineal.simulator.check.ProducedData;
import io.lineal.simulator.check.Violation;
import io.lineal.simulator.plan.SimulatedPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One execution on a worker. It reads in several steps, writes, and only then reports, so that
 * faults and list changes fall between the steps.
 */
final class SimulatedBatch {
  private static final long STALL_MILLIS = 400;
  private static final long LONG_BATCH_MILLIS = 30_000;
  private static final ErrorCode[] INJECTED_CODES = {
    ErrorCode.STORE_UNAVAILABLE, ErrorCode.OUT_OF_MEMORY, ErrorCode.INTERNAL
  };

  private final World world;
  private final SimulatedWorker worker;
  private final CoordinatorMessage.RunBatch assignment;
  private final BatchId id;
  private final SimulatedClient client;
  private final JobPlan plan;
  private final int originalStageId;
  private final Map<StageAttempt, BitSet> consumedTasks = new HashMap<>();
  private final List<ProducedData> inputs = new ArrayList<>();
  private final Set<String> reportedSourceIds = new HashSet<>();
  private List<BatchProgress.SourceWait> waits = List.of();
  private boolean started;
  private boolean cancelled;
  private long startTimeMillis;
  private long computedMillis;
  private int checkpointReadCount;

  SimulatedBatch(World world, SimulatedWorker worker, CoordinatorMessage.RunBatch assignment) {
    this.world = world;
    this.worker = worker;
    this.assignment = assignment;
    this.id = assignment.batch();
    this.client = world.getClient(id.stage().jobId());
    this.plan = worker.getPlan(id.stage().jobId());
    this.originalStageId =
        SimulatedPlan.getOriginalId(plan.getStage(id.stage().stageId()).description());
  }

  boolean isImmediate() {
    return assignment.immediate();
  }

  BatchId getId() {
    return id;
  }

  boolean isCancelled() {
    return cancelled;
  }

  boolean isStarted() {
    return started;
  }

  /**
   * Only its computation uses CPU time, so to the leader every other long step is a delay. Two of
   * three scan batches attribute that time to a server of the store.
   */
  BatchProgress getProgress() {
    int serverIndex = id.tasks().start() % 3;
    long waitMillis = Math.max(0, world.loop.getNowMillis() - startTimeMillis - computedMillis);
    BatchProgress.StoreWait storeWait =
        assignment.inputs().isEmpty() && serverIndex > 0
            ? new BatchProgress.StoreWait("server-" + serverIndex, waitMillis * 1_000_000, false)
            : null;
    return new BatchProgress(
        id.executionId(), computedMillis * 1_000_000, computedMillis, waits, storeWait);
  }

  void cancelBatch() {
    cancelled = true;
  }

  void startBatch() {
    if (!started) {
      started = true;
      client.countStartedBatch(isImmediate());
      startTimeMillis = world.loop.getNowMillis();
      scheduleStep(drawStepMillis(), () -> readInputs(true));
    }
  }

  private long drawStepMillis() {
    return world.drawChance(world.faultRates.straggler())
        ? world.random.nextLong(1000, 6000)
        : world.random.nextLong(5, 60);
  }

  private void scheduleStep(long delayMillis, Runnable step) {
    worker.process.scheduleAction(
        delayMillis,
        () -> (cancelled ? (Runnable) () -> failBatch(ErrorCode.CANCELLED) : step).run());
  }

  /** Reads the segments not yet consumed; the first step reads only some of them. */
  private void readInputs(boolean firstStep) {
    if (client.isFatalBatch(id)) {
      client.countInjectedFailure();
      worker.killProcess();
      return;
    }
    ErrorCode localFailure =
        worker.findLocalFailure(
            id, assignment.inputs().isEmpty() || assignment.outputDirectory() != null);
    if (localFailure != null) {
      failBatch(localFailure);
      return;
    }
    boolean complete = true;
    List<BatchProgress.SourceWait> newWaits = new ArrayList<>();
    for (StageAttempt input : assignment.inputs()) {
      SegmentList list = worker.segmentLists.get(input);
      if (list == null) {
        failBatch(ErrorCode.SEGMENT_UNAVAILABLE);
        return;
      }
      SkewSplit split = assignment.skewSplit();
      TaskRange range =
          split != null && split.producerStageId() == input.stageId()
              ? split.producerTasks()
              : readsAlignedInput(input.stageId(), list)
                  ? list.widenToSegments(assignment.getPartitions())
                  : list.getAllTasks();
      BitSet consumed = consumedTasks.computeIfAbsent(input, _ -> new BitSet());
      Set<String> awaitedIds = new LinkedHashSet<>();
      for (SegmentLocation entry : readPrefetched(input, list.listSegments(range), consumed)) {
        if (isConsumed(consumed, entry.id())) {
          continue;
        }
        if (firstStep && world.random.nextBoolean()) {
          complete = false;
        } else if (entry.worker() != null && mustWait(entry, entry.worker().workerId())) {
          complete = false;
          awaitedIds.add(entry.worker().workerId());
        } else if (!tryReadSegment(entry, consumed)) {
          ErrorCode storeFailure = entry.checkpointed() ? worker.findLocalFailure(id, true) : null;
          failBatch(Objects.requireNonNullElse(storeFailure, ErrorCode.SEGMENT_UNAVAILABLE));
          return;
        }
      }
      awaitedIds.forEach(
          sourceId ->
              newWaits.add(
                  new BatchProgress.SourceWait(
                      input.stageId(), sourceId, awaitedIds.size(), true)));
    }
    waits = newWaits;
    if (complete) {
      computeRows();
    } else {

      scheduleStep(firstStep ? drawStepMillis() : STALL_MILLIS, () -> readInputs(false));
    }
  }

  private boolean readsAlignedInput(int producerId, SegmentList list) {

    return ProducedData.isReadByTask(plan, id.stage().stageId(), producerId)
        && plan.getStage(producerId).hasAlignedOutput(list.getAllTasks().end());
  }

  private void computeRows() {
    long remainingMillis = client.getTaskMillis() * id.tasks().getTaskCount() - computedMillis;
    if (remainingMillis > 0) {
      long stepMillis = Math.min(remainingMillis, STALL_MILLIS);
      computedMillis += stepMillis;
      client.recordComputation(id, computedMillis, stepMillis);
      scheduleStep(stepMillis, this::computeRows);
      return;
    }
    if (computedMillis >= LONG_BATCH_MILLIS) {
      world.countEvent(Counter.LONG_BATCH);
    }
    // A write that has begun completes even if the batch is cancelled meanwhile.
    worker.process.scheduleAction(drawStepMillis(), this::writeOutput);
  }

  /** Takes the unconsumed segments that the worker has prefetched, and returns the others. */
  private List<SegmentLocation> readPrefetched(
      StageAttempt input, List<SegmentLocation> entries, BitSet consumed) {
    SimulatedPrefetch prefetch = worker.prefetches.get(input);
    if (prefetch == null || !prefetch.covers(assignment.getPartitions())) {
      return entries;
    }
    PrefetchedSegments.Division<ProducedData> division =
        prefetch.segments.divideSegments(
            entries.stream().filter(entry -> !isConsumed(consumed, entry.id())).toList());
    for (PrefetchedSegments.Entry<ProducedData> entry : division.prefetched()) {
      TaskRange tasks = entry.id().tasks();
      Violation.checkThat(
          consumed.get(tasks.start(), tasks.end()).isEmpty(),
          "Invariant 3: the prefetched %s repeats a task",
          entry.id());
      inputs.add(entry.slices());
      consumed.set(tasks.start(), tasks.end());
      world.countEvent(
          entries.stream()
                  .anyMatch(listed -> listed.id().equals(entry.id()) && listed.worker() != null)
              ? Counter.PREFETCHED_READ
              : Counter.PREFETCHED_READ_OF_LOST_SEGMENT);
    }
    for (SegmentLocation entry : division.remaining()) {
      Violation.checkThat(
          !isConsumed(consumed, entry.id()), "Invariant 3: %s was also prefetched", entry.id());
    }
    return division.remaining();
  }

  private static boolean isConsumed(BitSet consumed, BatchId segment) {
    TaskRange tasks = segment.tasks();
    if (consumed.nextClearBit(tasks.start()) >= tasks.end()) {
      return true;
    }
    int firstConsumed = consumed.nextSetBit(tasks.start());
    Violation.checkThat(
        firstConsumed < 0 || firstConsumed >= tasks.end(),
        "Invariant 3: %s merges ranges",
        segment);
    return false;
  }

  /**
   * A reader waits for a source that is paused or cut off until the leader lists another. After a
   * refusal it uses the checkpoint, or else keeps trying.
   */
  private boolean mustWait(SegmentLocation entry, String sourceId) {
    SimulatedWorker source = world.findWorker(sourceId);
    if (source != null && !worker.canReach(source)) {
      return true;
    }
    if ((source != null && !worker.isFetchRefused(source)) || entry.checkpointed()) {
      return false;
    }
    if (reportedSourceIds.add(sourceId)) {
      worker.sendMessage(
          new WorkerMessage.FetchFailed(
              id, entry.id(), sourceId, WorkerMessage.FetchError.WORKER_UNREACHABLE));
    }
    return true;
  }

  private boolean tryReadSegment(SegmentLocation entry, BitSet consumed) {
    ProducedData output =
        entry.worker() == null ? null : fetchSegment(entry.id(), entry.worker().workerId());
    if (output == null && entry.checkpointed() && worker.findLocalFailure(id, true) == null) {
      output = worker.hasCorruptReads() ? null : world.warehouse.findCheckpoint(entry.id());
      if (output == null) {
        worker.sendMessage(
            new WorkerMessage.FetchFailed(
                id, entry.id(), null, WorkerMessage.FetchError.CHECKPOINT_DAMAGED));
      } else {
        checkpointReadCount++;
        world.countEvent(Counter.CHECKPOINT_READ);
      }
    }
    if (output != null) {
      inputs.add(output);
      consumed.set(entry.id().tasks().start(), entry.id().tasks().end());
    }
    return output != null;
  }

  private @Nullable ProducedData fetchSegment(BatchId segment, String sourceId) {
    SimulatedWorker source = world.findWorker(sourceId);
    boolean reachable = source != null && worker.canReach(source) && !worker.isFetchRefused(source);
    ProducedData output =
        source != null && reachable && !worker.hasCorruptReads()
            ? source.findSegment(segment)
            : null;
    if (output == null) {
      worker.sendMessage(
          new WorkerMessage.FetchFailed(
              id,
              segment,
              sourceId,
              reachable
                  ? WorkerMessage.FetchError.SEGMENT_DAMAGED
                  : WorkerMessage.FetchError.WORKER_UNREACHABLE));
    }
    return output;
  }

  private void writeOutput() {

    int stageId = id.stage().stageId();
    ProducedData output =
        new ProducedData(
            assignment,
            inputs,
            client.getPlan().isRandom(originalStageId) ? world.random.nextLong() : 0,
            plan);
    OutputFiles files;
    if (assignment.outputDirectory() != null && world.capacity.refusesWrite()) {
      worker.finishBatch(
          id,
          new WorkerMessage.BatchFailed(
              id, ErrorCode.STORE_UNAVAILABLE, StoreCapacity.ERROR_MESSAGE, createMetrics()));
      return;
    }
    if (assignment.outputDirectory() != null) {
      // A restored log repeats execution ids, so real names have a random part.
      String uri =
          assignment.outputDirectory()
              + "/"
              + id.executionId()
              + "-"
              + world.commitFaults.getRestoreCount();
      int rowCount = id.tasks().getTaskCount();
      files =
          plan.getStage(stageId).output() instanceof StageOutput.TableWrite
              ? OutputFiles.createForTable(
                  List.of(new OutputManifest(uri, 1, 1, 0, 0, 1, rowCount, 1, List.of())),
                  List.of())
              : OutputFiles.createForResult(
                  List.of(new DataFile(uri, 1, rowCount, 0, List.of(), List.of())));
      world.warehouse.writeObject(uri, output);
    } else {
      files = OutputFiles.NONE;
    }
    scheduleStep(world.random.nextLong(10), () -> reportOutput(output, files));
  }

  private void reportOutput(ProducedData output, OutputFiles files) {
    if (world.drawChance(world.faultRates.batchFailure())) {
      client.countInjectedFailure();
      failBatch(INJECTED_CODES[world.random.nextInt(INJECTED_CODES.length)]);
    } else if (files.equals(OutputFiles.NONE) && worker.isDiskFull()) {
      failBatch(ErrorCode.DISK_FULL);
    } else {
      if (files.equals(OutputFiles.NONE)) {
        worker.addSegment(output);
      }
      worker.finishBatch(
          id,
          new WorkerMessage.BatchSucceeded(
              id, output.createResults(), files, createSizes(), createMetrics()));
    }
  }

  private PartitionSizes createSizes() {
    int stageId = id.stage().stageId();
    if (!(plan.getStage(stageId).output() instanceof StageOutput.Shuffle shuffle)) {
      return PartitionSizes.NONE;
    }
    long[] partitionBytes = new long[shuffle.partitioning().partitionCount()];
    Arrays.fill(partitionBytes, world.partitionBytes * id.tasks().getTaskCount());
    if (client.getPlan().skewedStageIds().contains(originalStageId)) {
      partitionBytes[0] *= 200;
    }
    return PartitionSizes.summarize(partitionBytes);
  }

  private BatchMetrics createMetrics() {
    long nanos = (world.loop.getNowMillis() - startTimeMillis) * 1_000_000;
    return new BatchMetrics(
        nanos, nanos, nanos, 0, 0, inputs.size(), createSizes().sumBytes(), 0, checkpointReadCount);
  }

  private void failBatch(ErrorCode code) {
    worker.finishBatch(id, new WorkerMessage.BatchFailed(id, code, "simulated", createMetrics()));
  }
}
