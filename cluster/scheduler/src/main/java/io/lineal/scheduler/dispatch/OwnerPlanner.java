package io.lineal.scheduler.dispatch;

import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.StageInput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.settings.ShuffleSettings;
import io.lineal.core.task.TaskRange;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.jobs.TaskOwners.OwnedRange;
import io.lineal.scheduler.policy.OutputForecast;
import io.lineal.scheduler.policy.RangeDivider;
import io.lineal.scheduler.state.AttemptState;
import io.lineal.scheduler.state.Segment;
import io.lineal.scheduler.state.StageState;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides the partitions of one job's stages among the workers, so that a task runs where its input
 * already is or can be prefetched. See journal/owner-prefetch.md.
 */
final class OwnerPlanner {
  /** A producer's partition sizes are extrapolated once this share of its tasks is accepted. */
  private static final double SAMPLE_SHARE = 0.25;

  /** With this share of its bytes in its own tasks' partitions, a stage is co-partitioned. */
  private static final double MIN_LOCAL_SHARE = 1.0 / 3;

  /** Relative to the range of the mean task; the last batches of a stage are about a third. */
  private static final double MIN_RANGE_SHARE = 0.2;

  /** A range with this part of a slot's tasks is also kept, such as one stolen from an owner. */
  private static final double MIN_SLOT_SHARE = 0.05;

  /** A slot reads this much shuffle input in less time than a new process loads its code. */
  private static final long SHORT_STAGE_BYTES_PER_SLOT = 32L << 20;

  /** Rounding a range to whole steps then changes it by less than workers' speeds vary. */
  private static final int MIN_STEPS_PER_RANGE = 8;

  /** A worker writes a few segments, and a page of several partitions has a few KiB. */
  private static final long MAX_STEP_BYTES_PER_WORKER = 32 << 10;

  private final WorkerPool workers;
  private final JobRuntime job;
  private final ShuffleSettings.PrefetchMode mode;

  /** By stage id. A stage with an empty list runs in rising order on any worker. */
  private final Map<Integer, List<OwnedRange>> plans = new TreeMap<>();

  OwnerPlanner(WorkerPool workers, JobRuntime job) {
    this.workers = workers;
    this.job = job;
    mode = job.state.getSetting(ShuffleSettings.SHUFFLE_PREFETCH);
  }

  /** Returns the owners of a stage's partitions, or null while its input is too little known. */
  @Nullable List<OwnedRange> findPlan(StagePlan stage) {
    List<OwnedRange> plan = plans.get(stage.id());
    if (plan == null) {
      plan = createPlan(stage);
      if (plan != null) {
        plans.put(stage.id(), plan);
      }
    }
    return plan;
  }

  /**
   * Makes a later attempt of the stage plan again, for the workers that exist then. The owners of a
   * refuted scan keep their ranges, because they have cached them.
   */
  void forgetPlan(int stageId) {
    StageState stage = job.state.getStage(stageId);
    if (!stage.wasRefuted() || listProducers(stage.getPlan()).findAny().isPresent()) {
      plans.remove(stageId);
    }
  }

  boolean mayPrefetch() {
    return mode != ShuffleSettings.PrefetchMode.NEVER;
  }

  /** Leaves a producer's consumers without owners, unless one has started. */
  boolean tryRemoveOwners(StageState producer) {
    int[] consumerIds = job.state.getGraph().getConsumers(producer.getId()).stream().toArray();
    if (Arrays.stream(consumerIds).anyMatch(stageId -> job.findRun(stageId) != null)) {
      return false;
    }
    Arrays.stream(consumerIds).forEach(stageId -> plans.put(stageId, List.of()));
    return true;
  }

  /**
   * In the stages that have not started, gives the ranges of each lost owner to a worker that has
   * none, such as its replacement. Returns the successor of each such owner.
   */
  Map<RegisteredWorker, RegisteredWorker> replaceLostOwners() {
    Map<RegisteredWorker, RegisteredWorker> successors = new LinkedHashMap<>();
    for (Map.Entry<Integer, List<OwnedRange>> entry : plans.entrySet()) {
      List<OwnedRange> plan = entry.getValue();
      if (job.findRun(entry.getKey()) == null && plan.stream().anyMatch(this::hasLostOwner)) {
        Set<RegisteredWorker> owners =
            plan.stream().map(OwnedRange::owner).collect(Collectors.toSet());
        owners.addAll(successors.values());
        Iterator<RegisteredWorker> spareWorkers =
            listCandidates().stream()
                .filter(worker -> !owners.contains(worker) && job.fitsWorker(worker))
                .iterator();
        if (successors.isEmpty() && !spareWorkers.hasNext()) {
          continue;
        }
        List<OwnedRange> ranges = new ArrayList<>();
        for (OwnedRange range : plan) {
          if (hasLostOwner(range) && spareWorkers.hasNext()) {
            successors.computeIfAbsent(range.owner(), _ -> spareWorkers.next());
          }
          ranges.add(
              new OwnedRange(range.tasks(), successors.getOrDefault(range.owner(), range.owner())));
        }
        entry.setValue(ranges);
      }
    }
    return successors;
  }

  private boolean hasLostOwner(OwnedRange range) {
    return !range.owner().isReachable()
        || range.owner().hasCondition(RegisteredWorker.Condition.DRAINING);
  }

  /**
   * Returns the batches of a producer's other consumers that look up rows, whose owners follow a
   * scan and so have not prefetched their partitions.
   */
  int countLookupBatches(StageState producer, StageState firstConsumer) {
    return job.state.getGraph().getConsumers(producer.getId()).stream()
        .filter(stageId -> stageId != firstConsumer.getId())
        .mapToObj(stageId -> findPairedScan(job.state.getStage(stageId).getPlan()))
        .mapToInt(
            scan -> scan != null && scan.isSealed() ? scan.getAttempt().getSegments().size() : 0)
        .sum();
  }

  private @Nullable List<OwnedRange> createPlan(StagePlan stage) {
    List<StageState> producers = listProducers(stage).toList();
    if (workers.getConnectedWorkerCount() == 1) {
      return List.of();
    } else if (producers.isEmpty()) {
      return fillsInputCache(stage) ? divideScan(stage) : List.of();
    }
    // An aligned input can be read from any worker with a few requests, so it counts last.
    StageState largest =
        producers.stream()
            .max(
                Comparator.comparing((StageState producer) -> !isAligned(producer))
                    .thenComparingLong(producer -> producer.getPlan().estimatedBytes()))
            .orElseThrow();
    if (!isSampled(largest) || workers.getConnectedWorkerCount() == 0) {
      return null;
    }
    StageState scan = findPairedScan(stage);
    if (scan != null) {
      return scan.isSealed() ? removeSmallRanges(listWriters(scan, stage), stage) : null;
    }
    if (isAligned(largest)) {
      // The tasks that other workers took from an owner would each be a small batch.
      List<OwnedRange> plan = plans.getOrDefault(largest.getId(), List.of());
      return !plan.isEmpty() ? plan : largest.isSealed() ? listWriters(largest, stage) : null;
    }
    for (StageState other : job.state.getStages()) {
      List<OwnedRange> plan = plans.getOrDefault(other.getId(), List.of());
      if (!plan.isEmpty() && listProducers(other.getPlan()).anyMatch(largest::equals)) {
        return plan;
      }
    }
    long[] bytes = new long[stage.taskCount()];
    for (StageState producer : producers) {
      if (isSampled(producer)) {
        long[] producerBytes = OutputForecast.estimatePartitionBytes(producer);
        Arrays.setAll(bytes, partition -> bytes[partition] + producerBytes[partition]);
      }
    }
    double localShare = OutputForecast.estimateLocalShare(largest, stage.taskCount());
    if (localShare > MIN_LOCAL_SHARE) {
      List<OwnedRange> plan =
          largest.isSealed()
              ? listWriters(largest, stage)
              : scaleRanges(plans.getOrDefault(largest.getId(), List.of()), largest, stage);
      // Balanced ranges would fetch all bytes, and these fetch only the ones that are not local.
      if (!mayPrefetch() || computeImbalance(plan, bytes) * (1 - localShare) <= 1) {
        return plan.isEmpty() && !largest.isSealed() ? null : plan;
      }
    }
    long totalBytes = Arrays.stream(bytes).sum();
    boolean small =
        mode == ShuffleSettings.PrefetchMode.AUTO && totalBytes <= StageRuntime.SMALL_STAGE_BYTES;
    return !small && mayPrefetch() ? dividePartitions(bytes, workers::getShuffleSpeed) : List.of();
  }

  /** The mode ALWAYS takes local tables along this path, for tests. */
  private boolean fillsInputCache(StagePlan stage) {
    return listRowIdScans(stage.root())
        .anyMatch(
            location ->
                !location.startsWith("file:") || mode == ShuffleSettings.PrefetchMode.ALWAYS);
  }

  /**
   * Adjacent batches of one worker share their footers and boundary pages in its cache, and become
   * one range of the lookup. See journal/lookup-prefetch.md.
   */
  private List<OwnedRange> divideScan(StagePlan stage) {
    long[] bytes = new long[stage.taskCount()];
    Arrays.fill(bytes, stage.estimatedBytes() / bytes.length);
    return dividePartitions(bytes, workers::getSpeed);
  }

  Stream<StageState> listProducers(StagePlan stage) {
    return stage.inputs().stream()
        .filter(input -> !input.broadcast())
        .map(StageInput::stageId)
        .map(job.state::getStage);
  }

  /** See {@link StagePlan#hasAlignedOutput}. Before the stage starts, it has no skew split. */
  static boolean isAligned(StageState producer) {
    AttemptState attempt = producer.findAttempt();
    StagePlan plan = producer.getPlan();
    return plan.hasAlignedOutput(attempt == null ? plan.taskCount() : attempt.getTaskCount());
  }

  static boolean isSampled(StageState producer) {
    AttemptState attempt = producer.findAttempt();
    return attempt != null
        && attempt.getAcceptedTaskCount() >= SAMPLE_SHARE * attempt.getTaskCount();
  }

  boolean looksUpRows(StagePlan stage) {
    return findPairedScan(stage) != null;
  }

  /** Returns the stage whose scan tasks a stage's row lookup repeats, or null. */
  private @Nullable StageState findPairedScan(StagePlan stage) {
    List<String> locations = listRowIdScans(stage.root()).toList();
    return job.state.getGraph().getAncestors(stage.id()).stream()
        .mapToObj(job.state::getStage)
        .filter(ancestor -> ancestor.getPlan().taskCount() == stage.taskCount())
        .filter(ancestor -> listRowIdScans(ancestor.getPlan().root()).anyMatch(locations::contains))
        .findFirst()
        .orElse(null);
  }

  private static Stream<String> listRowIdScans(PlanNode node) {
    return node instanceof PlanNode.Scan scan && scan.scan().pairedColumns() != null
        ? Stream.of(scan.scan().location())
        : node.getInputs().stream().flatMap(OwnerPlanner::listRowIdScans);
  }

  /**
   * Returns the largest factor by which an owner's share of the bytes exceeds that of the tasks.
   */
  private static double computeImbalance(List<OwnedRange> plan, long[] bytes) {
    Map<RegisteredWorker, LongSummaryStatistics> bytesByOwner = new HashMap<>();
    for (OwnedRange range : plan) {
      Arrays.stream(bytes, range.tasks().start(), range.tasks().end())
          .forEach(bytesByOwner.computeIfAbsent(range.owner(), _ -> new LongSummaryStatistics()));
    }
    double meanBytes = Math.max(1, Arrays.stream(bytes).average().orElse(0));
    // An owner of a few tasks has room for a large one.
    double minTaskCount = (double) bytes.length / Math.max(1, bytesByOwner.size());
    return bytesByOwner.values().stream()
        .mapToDouble(
            sizes ->
                (double) sizes.getSum()
                    / Math.max((double) sizes.getCount(), minTaskCount)
                    / meanBytes)
        .max()
        .orElse(1);
  }

  /** Gives each task of {@code stage} to the worker that ran the same share of {@code earlier}. */
  private List<OwnedRange> listWriters(StageState earlier, StagePlan stage) {
    List<OwnedRange> ranges = new ArrayList<>();
    for (Segment segment : earlier.getAttempt().getSegments()) {
      RegisteredWorker writer = workers.findWorker(segment.workerId());
      TaskRange tasks = segment.getTasks();
      if (writer != null && tasks.end() <= earlier.getPlan().taskCount()) {
        if (!ranges.isEmpty()
            && ranges.getLast().owner().equals(writer)
            && ranges.getLast().tasks().end() == tasks.start()) {
          tasks = new TaskRange(ranges.removeLast().tasks().start(), tasks.end());
        }
        ranges.add(new OwnedRange(tasks, writer));
      }
    }
    return scaleRanges(ranges, earlier, stage);
  }

  /**
   * A repair spreads single tasks over all workers. As ranges, each would be a batch and a file.
   */
  private List<OwnedRange> removeSmallRanges(List<OwnedRange> ranges, StagePlan stage) {
    double typicalTaskCount =
        ranges.stream().mapToDouble(range -> Math.pow(range.tasks().getTaskCount(), 2)).sum()
            / stage.taskCount();
    double minTaskCount =
        Math.min(
            MIN_RANGE_SHARE * typicalTaskCount,
            MIN_SLOT_SHARE * stage.taskCount() / workers.getPlanningSlotCount());
    return ranges.stream().filter(range -> range.tasks().getTaskCount() >= minTaskCount).toList();
  }

  /** A hash has the same relative position among any number of partitions. */
  private static List<OwnedRange> scaleRanges(
      List<OwnedRange> ranges, StageState earlier, StagePlan stage) {
    double scale = (double) stage.taskCount() / earlier.getPlan().taskCount();
    List<OwnedRange> scaled = new ArrayList<>();
    for (OwnedRange range : ranges) {
      int start = (int) Math.round(scale * range.tasks().start());
      int end = (int) Math.round(scale * range.tasks().end());
      if (start < end) {
        scaled.add(new OwnedRange(new TaskRange(start, end), range.owner()));
      }
    }
    return scaled;
  }

  /**
   * Gives each worker one range, whose bytes are in proportion to the worker's throughput. Ranges
   * end at multiples of a power of two, as pages do, so that two owners rarely fetch one page.
   */
  private List<OwnedRange> dividePartitions(
      long[] bytes, ToDoubleFunction<RegisteredWorker> slotSpeed) {
    job.getRuns().forEach(StageRuntime::updateSpeeds);
    List<RegisteredWorker> owners = selectOwners(bytes.length, Arrays.stream(bytes).sum());
    int step = chooseStep(bytes.length, Arrays.stream(bytes).sum() + bytes.length, owners.size());
    long[] stepBytes = new long[Math.ceilDiv(bytes.length, step)];
    for (int partition = 0; partition < bytes.length; partition++) {
      stepBytes[partition / step] += bytes[partition] + 1;
    }
    int[] stepEnds =
        RangeDivider.divideWeights(
            stepBytes,
            owners.stream()
                .mapToDouble(owner -> owner.getSlotCount() * slotSpeed.applyAsDouble(owner))
                .toArray());
    List<OwnedRange> ranges = new ArrayList<>();
    int start = 0;
    for (int index = 0; index < stepEnds.length; index++) {
      int end = Math.min(stepEnds[index] * step, bytes.length);
      if (start < end) {
        ranges.add(new OwnedRange(new TaskRange(start, end), owners.get(index)));
      }
      start = end;
    }
    return ranges;
  }

  /** Returns a number of partitions that few pages exceed, if that keeps the ranges balanced. */
  private static int chooseStep(int partitionCount, long byteCount, int ownerCount) {
    long pagePartitionCount = MAX_STEP_BYTES_PER_WORKER * ownerCount * partitionCount / byteCount;
    int maxStep = partitionCount / Math.max(1, ownerCount) / MIN_STEPS_PER_RANGE;
    return Integer.highestOneBit(Math.clamp(pagePartitionCount, 1, Math.max(1, maxStep)));
  }

  /**
   * With fewer tasks than slots, a stage ends with its slowest owner. A short stage would end with
   * a new process.
   */
  private List<RegisteredWorker> selectOwners(int taskCount, long byteCount) {
    List<RegisteredWorker> owners = new ArrayList<>(listCandidates());
    long submitTimeMillis = job.state.getSubmission().submitTimeMillis();
    List<RegisteredWorker> olderWorkers =
        owners.stream()
            .filter(owner -> !workers.isWarmingUpSince(owner, submitTimeMillis))
            .toList();
    if (byteCount < SHORT_STAGE_BYTES_PER_SLOT * countSlots(olderWorkers)) {
      owners = new ArrayList<>(olderWorkers);
    }
    int spareSlotCount = countSlots(owners) - taskCount;
    double speedLimit = owners.stream().mapToDouble(workers::getSpeed).average().orElse(0);
    for (RegisteredWorker worker :
        owners.stream().sorted(Comparator.comparingDouble(workers::getSpeed)).toList()) {
      if (worker.getSlotCount() <= spareSlotCount && workers.getSpeed(worker) < speedLimit) {
        owners.remove(worker);
        spareSlotCount -= worker.getSlotCount();
      }
    }
    return owners;
  }

  private static int countSlots(List<RegisteredWorker> owners) {
    return owners.stream().mapToInt(RegisteredWorker::getSlotCount).sum();
  }

  private List<RegisteredWorker> listCandidates() {
    return workers.getWorkers().stream()
        .filter(worker -> worker.isEligible() && !job.exclusions.isExcluded(worker))
        .toList();
  }
}
