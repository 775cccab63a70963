package io.lineal.planner.stage;

import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.settings.PlannerSettings;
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
import io.lineal.planner.logical.PruningRanges;
import io.lineal.planner.logical.TableRows;
import io.lineal.planner.statistics.Estimate;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Plans scans, and the lookups that read further columns of their rows. */
final class ScanPlanner {
  /** Row ids are valid only for the same files, divided among the same number of tasks. */
  private record IdentifiedScan(TableScan scan, TaskCount taskCount) {}

  private final PlannerSettings.SpeculationMode speculationMode;
  private final Map<ColumnReference, DistinctSpeculation> speculationsByRowId = new HashMap<>();
  private final Map<ColumnReference, IdentifiedScan> scansByRowId = new HashMap<>();

  private final Map<ColumnReference, ExceptionIds> exceptionsByRowId = new HashMap<>();

  /** The row ids whose exceptions are in a shared plan, and so are shuffled before their lookup. */
  private final Set<ColumnReference> reshuffledRowIds = new HashSet<>();

  private final Set<Scan> interleavedScans = Collections.newSetFromMap(new IdentityHashMap<>());

  ScanPlanner(PlannerSettings.SpeculationMode speculationMode) {
    this.speculationMode = speculationMode;
  }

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

  /** Returns the read of the files that {@code filters} do not exclude. */
  static TableScan pinScan(StageContext context, Scan scan, List<Expression> filters) {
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
    return scan.table()
        .planScan(
            Lists.filter(scan.fields(), field -> field != Scan.ROW_ID_FIELD),
            pruning.isEmpty()
                ? null
                : new PruningRanges(context.factory().getTimeZone())
                    .addRanges(
                        Expressions.substituteColumns(
                            Expressions.combineConjuncts(pruning), fields)));
  }

  Fragment planScan(StageContext context, Scan scan, List<Expression> filters) {
    TableScan tableScan = pinScan(context, scan, filters);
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
    PlanNode.Scan node = new PlanNode.Scan(tableScan, Fragment.getTypes(scan.columns()));
    DistinctSpeculation speculation =
        scan.hasRowId() ? speculationsByRowId.get(scan.columns().getLast()) : null;
    return context
        .createSource(
            speculation == null ? node : speculation.addOptimisticScan(scan, node), scan, taskCount)
        .addStep("scan " + scan.name());
  }

  /**
   * Ends the stage that finds the exceptions, and adds the default rows. The exceptions return to
   * the tasks of their scan, unless another shuffle follows: then they stay in their own tasks.
   */
  Fragment planExceptions(StageContext context, LogicalNode.Exceptions node) {
    TableRows rows = node.criteria().rows();
    ColumnReference rowId = rows.getRowId();
    DistinctSpeculation speculation = DistinctSpeculation.create(context, node, speculationMode);
    if (speculation != null) {
      speculationsByRowId.put(rowId, speculation);
    }
    ColumnReference duplicateId = context.registry().createAlias(rowId);
    ExceptionPlanner planner = new ExceptionPlanner(context, node, speculation);
    Fragment found = planner.findExceptions(duplicateId);
    Estimate size = context.estimateSize(node);
    boolean isAligned = reshuffledRowIds.contains(rowId) && planner.getKeyStageId() != 0;
    Fragment stored =
        isAligned
            ? context
                .graph()
                .shuffleRows(found, Partitioning.ByTask::new, found.taskCount(), size, "")
            : context.graph().shuffleByRowId(found, rowId, getScan(rowId).taskCount(), size);
    exceptionsByRowId.put(
        rowId,
        new ExceptionIds(
            rows,
            stored.selectColumns(List.of(rowId, duplicateId)),
            isAligned ? size : null,
            planner.getKeyStageId(),
            speculation));
    Fragment kept =
        stored
            .addFilter(Expressions.createPredicate("is_null", duplicateId))
            .selectColumns(node.columns());
    List<DataType> types = Fragment.getTypes(node.columns());
    PlanNode defaultRow =
        new PlanNode.DefaultRow(
            Fragment.getIndex(rowId, node.columns()),
            isAligned ? planner.getKeyStageId() : 0,
            types);
    return kept.withRoot(
        new PlanNode.Union(List.of(kept.root(), defaultRow), types), node.columns());
  }

  Fragment planLookup(StageContext context, RowLookup lookup) {
    if (Plans.listNodes(lookup.input()).stream()
        .noneMatch(LogicalNode.Exceptions.class::isInstance)) {
      reshuffledRowIds.add(lookup.sourceRowId());
    }
    Fragment narrow = context.planInput(lookup.input(), List.of());
    IdentifiedScan first = getScan(lookup.sourceRowId());
    ExceptionIds exceptions = exceptionsByRowId.get(lookup.sourceRowId());
    Estimate size = context.estimateSize(lookup.input());
    if (exceptions != null && keepsAllExceptions(lookup.input(), lookup.sourceRowId())) {
      exceptions = exceptions.omitKeptIds();
    }
    Fragment input;
    if (exceptions != null && exceptions.alignedSize() != null) {
      ExceptionReturn.Reads reads =
          new ExceptionReturn(context, first.taskCount(), lookup.rowId())
              .returnRows(narrow, size, exceptions.ids(), exceptions.alignedSize());
      input = reads.values();
      exceptions = exceptions.withReturnedIds(reads.ids());
    } else if (exceptions != null && narrow.taskCount().equals(first.taskCount())) {
      // Each other shuffle has a task count of its own, so these rows are still in their scan's
      // task.
      input = narrow;
    } else {
      input = context.graph().shuffleByRowId(narrow, lookup.rowId(), first.taskCount(), size);
    }
    context.graph().addSortCost(input, size);
    Scan scan =
        exceptions == null
            ? lookup.scan()
            : exceptions.extendScan(lookup.scan(), context.registry());
    List<ColumnReference> scanned =
        Lists.append(
            scan.columns(), context.registry().createColumn("", DataType.BIGINT, List.of()));
    TableScan second = first.scan().withRowIds(scan.fields(), first.scan().columns());
    // An ExceptionMerge emits every row that is no exception, so its scan must apply the deletes.
    PlanNode.Scan secondScan =
        new PlanNode.Scan(
            exceptions == null ? second.skipDeletes() : second, Fragment.getTypes(scanned));
    List<ColumnReference> columns = Lists.concat(input.columns(), scanned);
    List<DataType> types = Fragment.getTypes(columns);
    int rowIdIndex = Fragment.getIndex(lookup.rowId(), input.columns());
    PlanNode node =
        exceptions == null
            ? new PlanNode.RowLookup(input.root(), rowIdIndex, secondScan, types)
            : new PlanNode.ExceptionMerge(
                input.root(),
                rowIdIndex,
                exceptions.readExceptionIds(),
                exceptions.repeatRows(scan, secondScan),
                exceptions.firstScanStageId(),
                types);
    return input
        .withRoot(node, columns)
        .withDistribution(Distribution.ARBITRARY)
        .addTraits(StageTraits.createForSource(context.estimateSize(scan)))
        .addStep("look up " + scan.name())
        .selectColumns(lookup.columns());
  }

  /** Returns whether {@code plan} has at least one row for each surviving exception. */
  private static boolean keepsAllExceptions(LogicalNode plan, ColumnReference rowId) {
    return switch (plan) {
      case LogicalNode.Exceptions node -> node.criteria().rows().getRowId().equals(rowId);
      case Project project -> keepsAllExceptions(project.input(), rowId);
      case LogicalNode.SharedRead read -> keepsAllExceptions(read.source().getPlan(), rowId);
      case Join join ->
          (join.kind() == JoinKind.LEFT || join.kind() == JoinKind.MARK)
              && keepsAllExceptions(join.left(), rowId);
      default -> false;
    };
  }

  private IdentifiedScan getScan(ColumnReference rowId) {
    return Objects.requireNonNull(scansByRowId.get(rowId));
  }
}
