package io.lineal.planner.logical;

import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.core.table.RowIds;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.LogicalNode.SourceRead;
import io.lineal.planner.logical.LogicalNode.TopN;
import io.lineal.planner.logical.LogicalNode.Union;
import java.util.Collection;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A plan whose rows a task can produce again, with the same row id and any of their columns. It
 * consists of scans, deterministic filters and projections, UNION ALL, and {@link
 * SourceSelection}s. Plans read it through {@link SourceRead}s, which refer to one instance. See
 * journal/row-sources.md.
 */
public final class RowSource {
  /** One stage must hold all operators. */
  private static final int MAX_DEPTH = 100;

  private final LogicalNode plan;
  private final ColumnReference rowId;
  private final IdentityHashMap<LogicalNode, SourceSelection> selections;

  private RowSource(
      LogicalNode plan,
      ColumnReference rowId,
      IdentityHashMap<LogicalNode, SourceSelection> selections) {
    this.plan = plan;
    this.rowId = rowId;
    this.selections = selections;
  }

  /** Returns null unless all of {@code plan}, whose columns must be pruned, is a row source. */
  public static @Nullable RowSource matchPlan(
      LogicalNode plan, ColumnRegistry registry, ExpressionFactory factory) {
    IdentityHashMap<LogicalNode, SourceSelection> selections = new IdentityHashMap<>();
    Set<ColumnReference> usedColumns = new HashSet<>(plan.getColumns());
    List<LogicalNode> level = List.of(plan);
    for (int depth = 0; !level.isEmpty(); depth++) {
      for (LogicalNode node : level) {
        SourceSelection selection = SourceSelection.matchOperator(node, registry, factory);
        if (depth == MAX_DEPTH || (selection == null && !isRepeatable(node))) {
          return null;
        }
        if (node instanceof TopN top && top.limit() > 1 && usedColumns.contains(top.rowNumber())) {
          return null;
        }
        if (selection != null) {
          selections.put(node, selection);
        }
        usedColumns.addAll(Expressions.getColumns(node.getExpressions()));
        if (node instanceof TopN top) {
          usedColumns.addAll(top.input().getColumns());
        }
      }
      level = Lists.flatMap(level, LogicalNode::getInputs);
    }
    return listScans(plan).size() > RowIds.MAX_SCAN_COUNT
        ? null
        : new RowSource(plan, registry.createColumn("", DataType.BIGINT, List.of()), selections);
  }

  private static boolean isRepeatable(LogicalNode node) {
    return switch (node) {
      case Scan _, Filter _, Project _, Union _ -> !Plans.hasVolatileCall(node);
      default -> false;
    };
  }

  /** Returns the scans of {@code plan} in the order of their rows. */
  public static List<Scan> listScans(LogicalNode plan) {
    return plan instanceof Scan scan
        ? List.of(scan)
        : Lists.flatMap(plan.getInputs(), RowSource::listScans);
  }

  /** Returns the plan that the source replaces. */
  public LogicalNode getPlan() {
    return plan;
  }

  public List<ColumnReference> getColumns() {
    return plan.getColumns();
  }

  /** Returns a further column, a BIGINT that is unique and rises in the order of a task's rows. */
  public ColumnReference getRowId() {
    return rowId;
  }

  public String getName() {
    return String.join(", ", Lists.removeDuplicates(Lists.map(listScans(plan), Scan::name)));
  }

  /** Returns a read of some of {@link #getColumns} and {@link #getRowId}, under the same ids. */
  public SourceRead createRead(List<ColumnReference> columns) {
    return new SourceRead(this, columns, columns);
  }

  public boolean hasSelection() {
    return !selections.isEmpty();
  }

  /** Returns null unless {@code node}, an operator of the plan, is a deduplication. */
  public @Nullable SourceSelection findSelection(LogicalNode node) {
    return selections.get(node);
  }

  /** Returns whether a scan reads text, which is parsed once and then stored. */
  public boolean isStored() {
    return !listScans(plan).stream().map(Scan::table).allMatch(Plans::isParquet);
  }

  /**
   * Returns whether a projection can fail on some row, which a read of other columns would miss.
   */
  public boolean hasFallibleColumn() {
    return Plans.listNodes(plan).stream()
        .filter(Project.class::isInstance)
        .anyMatch(node -> node.getExpressions().stream().anyMatch(Fallibility::canFail));
  }

  /** Returns {@code columns}, and all columns of the plan from which they are computed. */
  public Set<ColumnReference> findSourceColumns(Collection<ColumnReference> columns) {
    Set<ColumnReference> found = new LinkedHashSet<>(columns);
    for (LogicalNode node : Plans.listNodes(plan)) {
      if (node instanceof Union union) {
        List<Integer> indexes = Lists.findIndexes(union.columns(), found::contains);
        union.inputColumns().forEach(sources -> found.addAll(Lists.select(sources, indexes)));
      }
      Lists.filter(listAssignments(node), item -> found.contains(item.column()))
          .forEach(item -> found.addAll(Expressions.getColumns(item.expression())));
    }
    return found;
  }

  /** Returns whether the evaluation of one of {@code columns} can fail. */
  public boolean canFail(Collection<ColumnReference> columns) {
    Set<ColumnReference> sourceColumns = findSourceColumns(columns);
    return Lists.flatMap(Plans.listNodes(plan), this::listAssignments).stream()
        .anyMatch(
            item ->
                sourceColumns.contains(item.column()) && Fallibility.canFail(item.expression()));
  }

  private List<Assignment> listAssignments(LogicalNode node) {
    SourceSelection selection = selections.get(node);
    if (selection != null) {
      return selection.outputs();
    }
    return node instanceof Project project ? project.assignments() : List.of();
  }
}
