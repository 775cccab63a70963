package io.lineal.planner.stage;

import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.table.InputFile;
import io.lineal.core.table.TableScan;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Fallibility;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode.RowLookup;
import io.lineal.planner.logical.LogicalNode.Scan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Plans scans, and the lookups that read further columns of their rows. */
final class ScanPlanner {
  /** Row ids are valid only for the same files, divided among the same number of tasks. */
  private record IdentifiedScan(TableScan scan, TaskCount taskCount) {}

  private final Map<ColumnReference, IdentifiedScan> scansByRowId = new HashMap<>();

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
                    : Expressions.substituteColumns(Expressions.combineConjuncts(pruning), fields));
    TaskCount taskCount = TaskCount.createForScan(0);
    taskCount.raiseEstimate(
        context
            .sizing()
            .countForInput(tableScan.files().stream().mapToDouble(InputFile::size).sum()));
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
