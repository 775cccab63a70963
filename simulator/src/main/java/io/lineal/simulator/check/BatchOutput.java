package io.lineal.simulator.check;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.SkewSplit;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.task.HashSum;
import io.lineal.core.task.TaskRange;
import io.lineal.core.task.TaskResults;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * The data that one execution really produced, with the data that it really read. The scheduler's
 * bookkeeping has no part in it.
 */
public final class BatchOutput {
  /** A prime, so that a product changes with each of its factors. */
  static final long MODULUS = Integer.MAX_VALUE;

  private final CoordinatorMessage.RunBatch assignment;
  private final List<BatchOutput> inputs;
  private final long[] values;
  private final long valueSum;
  private final boolean isRefuted;

  /**
   * Computes a value per task that depends on every value read, but not on how the producers' tasks
   * were batched. It is linear in each input stage, so the parts of a split partition add up to the
   * value of the whole partition, as their rows do.
   *
   * @param draw the execution's random choices, or 0 for a deterministic stage
   */
  public BatchOutput(
      CoordinatorMessage.RunBatch assignment, List<BatchOutput> inputs, long draw, PlanNode root) {
    isRefuted =
        (root.containsSpeculation()
                && assignment.batch().stage().attempt() == PlanNode.Speculation.OPTIMISTIC_ATTEMPT)
            || inputs.stream().anyMatch(BatchOutput::isRefuted);
    this.assignment = assignment;
    this.inputs = List.copyOf(inputs);
    Map<Integer, Long> sumsByStage = new HashMap<>();
    inputs.forEach(input -> sumsByStage.merge(input.getStageId(), input.valueSum, Long::sum));
    long product =
        sumsByStage.values().stream().reduce(1L, (left, sum) -> left * (sum % MODULUS) % MODULUS);
    long seed = mixBits(mixBits(draw) + getStageId());
    TaskRange tasks = getBatch().tasks();
    this.values = new long[tasks.getTaskCount()];
    Arrays.setAll(
        values,
        offset -> {
          long factor =
              Math.floorMod(mixBits(seed + getPartition(tasks.start() + offset)), MODULUS);
          return factor * product % MODULUS;
        });
    this.valueSum = Arrays.stream(values).sum();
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

  public int getStageId() {
    return getBatch().stage().stageId();
  }

  /** Returns one row per task, with the task's value as its fingerprint. */
  public TaskResults createResults() {
    long[] rowCounts = new long[values.length];
    Arrays.fill(rowCounts, 1);
    boolean findsDifference =
        isRefuted && assignment.outputDirectory() != null && getBatch().tasks().start() == 0;
    return new TaskResults(rowCounts, values.clone(), new HashSum(findsDifference ? 1 : 0, 0));
  }

  /** Returns whether its rows derive from a wrong speculation. */
  boolean isRefuted() {
    return isRefuted;
  }

  CoordinatorMessage.RunBatch getAssignment() {
    return assignment;
  }

  List<BatchOutput> getInputs() {
    return inputs;
  }

  long getValue(int taskIndex) {
    return values[taskIndex - getBatch().tasks().start()];
  }
}
