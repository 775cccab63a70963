package io.lineal.planner.stage;

import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.settings.PlannerSettings.SpeculationMode;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.ActiveRows;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.RowLookup;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.SourceRead;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.RowSource;
import io.lineal.planner.logical.SourceSelection;
import io.lineal.planner.logical.SourceUsage;
import io.lineal.planner.stage.SourceReader.DroppedRows;
import io.lineal.planner.stage.SourceReader.Purpose;
import io.lineal.planner.statistics.Estimate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Plans the operators that read one {@link RowSource}: reads, active rows and lookups. */
final class SourcePlanner {
  private final StageContext context;
  private final RowSource source;
  private final SourceUsage usage;
  private final SourceReader reader;
  private final ColumnReference rowId;
  private @Nullable ActiveRowIds activeRows;
  private boolean isChecked;

  SourcePlanner(
      StageContext context, RowSource source, SourceUsage usage, SpeculationMode speculationMode) {
    this.context = context;
    this.source = source;
    this.usage = usage;
    reader = new SourceReader(context, source, usage.hasCompleteRead(), speculationMode);
    rowId = source.getRowId();
  }

  /** Throws if a rewrite has replaced the checking read, without which results could be wrong. */
  void finishPlanning() {
    if (needsCheck() && !isChecked) {
      throw new IllegalStateException("The checking read of " + source.getName() + " is missing");
    }
  }

  Fragment planRead(SourceRead read) {
    return reader.finishScan(readRows(read, Map.of())).addProject(listAssignments(read));
  }

  private boolean needsCheck() {
    return source.hasSelection() || source.hasFallibleColumn();
  }

  private Purpose choosePurpose(SourceRead read) {
    if (!needsCheck() || !usage.isCheckingRead(read)) {
      return Purpose.ROWS;
    }
    isChecked = true;
    return usage.hasCompleteRead() ? Purpose.CHECK : Purpose.EVALUATION;
  }

  private Fragment readRows(SourceRead read, Map<SourceSelection, DroppedRows> overrides) {
    Purpose purpose = choosePurpose(read);
    Fragment rows = reader.readRows(source.getPlan(), read.sourceColumns(), purpose, overrides);
    return purpose == Purpose.CHECK
        ? rows.withRoot(
            new PlanNode.ReadToEnd(rows.root(), rows.root().outputTypes()), rows.columns())
        : rows;
  }

  private static List<Assignment> listAssignments(SourceRead read) {
    return Plans.renameColumns(read, read.sourceColumns(), read.columns()).assignments();
  }

  /**
   * Ends the stage that finds the active rows, and adds the default rows. The active rows return to
   * the tasks of their scan, unless another shuffle follows: then they stay in their own tasks.
   */
  Fragment planActiveRows(ActiveRows node) {
    SourceSelection selection = findSharedDistinct();
    DistinctPlanner distinct =
        selection == null
            ? null
            : new DistinctPlanner(
                context,
                reader,
                selection,
                source.getPlan(),
                node.input().columns(),
                List.copyOf(Expressions.getColumns(node.criteria().partitionKeys())));
    Fragment keys =
        distinct == null ? planRead(node.input()) : distinct.readKeys(choosePurpose(node.input()));
    ColumnReference duplicateId = context.registry().createAlias(rowId);
    ActiveRowPlanner planner = new ActiveRowPlanner(context, node, reader, distinct);
    Fragment found =
        planner.findActiveRows(
            context.raiseWorstCase(keys, context.estimateMaxSize(node.input()).getByteCount()),
            duplicateId);
    Estimate size = context.estimateSize(node);
    boolean isAligned = usage.reshufflesActiveRows() && planner.getKeyStageId() != 0;
    Fragment stored =
        isAligned
            ? context
                .graph()
                .shuffleRows(found, Partitioning.ByTask::new, found.taskCount(), size, "")
            : context.graph().shuffleByRowId(found, rowId, reader.getTaskCount(), size);
    activeRows =
        new ActiveRowIds(
            stored.selectColumns(List.of(rowId, duplicateId)),
            isAligned ? size : null,
            planner.getKeyStageId(),
            distinct);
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

  /**
   * Returns the DISTINCT at the top of the source, if the shuffle that finds the active rows can
   * find its duplicates too. Another read would have to wait for that shuffle, which may depend on
   * it.
   */
  private @Nullable SourceSelection findSharedDistinct() {
    LogicalNode plan = source.getPlan();
    while (plan instanceof Project project) {
      plan = project.input();
    }
    SourceSelection selection = source.findSelection(plan);
    // The least row key of a group differs from those of the duplicates, which would then be in
    // other partitions, or raise other errors.
    return usage.isOnlySparse()
            && selection != null
            && selection.kind() == SourceSelection.Kind.DISTINCT
            && (selection.orderings().isEmpty() || !computesColumns(source.getPlan()))
        ? selection
        : null;
  }

  private static boolean computesColumns(LogicalNode plan) {
    return plan instanceof Project project
        && (project.getExpressions().stream().anyMatch(Call.class::isInstance)
            || computesColumns(project.input()));
  }

  Fragment planLookup(RowLookup lookup) {
    Fragment narrow = context.planInput(lookup.input(), List.of());
    Estimate size = context.estimateSize(lookup.input());
    Fragment rows =
        lookup.restoresRows() ? restoreRows(lookup, narrow, size) : findRows(lookup, narrow, size);
    return rows.selectColumns(lookup.columns());
  }

  private Fragment findRows(RowLookup lookup, Fragment narrow, Estimate size) {
    Fragment input =
        context.graph().shuffleByRowId(narrow, lookup.rowId(), reader.getTaskCount(), size);
    context.graph().addSortCost(input, size);
    List<Assignment> columns = listAssignments(lookup.read());
    if (choosePurpose(lookup.read()) == Purpose.ROWS) {
      return reader.lookUpRows(input, lookup.rowId(), source.getPlan(), columns, false);
    }
    ActiveRowIds ids = activeRows;
    if (ids != null && ids.isSpeculative() && ids.alignedSize() != null) {
      ids =
          ids.withReturnedIds(
              context
                  .graph()
                  .shuffleByRowId(
                      ids.omitKeptIds().ids(), rowId, reader.getTaskCount(), ids.alignedSize()));
    }
    Fragment rows = readRows(lookup.read(), ids == null ? Map.of() : ids.listOverrides());
    return reader.mergeRows(input, lookup.rowId(), rows, columns);
  }

  private Fragment restoreRows(RowLookup lookup, Fragment narrow, Estimate size) {
    ActiveRowIds ids = Objects.requireNonNull(activeRows);
    if (keepsAllActiveRows(lookup.input())) {
      ids = ids.omitKeptIds();
    }
    Fragment input;
    if (ids.alignedSize() != null) {
      ActiveRowReturn.Reads reads =
          new ActiveRowReturn(context, reader.getTaskCount(), lookup.rowId())
              .returnRows(narrow, size, ids.ids(), ids.alignedSize());
      input = reads.values();
      ids = ids.withReturnedIds(reads.ids());
    } else if (narrow.taskCount().equals(reader.getTaskCount())
        && Plans.listAllNodes(List.of(lookup.input())).stream()
            .noneMatch(LogicalNode.Union.class::isInstance)) {
      // Each other shuffle has a task count of its own, unless a union merges it with a scan's. So
      // these rows are still in their scan's task.
      input = narrow;
    } else {
      input = context.graph().shuffleByRowId(narrow, lookup.rowId(), reader.getTaskCount(), size);
    }
    context.graph().addSortCost(input, size);
    Fragment rows = readRows(lookup.read(), ids.listOverrides());
    int idIndex = Fragment.getIndex(lookup.rowId(), input.columns());
    PlanNode listedIds = ids.readListedIds();
    int firstScanStageId = ids.firstScanStageId();
    return reader.appendRows(
        input,
        rows,
        listAssignments(lookup.read()),
        types ->
            new PlanNode.ExceptionMerge(
                input.root(), idIndex, listedIds, rows.root(), firstScanStageId, types));
  }

  /** Returns whether {@code plan} has at least one row for each surviving active row. */
  private boolean keepsAllActiveRows(LogicalNode plan) {
    return switch (plan) {
      case ActiveRows node -> node.input().source().equals(source);
      case Project project -> keepsAllActiveRows(project.input());
      case SharedRead read -> keepsAllActiveRows(read.source().getPlan());
      case Join join ->
          (join.kind() == JoinKind.LEFT || join.kind() == JoinKind.MARK)
              && keepsAllActiveRows(join.left());
      default -> false;
    };
  }
}
