package io.lineal.scheduler.policy;

import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.StagePlan;
import io.lineal.scheduler.state.DurableJob;
import java.util.Arrays;
import java.util.Map;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the pairs that a stage's joins enumerate for frequent keys. A key with 50,000 rows on
 * each side adds a few MB to its partition, but billions of pairs. The rows by which a partition
 * exceeds the median in both inputs are assumed to have one key.
 */
final class PairCosts {
  /** A pair takes about as long as this many bytes of shuffle input. */
  private static final double BYTES_PER_PAIR = 1;

  /** Keeps the sum over a million partitions in range. */
  private static final long MAX_COST_BYTES = 1L << 42;

  private PairCosts() {}

  /** Returns the cost of each partition's pairs, as bytes of input that would take as long. */
  static long[] estimateCosts(DurableJob job, StagePlan plan, Map<Integer, long[]> inputBytes) {
    return estimateCosts(
        plan.root(),
        plan.taskCount(),
        inputBytes,
        stageId -> job.getStage(stageId).getAttempt().getRowCount());
  }

  static long[] estimateCosts(
      PlanNode root, int taskCount, Map<Integer, long[]> inputBytes, IntToLongFunction rowCounts) {
    long[] costs = new long[taskCount];
    addCosts(root, inputBytes, rowCounts, costs);
    return costs;
  }

  private static void addCosts(
      PlanNode node, Map<Integer, long[]> inputBytes, IntToLongFunction rowCounts, long[] costs) {
    node.getInputs().forEach(input -> addCosts(input, inputBytes, rowCounts, costs));
    if (!(node instanceof PlanNode.Join join) || !enumeratesPairs(join)) {
      return;
    }
    double[] probeRows = estimateExcessRows(join.probe(), inputBytes, rowCounts);
    double[] buildRows = estimateExcessRows(join.build(), inputBytes, rowCounts);
    for (int i = 0; probeRows != null && buildRows != null && i < costs.length; i++) {
      costs[i] =
          (long) Math.min(MAX_COST_BYTES, costs[i] + BYTES_PER_PAIR * probeRows[i] * buildRows[i]);
    }
  }

  private static boolean enumeratesPairs(PlanNode.Join join) {
    return join.nearest() == null
        && switch (join.type()) {
          case INNER, PROBE_OUTER, BUILD_OUTER, FULL_OUTER -> true;
          default -> join.residual() != null;
        };
  }

  /** Returns null unless {@code node} passes on the rows of a shuffle, without grouping them. */
  private static double @Nullable [] estimateExcessRows(
      PlanNode node, Map<Integer, long[]> inputBytes, IntToLongFunction rowCounts) {
    if (node instanceof PlanNode.Filter
        || node instanceof PlanNode.Project
        || node instanceof PlanNode.Join) {
      return estimateExcessRows(node.getInputs().getFirst(), inputBytes, rowCounts);
    }
    if (!(node instanceof PlanNode.ShuffleRead read)) {
      return null;
    }
    long[] bytes = inputBytes.get(read.stageId());
    if (bytes == null) {
      return null;
    }
    long median = Arrays.stream(bytes).sorted().toArray()[(bytes.length - 1) / 2];
    double rowsPerByte =
        (double) rowCounts.applyAsLong(read.stageId()) / Math.max(1, Arrays.stream(bytes).sum());
    return Arrays.stream(bytes)
        .mapToDouble(byteCount -> byteCount > 2 * median ? (byteCount - median) * rowsPerByte : 0)
        .toArray();
  }
}
