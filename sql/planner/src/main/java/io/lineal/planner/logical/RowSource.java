package io.lineal.planner.logical;

import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.table.RowIds;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.SourceRead;
import io.lineal.planner.logical.LogicalNode.TopN;
import io.lineal.planner.logical.LogicalNode.Union;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A plan whose rows a task can produce again, with the same row id and any of their columns. It
 * consists of scans, deterministic filters and projections, UNION ALL, and {@link
 * SourceSelection}s, below which IN and EXISTS count as filters. Plans read it through {@link
 * SourceRead}s, which refer to one instance. See journal/row-sources.md.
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
    OperatorMatcher matcher = new OperatorMatcher(registry, factory, new IdentityHashMap<>());
    return matcher.matchNode(plan, Set.copyOf(plan.getColumns()), 0, false)
            && listScans(plan).size() <= RowIds.MAX_SCAN_COUNT
        ? new RowSource(
            plan, registry.createColumn("", DataType.BIGINT, List.of()), matcher.selections())
        : null;
  }

  private record OperatorMatcher(
      ColumnRegistry registry,
      ExpressionFactory factory,
      IdentityHashMap<LogicalNode, SourceSelection> selections) {
    /** {@code usedColumns} are those that the operators above {@code node} read. */
    boolean matchNode(
        LogicalNode node, Set<ColumnReference> usedColumns, int depth, boolean isSelected) {
      SourceSelection ranks =
          node instanceof Filter filter ? SourceSelection.matchRank(filter) : null;
      if (ranks != null) {
        selections.put(SourceSelection.skipRenames(node.getInputs().getFirst()), ranks);
      }
      SourceSelection selection =
          selections.getOrDefault(node, SourceSelection.matchOperator(node, registry, factory));
      boolean isRepeatable =
          switch (node) {
            case Scan _, Filter _, Project _, Union _ -> !Plans.hasVolatileCall(node);
            // Elsewhere, a row id can pass the join, and then no later read repeats it.
            case Join join -> isSelected && isMembershipTest(join);
            case TopN top ->
                selection != null && (top.limit() == 1 || !usedColumns.contains(top.rowNumber()));
            default -> selection != null;
          };
      if (!isRepeatable || depth == MAX_DEPTH) {
        return false;
      }
      if (selection != null) {
        selections.put(node, selection);
      }
      Set<ColumnReference> inputColumns = Expressions.getColumns(node.getExpressions());
      inputColumns.addAll(node instanceof TopN top ? top.input().getColumns() : usedColumns);
      return listRowInputs(node).stream()
          .allMatch(
              input -> matchNode(input, inputColumns, depth + 1, isSelected || selection != null));
    }

    private static boolean isMembershipTest(Join join) {
      return Set.of(JoinKind.SEMI, JoinKind.ANTI, JoinKind.MARK).contains(join.kind())
          && !Plans.hasVolatileCall(join)
          && join.getExpressions().stream().noneMatch(Fallibility::canFail)
          && Plans.listNodes(join.right()).stream()
              .allMatch(node -> Plans.isRepeatable(node) && !(node instanceof SharedRead));
    }
  }

  /** Returns the inputs of an operator of a source from which its rows come. */
  public static List<LogicalNode> listRowInputs(LogicalNode node) {
    return node instanceof Join join ? List.of(join.left()) : node.getInputs();
  }

  /** Returns the scans of {@code plan} in the order of their rows. */
  public static List<Scan> listScans(LogicalNode plan) {
    return plan instanceof Scan scan
        ? List.of(scan)
        : Lists.flatMap(listRowInputs(plan), RowSource::listScans);
  }

  /** Returns the operators of {@code plan} that its rows pass, each before its inputs. */
  public static List<LogicalNode> listOperators(LogicalNode plan) {
    return Lists.concat(
        List.of(plan), Lists.flatMap(listRowInputs(plan), RowSource::listOperators));
  }

  /** Returns the other inputs of the source's joins, which are broadcast and so should be small. */
  public List<LogicalNode> listJoinedPlans() {
    return Lists.map(
        Lists.filter(listOperators(plan), Join.class::isInstance),
        join -> join.getInputs().getLast());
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
    return listOperators(plan).stream()
        .filter(Project.class::isInstance)
        .anyMatch(node -> node.getExpressions().stream().anyMatch(Fallibility::canFail));
  }

  /** Returns {@code columns}, and all columns of the plan from which they are computed. */
  public Set<ColumnReference> findSourceColumns(Collection<ColumnReference> columns) {
    Set<ColumnReference> found = new LinkedHashSet<>(columns);
    for (LogicalNode node : listOperators(plan)) {
      if (node instanceof Join join && found.contains(join.mark())) {
        found.addAll(Expressions.getColumns(join.getExpressions()));
      }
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
    return Lists.flatMap(listOperators(plan), this::listAssignments).stream()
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
