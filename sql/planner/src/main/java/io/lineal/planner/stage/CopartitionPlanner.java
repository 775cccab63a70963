package io.lineal.planner.stage;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.file.FileFormat;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.table.TableScan;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.statistics.Estimate;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Plans the shuffle of an aggregation so that most groups are in the same range of partitions as in
 * the next shuffle, which then stays within each worker. A sample finds the keys that would make a
 * partition too large. See journal/copartitioning.md.
 */
record CopartitionPlanner(StageContext context, Aggregate aggregate) {
  private static final int SAMPLE_STAGE_COUNT = 2;

  /** The groups must have this many times the bytes of the columns that the sample reads. */
  private static final int MIN_BYTES_PER_SAMPLED_BYTE = 4;

  /** Ends the stage of {@code producer}, and starts one in which equal keys share a task. */
  Fragment shuffleGroups(Fragment producer, List<ColumnReference> keys, Estimate size) {
    List<Expression> laterKeys = context.laterKeys().getKeys(aggregate);
    List<ColumnReference> columns =
        Lists.map(
            Lists.filter(laterKeys, ColumnReference.class::isInstance),
            ColumnReference.class::cast);
    // A consumer that has all keys can use a plain hash without another shuffle.
    TableScan scan =
        keys.containsAll(columns) && !columns.isEmpty() && !columns.containsAll(keys)
            ? findScan(producer.root(), producer.getIndexes(columns))
            : null;
    double sampledBytes = context.estimateSize(aggregate).getRowWidth(columns) * countScannedRows();
    if (scan == null || !(context.laterKeys().isForced() || isCheaper(scan, sampledBytes))) {
      return context.graph().shuffleByHash(producer, keys, size);
    }
    PlanNode.BroadcastRead frequentKeys =
        (PlanNode.BroadcastRead)
            new FrequentKeyPlanner(context)
                .planFrequentKeys(
                    scan,
                    columns,
                    UnaryOperator.identity(),
                    context.estimateSize(aggregate.input()),
                    List.of())
                .root();
    List<Expression> boundKeys =
        Lists.map(laterKeys, key -> Fragment.bindExpression(key, producer.columns()));
    return context
        .graph()
        .shuffleRows(
            producer,
            count ->
                new Partitioning.LaterHash(
                    producer.getIndexes(keys), boundKeys, frequentKeys, count),
            TaskCount.createForShuffle(0),
            size,
            "")
        .withDistribution(Distribution.createGrouping(keys));
  }

  /** A sample of text would parse all of it again. */
  private boolean isCheaper(TableScan scan, double sampledBytes) {
    return scan.format() == FileFormat.PARQUET
        && context.estimateSize(aggregate).getByteCount()
            > MIN_BYTES_PER_SAMPLED_BYTE * sampledBytes
                + SAMPLE_STAGE_COUNT * context.graph().getStageCost();
  }

  private double countScannedRows() {
    return Plans.listNodes(aggregate.input()).stream()
        .filter(LogicalNode.Scan.class::isInstance)
        .mapToDouble(scan -> context.estimateSize(scan).rowCount())
        .max()
        .orElse(1);
  }

  /** Returns a scan of only the table columns that {@code node} emits at {@code indexes}. */
  private static @Nullable TableScan findScan(PlanNode node, List<Integer> indexes) {
    List<Integer> sources =
        switch (node) {
          case PlanNode.Scan scan -> scan.scan().columns();
          case PlanNode.Aggregate partial -> partial.groupColumns();
          case PlanNode.Filter _ -> Lists.findIndexes(node.outputTypes(), _ -> true);
          case PlanNode.Project project ->
              Lists.map(
                  project.expressions(),
                  value -> value instanceof ColumnReference column ? column.index() : -1);
          default -> List.of();
        };
    if (indexes.stream().anyMatch(index -> index >= sources.size() || sources.get(index) < 0)) {
      return null;
    }
    List<Integer> selected = Lists.select(sources, indexes);
    if (!(node instanceof PlanNode.Scan(TableScan scan, var _))) {
      return findScan(node.getInputs().getFirst(), selected);
    }
    return Lists.removeDuplicates(selected).size() == selected.size()
        ? scan.withColumns(selected)
        : null;
  }
}
