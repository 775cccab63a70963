package io.lineal.scheduler.policy;

import io.lineal.core.message.SkewSplit;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.PlanScans;
import io.lineal.core.plan.StageInput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.task.TaskRange;
import io.lineal.scheduler.state.AttemptState;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.scheduler.state.StageState;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The estimated input bytes of each task of a stage attempt, at least 1. */
public final class TaskWeights {
  private static final int MAX_HEAVY_TASK_COUNT = 1024;

  /** Element {@code i} is the total weight of the tasks before task {@code i}. */
  private final long[] prefixSums;

  private final double shuffleShare;

  TaskWeights(long[] weights, double shuffleShare) {
    this.shuffleShare = shuffleShare;
    prefixSums = new long[weights.length + 1];
    for (int taskIndex = 0; taskIndex < weights.length; taskIndex++) {
      prefixSums[taskIndex + 1] = prefixSums[taskIndex] + Math.max(1, weights[taskIndex]);
    }
  }

  /** Adds the measured sizes of the shuffle inputs and the planner's estimate of the scans. */
  public static TaskWeights estimateWeights(DurableJob job, StageState stage) {
    StagePlan plan = stage.getPlan();
    long[] weights = new long[stage.getAttempt().getTaskCount()];
    Map<Integer, SkewSplit> splits = stage.getAttempt().getSkewSplits();
    Map<Integer, Integer> partCounts = new HashMap<>();
    splits.values().forEach(split -> partCounts.merge(split.partition(), 1, Integer::sum));
    Map<Integer, long[]> inputBytes = estimateInputBytes(job, plan);
    listForwardedInputs(plan.root()).forEach(inputBytes::remove);
    if (inputBytes.isEmpty()) {
      return new TaskWeights(ScanWeights.estimateWeights(plan, weights.length), 0);
    }
    inputBytes.forEach(
        (producerId, partitionBytes) -> {
          for (int taskIndex = 0; taskIndex < weights.length; taskIndex++) {
            SkewSplit split = splits.isEmpty() ? null : splits.get(taskIndex);
            int partition = split == null ? taskIndex : split.partition();
            boolean divided = split != null && split.producerStageId() == producerId;
            weights[taskIndex] +=
                partitionBytes[partition] / (divided ? partCounts.getOrDefault(partition, 1) : 1);
          }
        });
    if (!splits.isEmpty()) {
      addPairCosts(PairCosts.estimateCosts(job, plan, inputBytes), splits, partCounts, weights);
    }
    if (PlanScans.listScans(plan).isEmpty()) {
      return new TaskWeights(weights, 1);
    }
    double shuffleBytes = (double) Arrays.stream(weights).sum();
    long[] scanWeights = ScanWeights.estimateWeights(plan, weights.length);
    RescanWeights.correctWeights(job, plan, scanWeights);
    Arrays.setAll(weights, taskIndex -> weights[taskIndex] + scanWeights[taskIndex]);
    return new TaskWeights(weights, shuffleBytes / Math.max(1, Arrays.stream(weights).sum()));
  }

  /** A stage that forwards the row ids of a producer reads only a small part of its bytes. */
  private static Stream<Integer> listForwardedInputs(PlanNode root) {
    return root.getInputs().stream()
        .filter(PlanNode.OncePerPartition.class::isInstance)
        .flatMap(TaskWeights::listShuffleInputs);
  }

  private static Stream<Integer> listShuffleInputs(PlanNode node) {
    return node instanceof PlanNode.ShuffleRead read
        ? Stream.of(read.stageId())
        : node.getInputs().stream().flatMap(TaskWeights::listShuffleInputs);
  }

  /** Returns the part of the weight that comes from shuffles; a row lookup scans the rest. */
  public double getShuffleShare() {
    return shuffleShare;
  }

  /**
   * Makes the parts of a partition with many pairs start first, each in a batch of its own. Pairs
   * at most double the total, so that a wrong estimate cannot put all other tasks in one batch.
   */
  private static void addPairCosts(
      long[] costs,
      Map<Integer, SkewSplit> splits,
      Map<Integer, Integer> partCounts,
      long[] weights) {
    double totalCost =
        partCounts.keySet().stream().mapToDouble(partition -> costs[partition]).sum();
    double scale = Math.min(1, Arrays.stream(weights).sum() / Math.max(1, totalCost));
    splits.forEach(
        (taskIndex, split) ->
            weights[taskIndex] +=
                (long)
                    (scale
                        * costs[split.partition()]
                        / partCounts.getOrDefault(split.partition(), 1)));
  }

  /** Returns the partition sizes of each input that is not broadcast, by producer stage id. */
  static Map<Integer, long[]> estimateInputBytes(DurableJob job, StagePlan plan) {
    Map<Integer, long[]> inputBytes = new TreeMap<>();
    for (StageInput input : plan.inputs()) {
      if (!input.broadcast()) {
        AttemptState producer = job.getStage(input.stageId()).getAttempt();
        inputBytes.put(input.stageId(), producer.getPartitionStatistics().estimatePartitionBytes());
      }
    }
    return inputBytes;
  }

  public int getTaskCount() {
    return prefixSums.length - 1;
  }

  public long getTotalWeight() {
    return prefixSums[getTaskCount()];
  }

  public long getWeight(TaskRange tasks) {
    return prefixSums[tasks.end()] - prefixSums[tasks.start()];
  }

  public long getWeight(int taskIndex) {
    return prefixSums[taskIndex + 1] - prefixSums[taskIndex];
  }

  /** Returns the heaviest of the tasks above twice the mean weight, heaviest first. */
  public int[] findHeavyTasks() {
    long threshold = 2 * getTotalWeight() / Math.max(1, getTaskCount());
    return IntStream.range(0, getTaskCount())
        .filter(taskIndex -> getWeight(taskIndex) > threshold)
        .boxed()
        .sorted(Comparator.comparingLong(taskIndex -> -getWeight(taskIndex)))
        .limit(MAX_HEAVY_TASK_COUNT)
        .mapToInt(Integer::intValue)
        .toArray();
  }
}
