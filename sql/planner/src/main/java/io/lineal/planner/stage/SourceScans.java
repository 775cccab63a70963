package io.lineal.planner.stage;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.file.FileFormat;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.table.RowIds;
import io.lineal.core.table.TableScan;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.RowSource;
import io.lineal.planner.statistics.Estimate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Plans the leaves of one {@link RowSource}. Row ids are valid only for the same files, divided
 * among the same number of tasks, so all reads share the pinned scans and one task count. Text is
 * parsed once: the leaf is then a stage output with the filtered and projected rows of each task.
 */
final class SourceScans {
  /** {@code earlierFields} are those that the scans of earlier stages read. */
  private record PinnedScan(TableScan scan, Set<Integer> earlierFields) {}

  private final StageContext context;
  private final RowSource source;
  private final ColumnReference rowId;
  private final TaskCount taskCount = TaskCount.createForScan(0);
  private final IdentityHashMap<Scan, Integer> scanIndexes = new IdentityHashMap<>();
  private final List<PinnedScan> scans = new ArrayList<>();
  private final IdentityHashMap<LogicalNode, Fragment> copies = new IdentityHashMap<>();

  /** Each adds the fields of a scan in the stage that is being planned to its earlier fields. */
  private final List<Runnable> pendingReads = new ArrayList<>();

  SourceScans(StageContext context, RowSource source) {
    this.context = context;
    this.source = source;
    rowId = source.getRowId();
    pinScans(source.getPlan(), List.of());
    taskCount.raiseEstimate(
        context
            .sizing()
            .countForInput(
                listTableScans(source.getPlan()).stream()
                    .mapToDouble(scan -> scan.splits().byteCount())
                    .sum()));
  }

  private void pinScans(LogicalNode plan, List<Expression> filters) {
    if (plan instanceof Scan scan) {
      scanIndexes.put(scan, scans.size());
      scans.add(new PinnedScan(ScanPlanner.pinScan(context, scan, filters), new LinkedHashSet<>()));
    }
    List<Expression> inputFilters = plan instanceof Filter filter ? filter.conjuncts() : List.of();
    RowSource.listRowInputs(plan).forEach(input -> pinScans(input, inputFilters));
  }

  TaskCount getTaskCount() {
    return taskCount;
  }

  List<TableScan> listTableScans(LogicalNode plan) {
    return Lists.map(RowSource.listScans(plan), scan -> getScan(scan).scan());
  }

  /** Returns whether {@code plan} is a scan, or filters and projections of a text scan. */
  boolean isLeaf(LogicalNode plan) {
    return plan instanceof Scan || isTextPipeline(plan);
  }

  private boolean isTextPipeline(LogicalNode plan) {
    return switch (plan) {
      case Scan scan -> getScan(scan).scan().format() != FileFormat.PARQUET;
      case Filter _, Project _ -> isTextPipeline(plan.getInputs().getFirst());
      default -> false;
    };
  }

  /** Says that the reads so far are in earlier stages than all further ones. */
  void finishStage() {
    pendingReads.forEach(Runnable::run);
    pendingReads.clear();
  }

  /**
   * Returns the {@code requested} columns of a leaf, followed by the row id.
   *
   * @param requestedIds the only rows of the source that may be emitted; null for all
   */
  Fragment readLeaf(
      LogicalNode leaf,
      Collection<ColumnReference> requested,
      SourceReader.Purpose purpose,
      @Nullable Fragment requestedIds) {
    List<ColumnReference> columns = Lists.filter(leaf.getColumns(), requested::contains);
    Fragment rows =
        addScanOffset(
            isTextPipeline(leaf)
                ? readCopy(leaf, columns)
                : readScan((Scan) leaf, columns, purpose),
            leaf);
    if (requestedIds == null) {
      return rows;
    }
    Expression mask = Expressions.createBigint(scans.size() == 1 ? 0 : RowIds.SCAN_MASK);
    Expression isInScan =
        Expressions.createPredicate(
            "=", Expressions.createCall("&", rowId.type(), rowId, mask), getScanOffset(leaf));
    return rows.addRowIdFilter(requestedIds.addFilter(isInScan), true, 0);
  }

  private Expression getScanOffset(LogicalNode leaf) {
    int scanIndex = Objects.requireNonNull(scanIndexes.get(RowSource.listScans(leaf).getFirst()));
    return Expressions.createBigint(RowIds.getScanOffset(scanIndex));
  }

  /** Adds the index of the leaf's scan to the row id, the last column of {@code rows}. */
  private Fragment addScanOffset(Fragment rows, LogicalNode leaf) {
    Expression offset = getScanOffset(leaf);
    if (offset.equals(Expressions.createBigint(0))) {
      return rows;
    }
    List<Assignment> columns = new ArrayList<>(Assignment.createIdentities(rows.columns()));
    columns.set(
        columns.size() - 1,
        new Assignment(rowId, Expressions.createCall("|", rowId.type(), rowId, offset)));
    return rows.addProject(columns);
  }

  private Fragment assignRowIds(Fragment rows) {
    List<ColumnReference> layout = Lists.append(rows.columns(), rowId);
    return rows.withRoot(new PlanNode.AssignRowIds(rows.root(), Fragment.getTypes(layout)), layout);
  }

  /**
   * Like {@link #readLeaf}, but may read only some files. The ids then name no row of the source,
   * and only restore the order after a join, since the sample chooses its rows by position.
   */
  Fragment readSample(
      LogicalNode leaf, Collection<ColumnReference> requested, TaskCount sampleTasks) {
    if (source.isStored()) {
      return readLeaf(leaf, requested, SourceReader.Purpose.ROWS, null);
    }
    Scan scan = (Scan) leaf;
    List<ColumnReference> columns = Lists.filter(scan.columns(), requested::contains);
    Fragment rows =
        new FrequentKeyPlanner(context)
            .readSample(
                getScan(scan).scan().withColumns(getFields(scan, columns)),
                columns,
                context.estimateSize(scan),
                sampleTasks);
    return addScanOffset(assignRowIds(rows), leaf);
  }

  private Fragment readScan(
      Scan scan, List<ColumnReference> columns, SourceReader.Purpose purpose) {
    PinnedScan pinned = getScan(scan);
    List<Integer> fields = getFields(scan, columns);
    TableScan read = pinned.scan().withRowIds(fields, List.copyOf(pinned.earlierFields()));
    if (purpose == SourceReader.Purpose.RARE_LOOKUP) {
      read = read.markAsRare();
    } else {
      pendingReads.add(() -> pinned.earlierFields().addAll(fields));
    }
    List<ColumnReference> layout = Lists.append(columns, rowId);
    StageTraits traits = createTraits(scan, columns);
    if (!read.isLookup()) {
      context.graph().addSourceBytes(traits.inputBytes());
    }
    return new Fragment(
        new PlanNode.Scan(
            purpose.isLookup() ? read.skipDeletes() : read, Fragment.getTypes(layout)),
        layout,
        Distribution.ARBITRARY,
        taskCount,
        traits);
  }

  private Fragment readCopy(LogicalNode pipeline, List<ColumnReference> columns) {
    Fragment copy = copies.get(pipeline);
    if (copy == null) {
      Fragment parsed = context.planInput(pipeline, List.of());
      taskCount.merge(parsed.taskCount());
      copy =
          context
              .graph()
              .shuffleRows(
                  assignRowIds(parsed),
                  Partitioning.ByTask::new,
                  taskCount,
                  context.estimateSize(pipeline),
                  "");
      copies.put(pipeline, copy);
    }
    Fragment rows = copy.selectColumns(Lists.append(columns, rowId));
    return rows.withRoot(
            new PlanNode.RestoreOrder(rows.root(), rows.root().outputTypes()), rows.columns())
        .withTraits(createTraits(pipeline, columns));
  }

  private StageTraits createTraits(LogicalNode leaf, List<ColumnReference> columns) {
    Estimate size = context.estimateSize(leaf);
    double byteCount = size.rowCount() * size.getRowWidth(columns);
    return new StageTraits(List.of(), List.of(), List.of(), byteCount, size.rowCount());
  }

  private static List<Integer> getFields(Scan scan, List<ColumnReference> columns) {
    return Lists.select(scan.fields(), Lists.map(columns, scan.columns()::indexOf));
  }

  private PinnedScan getScan(Scan scan) {
    return scans.get(Objects.requireNonNull(scanIndexes.get(scan)));
  }
}
