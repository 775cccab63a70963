package io.lineal.simulator.timed;

import io.lineal.core.message.BatchMetrics;
import io.lineal.core.message.BatchProgress;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.PartitionSizes;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.table.OutputFiles;
import io.lineal.core.task.TaskRange;
import io.lineal.core.task.TaskResults;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A running batch. It fetches its shuffle inputs, and then computes while it scans and writes. */
final class TimedBatch {
  // The costs that are assumed, not measured.
  private static final double SECONDS_PER_SLICE = 20e-6;
  private static final double CPU_TIME_SIGMA = 0.15;
  private static final double STEPS_PER_CPU_SECOND = 1000;

  private final TimedCluster cluster;
  private final Machine machine;
  private final CoordinatorMessage.RunBatch run;
  private final JobShape.StageCost cost;
  private final Runnable listener;
  private final long startMillis;
  private final List<TimedInput> inputs = new ArrayList<>();
  private final Map<StageAttempt, TimedPrefetch> prefetches = new LinkedHashMap<>();
  private final double cpuSeconds;
  private final double warmUpSeconds;
  private final ProcessCaches caches;
  private final TimedRoutes routes;

  private @Nullable ResourceOperation computation;

  TimedBatch(
      TimedCluster cluster,
      Machine machine,
      ProcessCaches caches,
      TimedRoutes routes,
      CoordinatorMessage.RunBatch run,
      Map<StageAttempt, TimedPrefetch> workerPrefetches,
      Runnable listener) {
    this.cluster = cluster;
    this.machine = machine;
    this.run = run;
    this.cost = cluster.workload.getBatchCost(run.batch());
    this.listener = listener;
    this.startMillis = cluster.loop.getNowMillis();
    this.caches = caches;
    this.routes = routes;
    int segmentCount = 0;
    for (StageAttempt input : run.inputs()) {
      if (isBroadcast(input) && caches.broadcasts.contains(input)) {
        continue;
      }
      segmentCount += cluster.segmentLists.getSources(input).segmentCount();
      TimedPrefetch prefetch = workerPrefetches.get(input);
      if (prefetch != null && prefetch.covers(run.getPartitions())) {
        prefetches.put(input, prefetch);
        prefetch.stopIfBehind();
        startInput(input, prefetch::getSkippedSources);
      } else {
        startInput(input, () -> cluster.segmentLists.getSources(input));
      }
    }
    this.cpuSeconds =
        cost.cpuSeconds() * StrictMath.exp(CPU_TIME_SIGMA * cluster.random.nextGaussian())
            + SECONDS_PER_SLICE * segmentCount;
    this.warmUpSeconds = caches.takeWarmUpSeconds(run.batch().stage().stageId(), cpuSeconds);
    startComputation();
  }

  private boolean isBroadcast(StageAttempt input) {
    return cluster.workload.shape().isBroadcast(input.stageId());
  }

  private void startInput(StageAttempt input, Supplier<SharedSegmentLists.Sources> sources) {
    inputs.add(
        new TimedInput(
            cluster,
            machine,
            input,
            sources,
            cluster.workload.getInputBytes(run, input),
            routes
                .planFetch(
                    input,
                    isBroadcast(input) ? new TaskRange(0, 1) : run.getPartitions(),
                    sources.get().segmentCount())
                .withSharedBlocks(cluster.pageCaches.sharesBlocks(run.batch(), input)),
            this::startComputation));
  }

  /** Fetches the input itself if it was waiting for that prefetch. */
  void dropPrefetch(StageAttempt input) {
    if (prefetches.remove(input) != null && computation == null) {
      startInput(input, () -> cluster.segmentLists.getSources(input));
    }
  }

  /** Does nothing unless the inputs have just become complete. */
  void startComputation() {
    if (computation == null
        && inputs.stream().allMatch(TimedInput::isComplete)
        && prefetches.values().stream().allMatch(TimedPrefetch::isIdle)) {
      run.inputs().stream().filter(this::isBroadcast).forEach(caches.broadcasts::add);
      double tableBytes = run.outputDirectory() == null ? 0 : cost.outputBytes();
      double hitShare = run.immediate() ? 0 : cluster.getCacheHitShare();
      double readBytes = cost.scanBytes() + (1 - hitShare) * cost.lookupBytes();
      double cacheBytes = hitShare * cost.lookupBytes() + (hitShare > 0 ? cost.scanBytes() : 0);
      computation =
          new ResourceOperation(cluster.loop, listener)
              .addRequest(machine.processor, cpuSeconds + warmUpSeconds);
      machine.addStoreRead(computation, readBytes);
      machine
          .addStoreWrite(computation, tableBytes)
          .addRequest(cluster.store.bytes, readBytes + tableBytes);
      machine.addDiskAccess(computation, cost.outputBytes() - tableBytes + cacheBytes, 0);
      ResourceOperation operation = computation;
      prefetches.forEach(
          (input, prefetch) ->
              prefetch.addDiskAccess(operation, cluster.workload.getInputBytes(run, input)));
    }
  }

  /** Follows the leader's lists, and returns false if an unread segment is lost. */
  boolean updateSources() {
    return computation != null
        || (inputs.stream().allMatch(TimedInput::updateSources)
            && prefetches.values().stream().allMatch(TimedPrefetch::updateSources));
  }

  void cancelBatch() {
    inputs.forEach(TimedInput::cancelTransfers);
    if (computation != null) {
      computation.cancelOperation();
    }
  }

  BatchProgress getProgress(long intervalMillis) {
    List<BatchProgress.SourceWait> waits = new ArrayList<>();
    inputs.forEach(input -> input.reportWaits(intervalMillis, waits::add));
    prefetches.values().forEach(prefetch -> prefetch.reportWaits(intervalMillis, waits::add));
    double share = computation == null ? 0 : 1 - computation.getRemainingShare();
    return new BatchProgress(
        run.batch().executionId(),
        (long) (getCpuNanos() * share),
        (long) (STEPS_PER_CPU_SECOND * cpuSeconds * share),
        waits.stream().distinct().toList());
  }

  private double getCpuNanos() {
    return 1e9 * (cpuSeconds + warmUpSeconds) * machine.getCpuTimeFactor();
  }

  WorkerMessage.BatchSucceeded createReport() {
    int taskCount = run.batch().tasks().getTaskCount();
    long cpuNanos = (long) getCpuNanos();
    return new WorkerMessage.BatchSucceeded(
        run.batch(),
        new TaskResults(new long[taskCount], new long[taskCount]),
        OutputFiles.NONE,
        createSizes(),
        new BatchMetrics(
            (cluster.loop.getNowMillis() - startMillis) * 1_000_000,
            cpuNanos,
            cpuNanos,
            0,
            (long) (cost.scanBytes() + cost.lookupBytes()),
            (long) cost.shuffleReadBytes(),
            (long) cost.outputBytes(),
            0,
            0));
  }

  /**
   * Returns even sizes, in a summary as large as a real one, so that the leader's heap is
   * realistic.
   */
  private PartitionSizes createSizes() {
    if (run.outputDirectory() != null) {
      return PartitionSizes.NONE;
    }
    int bucketCount =
        PartitionSizes.getBucketCount(cluster.workload.getPartitionCount(run.batch().stage()));
    long[] bucketBytes = new long[bucketCount];
    Arrays.fill(bucketBytes, (long) (cost.outputBytes() / bucketCount));
    return new PartitionSizes(
        bucketBytes, IntStream.range(0, bucketCount).toArray(), new long[bucketCount]);
  }
}
