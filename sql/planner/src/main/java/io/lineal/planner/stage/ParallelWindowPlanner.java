package io.lineal.planner.stage;

import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.JoinType;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Aggregation;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Sort;
import io.lineal.planner.logical.LogicalNode.Window;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.logical.WindowFunction;
import io.lineal.planner.statistics.Estimate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Plans a window with few, large partitions on many tasks. Each task evaluates the window over one
 * key range, and corrects the results by a broadcast summary of the other ranges. See
 * journal/parallel-windows.md.
 */
record ParallelWindowPlanner(StageContext context, Window window) {
  /** Returns null if a shuffle by the partition keys is as fast, or the only exact plan. */
  @Nullable Fragment tryPlanWindow(Fragment source) {
    WindowDecomposition parts = new WindowDecomposition(context.registry(), context.factory());
    SortPlanner sorts = new SortPlanner(context);
    Estimate size = context.estimateSize(window.input());
    if (!sorts.needsSeveralTasks(size)) {
      size = context.estimateMaxSize(window.input());
    }
    if (context.spreadsEvenly(window.partitionKeys(), size)
        || !sorts.needsSeveralTasks(size)
        || !window.functions().stream().allMatch(parts::tryAddFunction)) {
      return null;
    }
    if (parts.localFunctions.isEmpty()) {
      Fragment rows = new RangePlanner(context).makeRepeatable(source, window.input());
      return addResults(rows, rows, parts);
    }
    // The sample and the summaries about double the work, which idle slots must repay.
    if (2 * size.countGroups(window.partitionKeys()) > context.sizing().slotCount()) {
      return null;
    }
    Fragment ranges =
        new RangePlanner(context)
            .partitionByRange(source, new Sort(window.input(), getRangeKeys(), true));
    return context.graph().tryPinSingleTask(ranges)
        ? new WindowPlanner(context).addWindow(ranges, window)
        : addResults(evaluateRanges(ranges, parts), ranges, parts);
  }

  /** Completes {@code evaluated}, which has the local functions and summaries of {@code rows}. */
  private Fragment addResults(Fragment evaluated, Fragment rows, WindowDecomposition parts) {
    Fragment result = evaluated;
    if (!parts.partitionAggregates.isEmpty()) {
      List<ColumnReference> keys = window.partitionKeys();
      Aggregate aggregate = new Aggregate(window.input(), keys, parts.partitionAggregates);
      Fragment totals = new AggregatePlanner(context).addAggregation(rows, aggregate, keys);
      result = joinBroadcast(result, totals, keys, context.estimateSize(aggregate));
    }
    return result.addColumns(parts.results).selectColumns(window.getColumns()).addStep("window");
  }

  private List<Ordering> getRangeKeys() {
    List<Ordering> keys = new ArrayList<>();
    for (Ordering key :
        Lists.concat(
            Lists.map(window.partitionKeys(), Ordering::createAscending), window.orderings())) {
      if (!Ordering.getColumns(keys).contains(key.column())) {
        keys.add(key);
      }
    }
    return keys;
  }

  private Fragment evaluateRanges(Fragment ranges, WindowDecomposition parts) {
    ColumnReference rangeIndex = context.registry().createColumn("", DataType.INT, List.of());
    List<ColumnReference> keys = Lists.append(window.partitionKeys(), rangeIndex);
    Window local =
        new Window(
            window.input(), window.partitionKeys(), window.orderings(), parts.localFunctions);
    Fragment result =
        new WindowPlanner(context)
            .addWindow(ranges.addColumns(parts.operands), local)
            .addTaskIndex(rangeIndex);
    List<Aggregation> rowCalls = parts.rowSummary.subtotals();
    if (!rowCalls.isEmpty()) {
      // Selecting first leaves the other columns in the shuffle files.
      List<ColumnReference> read =
          Lists.concat(
              window.partitionKeys(), Lists.flatMap(window.functions(), WindowFunction::arguments));
      Fragment rows = ranges.selectColumns(Lists.removeDuplicates(read)).addColumns(parts.operands);
      result = joinSummary(result, rows, parts.rowSummary, keys);
    }
    if (!parts.peerSummary.subtotals().isEmpty()) {
      List<ColumnReference> peerKeys =
          Lists.removeDuplicates(
              Lists.concat(window.partitionKeys(), Ordering.getColumns(window.orderings())));
      Fragment peers = aggregateInTask(ranges.selectColumns(peerKeys), peerKeys, List.of());
      result = joinSummary(result, peers, parts.peerSummary, keys);
    }
    return result;
  }

  /** Adds the totals of {@code summary} over {@code rows}; the last key is the range index. */
  private Fragment joinSummary(
      Fragment result,
      Fragment rows,
      WindowDecomposition.Summary summary,
      List<ColumnReference> keys) {
    // Each range starts at most one more part of a window partition.
    Estimate size =
        new Estimate(
            context.estimateSize(window.input()).countGroups(window.partitionKeys())
                + rows.taskCount().getEstimatedCount(),
            Map.of());
    Fragment subtotals =
        aggregateInTask(rows, window.partitionKeys(), summary.subtotals())
            .addTaskIndex(keys.getLast());
    Fragment gathered =
        context.graph().shuffleByHash(subtotals.addStep("summarize ranges"), List.of(), size);
    Window accumulation =
        new Window(
            window.input(),
            window.partitionKeys(),
            List.of(Ordering.createAscending(keys.getLast())),
            summary.totals());
    Fragment totals =
        new WindowPlanner(context)
            .addWindow(gathered, accumulation)
            .selectColumns(Lists.concat(keys, accumulation.getDefinedColumns()));
    return joinBroadcast(result, totals, keys, size);
  }

  private Fragment aggregateInTask(
      Fragment rows, List<ColumnReference> keys, List<Aggregation> calls) {
    return new AggregatePlanner(context)
        .addAggregate(rows, new Aggregate(window.input(), keys, calls), PlanNode.Mode.COMPLETE);
  }

  /** Appends to each row the other columns of the one row of {@code totals} with its keys. */
  private Fragment joinBroadcast(
      Fragment rows, Fragment totals, List<ColumnReference> keys, Estimate size) {
    Fragment build = context.graph().broadcastRows(totals, size);
    List<ColumnReference> layout = Lists.concat(rows.columns(), build.columns());
    List<ColumnReference> columns = Lists.removeDuplicates(layout);
    PlanNode node =
        new PlanNode.Join(
            rows.root(),
            build.root(),
            JoinType.INNER,
            Lists.map(
                keys,
                key ->
                    new PlanNode.JoinKey(
                        Fragment.getIndex(key, rows.columns()),
                        Fragment.getIndex(key, build.columns()),
                        true)),
            null,
            Lists.map(columns, column -> Fragment.getIndex(column, layout)),
            Fragment.getTypes(columns));
    return rows.addTraits(build.traits()).withRoot(node, columns);
  }
}
