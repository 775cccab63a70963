package io.lineal.planner.stage;

import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.table.TableScan;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Fallibility;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.RowLookup;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.LogicalNode.Union;
import io.lineal.planner.logical.Plans;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Plans scans, and the lookups that read further columns of their rows. */
final class ScanPlanner {
  /** Row ids are valid only for the same files, divided among the same number of tasks. */
  private record IdentifiedScan(TableScan scan, TaskCount taskCount) {}

  private final Map<ColumnReference, IdentifiedScan> scansByRowId = new HashMap<>();

  private final Set<Scan> interleavedScans = Collections.newSetFromMap(new IdentityHashMap<>());

  /**
   * Interleaves the files of the scans that a join below {@code aggregate} may prune at run time.
   * The remaining files are otherwise adjacent, and so fall into a few batches. Other scans keep
   * their order, which a write or an order-sensitive function would show.
   */
  void interleavePrunableScans(Aggregate aggregate) {
    if (Plans.isRepeatable(aggregate)) {
      collectScans(aggregate.input(), false);
    }
  }

  private void collectScans(LogicalNode plan, boolean isPrunable) {
    if (plan instanceof Scan scan && isPrunable && !scan.hasRowId()) {
      interleavedScans.add(scan);
    } else if ((plan instanceof Filter
            || plan instanceof Project
            || plan instanceof Union
            || plan instanceof Join)
        && !Plans.hasVolatileCall(plan)) {
      boolean prunes =
          plan instanceof Join join
              && (join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI);
      plan.getInputs().forEach(input -> collectScans(input, isPrunable || prunes));
    }
  }

  Fragment planScan(StageContext context, Scan scan, List<Expression> filters) {
    Map<ColumnReference, ColumnReference> fields = new HashMap<>();
    for (int i = 0; i < scan.columns().size(); i++) {
      fields.put(
          scan.columns().get(i),
          new ColumnReference(scan.fields().get(i), scan.columns().get(i).type()));
    }
    List<Expression> pruning =
        Lists.filter(
            Lists.map(filters, Fallibility::unwrapPrefilter),
            filter -> !Expressions.isVolatile(filter));
    TableScan tableScan =
        scan.table()
            .planScan(
                Lists.filter(scan.fields(), field -> field != Scan.ROW_ID_FIELD),
                pruning.isEmpty()
                    ? null
                    : new PruningRanges(context.factory().getTimeZone())
                        .addRanges(
                            Expressions.substituteColumns(
                                Expressions.combineConjuncts(pruning), fields)));
    TaskCount taskCount = TaskCount.createForScan(0);
    taskCount.raiseEstimate(
        context.sizing().countForInput((double) tableScan.splits().byteCount()));
    if (interleavedScans.contains(scan)) {
      tableScan = tableScan.withSplits(FileInterleaver.interleaveFiles(tableScan.getFileList()));
    }
    if (scan.hasRowId()) {
      tableScan = tableScan.withRowIds(tableScan.columns(), List.of());
      scansByRowId.put(scan.columns().getLast(), new IdentifiedScan(tableScan, taskCount));
    }
    return context
        .createSource(
            new PlanNode.Scan(tableScan, Fragment.getTypes(scan.columns())), scan, taskCount)
        .addStep("scan " + scan.name());
  }

  Fragment planLookup(StageContext context, RowLookup lookup) {
    Fragment narrow = context.planInput(lookup.input(), List.of());
    IdentifiedScan first = Objects.requireNonNull(scansByRowId.get(lookup.sourceRowId()));
    int rowIdIndex = Fragment.getIndex(lookup.rowId(), narrow.columns());
    Fragment input =
        context
            .graph()
            .shuffleRows(
                narrow,
                count -> new Partitioning.ByRowId(rowIdIndex, count),
                first.taskCount(),
                context.estimateSize(lookup.input()),
                "");
    context.graph().addSortCost(input, context.estimateSize(lookup));
    Scan scan = lookup.scan();
    List<ColumnReference> scanned =
        Lists.append(
            scan.columns(), context.registry().createColumn("", DataType.BIGINT, List.of()));
    List<ColumnReference> columns = Lists.concat(input.columns(), scanned);
    PlanNode node =
        new PlanNode.RowLookup(
            input.root(),
            rowIdIndex,
            new PlanNode.Scan(
                first.scan().withRowIds(scan.fields(), first.scan().columns()),
                Fragment.getTypes(scanned)),
            Fragment.getTypes(columns));
    return input
        .withRoot(node, columns)
        .addTraits(StageTraits.createForInput(List.of(), context.estimateSize(scan).getByteCount()))
        .addStep("look up " + scan.name())
        .selectColumns(lookup.columns());
  }
}
