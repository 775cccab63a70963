package io.lineal.simulator.check;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.SkewSplit;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.task.DuplicateSample;
import io.lineal.core.task.HashSum;
import io.lineal.core.task.TaskRange;
import io.lineal.core.task.TaskResults;
import io.lineal.simulator.plan.SimulatedPlan;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The data that one execution really produced, with the data that it really read. The scheduler's
 * bookkeeping has no part in it.
 */
public final class ProducedData {
  /** A prime, so that a product changes with each of its factors. */
  static final long MODULUS = Integer.MAX_VALUE;

  private final CoordinatorMessage.RunBatch assignment;
  private final List<ProducedData> inputs;
  private final long[] values;
  private final long valueSum;
  private final boolean isRefuted;
  private final JobPlan plan;
  private final int stageId;

  /**
   * Computes a value per task that depends on every value read, but not on how the producers' tasks
   * were batched. It is linear in each input stage, so the parts of a split partition add up to the
   * value of the whole partition, as their rows do.
   *
   * @param draw the execution's random choices, or 0 for a deterministic stage
   * @param plan the one that the worker has
   */
  public ProducedData(
      CoordinatorMessage.RunBatch assignment, List<ProducedData> inputs, long draw, JobPlan plan) {
    this.plan = plan;
    PlanNode root = plan.getStage(assignment.batch().stage().stageId()).root();
    isRefuted =
        (root.containsSpeculation()
                && assignment.batch().stage().attempt() == PlanNode.Speculation.OPTIMISTIC_ATTEMPT)
            || inputs.stream().anyMatch(ProducedData::isRefuted);
    this.assignment = assignment;
    this.stageId = getOriginalId(assignment.batch().stage().stageId());
    this.inputs = List.copyOf(inputs);
    Map<Integer, Long> sumsByStage = new HashMap<>();
    Map<Integer, Map<Integer, Long>> partitionSumsByStage = new HashMap<>();
    for (ProducedData input : inputs) {
      if (isReadByTask(plan, getBatch().stage().stageId(), input.getBatch().stage().stageId())) {
        input.addValuesTo(
            partitionSumsByStage.computeIfAbsent(input.getStageId(), _ -> new HashMap<>()));
      } else {
        sumsByStage.merge(input.getStageId(), input.valueSum, Long::sum);
      }
    }
    long product =
        sumsByStage.values().stream().reduce(1L, (left, sum) -> left * (sum % MODULUS) % MODULUS);
    long seed = mixBits(mixBits(draw) + getStageId());
    TaskRange tasks = getBatch().tasks();
    this.values = new long[tasks.getTaskCount()];
    Arrays.setAll(
        values,
        offset -> {
          int partition = getPartition(tasks.start() + offset);
          long factor = Math.floorMod(mixBits(seed + partition), MODULUS);
          for (Map<Integer, Long> sums : partitionSumsByStage.values()) {
            Violation.checkThat(
                sums.containsKey(partition) || assignment.skewSplit() != null,
                "P2: %s has not read the task that wrote its partition %d",
                getBatch(),
                partition);
            factor = factor * (sums.getOrDefault(partition, 0L) % MODULUS) % MODULUS;
          }
          return factor * product % MODULUS;
        });
    this.valueSum = Arrays.stream(values).sum();
  }

  /** Returns whether each task of a stage gets only the rows of the producer's equal partition. */
  public static boolean isReadByTask(JobPlan plan, int stageId, int producerId) {
    StagePlan producer = plan.getStage(producerId);
    return producer.hasAlignedOutput(producer.taskCount())
        && plan.getStage(stageId).inputs().stream()
            .noneMatch(input -> input.stageId() == producerId && input.broadcast());
  }

  private void addValuesTo(Map<Integer, Long> sumsByPartition) {
    TaskRange tasks = getBatch().tasks();
    for (int taskIndex = tasks.start(); taskIndex < tasks.end(); taskIndex++) {
      sumsByPartition.merge(getPartition(taskIndex), getValue(taskIndex), Long::sum);
    }
  }

  int getPartition(int taskIndex) {
    SkewSplit split = assignment.skewSplit();
    return split == null ? taskIndex : split.partition();
  }

  private static long mixBits(long value) {
    return new SplittableRandom(value).nextLong();
  }

  public BatchId getBatch() {
    return assignment.batch();
  }

  /** Returns the stage of the first plan, of which a revision's stage is a further attempt. */
  public int getStageId() {
    return stageId;
  }

  int getOriginalId(int revisedStageId) {
    return SimulatedPlan.getOriginalId(plan.getStage(revisedStageId).description());
  }

  /** Returns one row per task, with the task's value as its fingerprint. */
  public TaskResults createResults() {
    long[] rowCounts = new long[values.length];
    Arrays.fill(rowCounts, 1);
    boolean findsDifference =
        isRefuted && assignment.outputDirectory() != null && getBatch().tasks().start() == 0;
    // The two rows of pair 1 are in tasks 0 and 2. With fewer tasks, only the sum shows them.
    TaskRange tasks = getBatch().tasks();
    return new TaskResults(rowCounts, values.clone(), new HashSum(findsDifference ? 1 : 0, 0))
        .withDuplicateSamples(
            IntStream.of(0, 2)
                .filter(task -> task >= tasks.start() && task < tasks.end())
                .filter(_ -> assignment.outputDirectory() != null)
                .mapToObj(task -> new DuplicateSample(1, isRefuted ? task : 0))
                .toList());
  }

  /** Returns whether its rows derive from a wrong speculation. */
  boolean isRefuted() {
    return isRefuted;
  }

  CoordinatorMessage.RunBatch getAssignment() {
    return assignment;
  }

  List<ProducedData> getInputs() {
    return inputs;
  }

  long getValue(int taskIndex) {
    return values[taskIndex - getBatch().tasks().start()];
  }
}
