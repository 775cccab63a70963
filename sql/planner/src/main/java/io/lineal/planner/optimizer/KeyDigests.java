package io.lineal.planner.optimizer;

import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.RowLookup;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.statistics.Estimate;
import io.lineal.planner.statistics.Estimator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Replaces the grouping keys that a row lookup can restore by hashes of them.
 *
 * <p>The hash keys are drawn for each job after its input is pinned, so no input can provoke a
 * collision. The hash count bounds the probability that any two groups of the job merge.
 *
 * @param groupSources by the column that has the least row id of each group
 * @param looksUpKeys whether the keys that later operators read are replaced too, and looked up
 *     directly after the aggregation
 */
record KeyDigests(
    ColumnRegistry registry,
    Estimator estimator,
    Map<ColumnReference, GroupSource> groupSources,
    boolean looksUpKeys)
    implements ColumnPruner.AggregateRule {
  /** A keyed_hash call gives two hashes. The first has 59 bits of its bound, and both have 110. */
  private static final int BITS_PER_HASH = 55;

  private static final int HASHES_PER_CALL = 2;

  /** An aggregation merges any two groups with a probability of at most 2^-40. */
  private static final int SAFETY_BITS = 40;

  private static final int MIN_HASH_COUNT = 2;

  /**
   * The table rows behind an aggregation's groups.
   *
   * @param scanRowId the row id column of the first scan
   * @param keyScan reads the grouping keys that are unchanged columns of the table
   */
  record GroupSource(ColumnReference scanRowId, Scan keyScan) {}

  @Override
  public LogicalNode rewriteAggregate(Aggregate aggregate, Set<ColumnReference> required) {
    List<ColumnReference> rowIds =
        Lists.filter(aggregate.getDefinedColumns(), groupSources::containsKey);
    if (rowIds.isEmpty()) {
      return aggregate;
    }
    GroupSource source = Objects.requireNonNull(groupSources.get(rowIds.getFirst()));
    Scan scan = source.keyScan();
    List<Integer> restoredIndexes =
        Lists.findIndexes(
            scan.columns(), key -> looksUpKeys && required.contains(key) && canHash(key));
    if (!restoredIndexes.isEmpty()) {
      // The pruner visits the aggregation again, and finds that nothing reads the restored keys.
      List<ColumnReference> restoredKeys = Lists.select(scan.columns(), restoredIndexes);
      return new RowLookup(
          aggregate,
          rowIds.getFirst(),
          source.scanRowId(),
          new Scan(
              scan.name(),
              scan.table(),
              Lists.select(scan.fields(), restoredIndexes),
              restoredKeys),
          Lists.filter(aggregate.getColumns(), required::contains));
    }
    return replaceKeys(
        aggregate,
        Lists.filter(aggregate.keys(), key -> !required.contains(key) && canHash(key)),
        scan.table().estimateRowCount());
  }

  /** Replaces all keys that can be hashed, if the digest is narrower than they are. */
  Aggregate replaceAllKeys(Aggregate aggregate) {
    Scan scan = (Scan) Plans.listNodes(aggregate).getLast();
    return replaceKeys(
        aggregate,
        Lists.filter(aggregate.keys(), KeyDigests::canHash),
        scan.table().estimateRowCount());
  }

  private static boolean canHash(ColumnReference key) {
    return key.type().children().isEmpty() && !key.type().isFloatingPoint();
  }

  private Aggregate replaceKeys(
      Aggregate aggregate, List<ColumnReference> unreadKeys, long tableRowCount) {
    Estimate input = estimator.estimateSize(aggregate.input());
    int hashCount = countHashes(Math.max(input.rowCount(), (double) tableRowCount));
    if (input.getRowWidth(unreadKeys) <= hashCount * Long.BYTES) {
      return aggregate;
    }
    List<ColumnReference> keys = Lists.filter(aggregate.keys(), key -> !unreadKeys.contains(key));
    List<Assignment> hashes = new ArrayList<>();
    for (int first = 0; first < hashCount; first += HASHES_PER_CALL) {
      Expressions.createDigest(unreadKeys).stream()
          .limit(hashCount - first)
          .forEach(hash -> keys.add(registry.assignColumn(hash, hashes)));
    }
    return new Aggregate(
        Plans.addColumns(aggregate.input(), hashes), keys, aggregate.aggregations());
  }

  /** Applies the union bound over all pairs of {@code rowCount} rows. */
  private static int countHashes(double rowCount) {
    double pairBits = Math.log(rowCount * rowCount / 2) / Math.log(2);
    return Math.max(MIN_HASH_COUNT, (int) Math.ceil((pairBits + SAFETY_BITS) / BITS_PER_HASH));
  }
}
