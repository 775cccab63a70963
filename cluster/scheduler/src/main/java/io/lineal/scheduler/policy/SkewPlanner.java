package io.lineal.scheduler.policy;

import io.lineal.core.message.PartitionSizes;
import io.lineal.core.plan.StageInput;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.task.TaskRange;
import io.lineal.scheduler.api.SplitPartition;
import io.lineal.scheduler.state.AttemptState;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.scheduler.state.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Divides the oversized partitions of a stage's splittable inputs among several tasks. A
 * partition's size is its input bytes plus its {@link PairCosts}.
 */
public final class SkewPlanner {
  private static final int MIN_SKEW_FACTOR = 3;

  private SkewPlanner() {}

  /** Returns the input above which one task would outlast its stage. */
  public static long getMaxTaskBytes(long totalBytes, int taskCount, int slotCount) {
    return Math.max(totalBytes / (2L * slotCount), MIN_SKEW_FACTOR * totalBytes / taskCount);
  }

  /** Plans the splits of a stage whose inputs are all sealed. */
  public static List<SplitPartition> planSplits(
      DurableJob job, StagePlan plan, int slotCount, long minSplitBytes) {
    // A result is ordered by task index, which the added tasks would not keep.
    if (plan.output() instanceof StageOutput.Result
        || plan.inputs().stream().noneMatch(StageInput::splittable)) {
      return List.of();
    }
    Map<Integer, long[]> inputBytes = TaskWeights.estimateInputBytes(job, plan);
    long[] taskBytes = new long[plan.taskCount()];
    for (long[] partitionBytes : inputBytes.values()) {
      Arrays.setAll(taskBytes, partition -> taskBytes[partition] + partitionBytes[partition]);
    }
    long[] pairBytes = PairCosts.estimateCosts(job, plan, inputBytes);
    long totalBytes = Arrays.stream(taskBytes).sum();
    long totalCost = totalBytes + Arrays.stream(pairBytes).sum();
    long maxTaskBytes =
        Math.max(minSplitBytes, getMaxTaskBytes(totalBytes, plan.taskCount(), slotCount));
    long maxTaskCost =
        Math.max(minSplitBytes, getMaxTaskBytes(totalCost, plan.taskCount(), slotCount));
    List<SplitPartition> splits = new ArrayList<>();
    for (int partition = 0; partition < plan.taskCount(); partition++) {
      // Bytes also count alone, so that a wrong estimate of pairs hides no large partition.
      boolean hasManyBytes = taskBytes[partition] > maxTaskBytes;
      if (!hasManyBytes && taskBytes[partition] + pairBytes[partition] <= maxTaskCost) {
        continue;
      }
      Map.Entry<Integer, Long> input = findLargestSplittableInput(plan, inputBytes, partition);
      long otherBytes = taskBytes[partition] - input.getValue();
      long partCount =
          Math.max(
              hasManyBytes ? countParts(input.getValue(), otherBytes, 0, maxTaskBytes) : 1,
              countParts(input.getValue(), otherBytes, pairBytes[partition], maxTaskCost));
      if (input.getValue() > 0 && partCount > 1) {
        AttemptState producer = job.getStage(input.getKey()).getAttempt();
        List<TaskRange> ranges = divideProducer(producer, partition, partCount);
        if (ranges.size() > 1) {
          splits.add(new SplitPartition(partition, input.getKey(), ranges));
        }
      }
    }
    return splits;
  }

  /** Each part reads the other inputs whole, so its own share is no smaller than they are. */
  static long countParts(long dividedBytes, long otherBytes, long pairBytes, long maxTaskBytes) {
    long partBytes = Math.max(1, Math.max(maxTaskBytes / 2, otherBytes));
    return Math.ceilDiv(dividedBytes + pairBytes, partBytes);
  }

  /**
   * Returns the producer's stage id and its bytes in the partition, which are 0 if there is none.
   */
  private static Map.Entry<Integer, Long> findLargestSplittableInput(
      StagePlan plan, Map<Integer, long[]> inputBytes, int partition) {
    Map.Entry<Integer, Long> largest = Map.entry(0, 0L);
    for (StageInput input : plan.inputs()) {
      long[] partitionBytes = inputBytes.get(input.stageId());
      if (input.splittable()
          && !input.broadcast()
          && partitionBytes != null
          && partitionBytes[partition] > largest.getValue()) {
        largest = Map.entry(input.stageId(), partitionBytes[partition]);
      }
    }
    return largest;
  }

  /** Cuts at segment boundaries, so a part has the same rows on every copy and retry (F22). */
  private static List<TaskRange> divideProducer(
      AttemptState producer, int partition, long partCount) {
    long remainingBytes = 0;
    for (Segment segment : producer.getSegments()) {
      remainingBytes += getHeavyBytes(segment.sizes(), partition);
    }
    List<TaskRange> ranges = new ArrayList<>();
    int start = 0;
    long partBytes = 0;
    for (Segment segment : producer.getSegments()) {
      long segmentBytes = getHeavyBytes(segment.sizes(), partition);
      long remainingPartCount = partCount - ranges.size();
      if (partBytes > 0
          && segmentBytes > 0
          && remainingPartCount > 1
          && partBytes + segmentBytes / 2 > remainingBytes / remainingPartCount) {
        ranges.add(new TaskRange(start, segment.getTasks().start()));
        start = segment.getTasks().start();
        remainingBytes -= partBytes;
        partBytes = 0;
      }
      partBytes += segmentBytes;
    }
    ranges.add(new TaskRange(start, producer.getTaskCount()));
    return ranges;
  }

  private static long getHeavyBytes(PartitionSizes sizes, int partition) {
    for (int index = 0; index < sizes.heavyPartitions().length; index++) {
      if (sizes.heavyPartitions()[index] == partition) {
        return sizes.heavyBytes()[index];
      }
    }
    return 0;
  }
}
