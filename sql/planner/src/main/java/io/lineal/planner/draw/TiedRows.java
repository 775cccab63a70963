package io.lineal.planner.draw;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The input of a sort, window or unordered limit, and the columns that can break its ties. */
final class TiedRows {
  private final LogicalNode ordering;
  private final ColumnLineage lineage;
  private final Map<ColumnReference, String> joinPaths;
  private final int joinShapeId;
  private final List<ColumnReference> selectedColumns;
  private final Set<Integer> selectedValues;
  private final Map<Integer, List<ColumnReference>> columnsByValue = new HashMap<>();

  TiedRows(LogicalNode ordering, ColumnLineage lineage, JoinPaths paths, PlanShapes shapes) {
    this.ordering = ordering;
    this.lineage = lineage;
    joinPaths = paths.findPaths(ordering);
    joinShapeId = shapes.getShapeId(JoinPaths.findStart(ordering));
    List<ColumnReference> sortColumns = TieBreaker.getSortColumns(ordering);
    selectedColumns =
        Lists.filter(
            lineage.findColumnsReadAbove(ordering), column -> !sortColumns.contains(column));
    selectedValues = Set.copyOf(lineage.findValues(selectedColumns));
  }

  LogicalNode getOrdering() {
    return ordering;
  }

  /** Returns the value numbers that the script reads above the ordering, and their sources'. */
  Set<Integer> getSelectedValues() {
    return selectedValues;
  }

  /** Returns several columns if a self-join leaves open which one is meant. */
  List<ColumnReference> getColumns(int valueNumber) {
    return columnsByValue.getOrDefault(valueNumber, List.of());
  }

  /**
   * Finds the columns of each value. Of a self-join it uses the inputs that those of {@code
   * removals} with the same join select, or else those that this ordering selects.
   */
  void resolveColumns(List<TiedRows> members, List<TiedRows> removals) {
    List<TiedRows> equalJoins = Lists.filter(removals, other -> other.joinShapeId == joinShapeId);
    List<String> selectedPaths =
        equalJoins.isEmpty()
                || members.stream().filter(other -> other.joinShapeId == joinShapeId).count() == 1
            ? findOrderedPaths()
            : Lists.flatMap(equalJoins, rows -> rows.getPaths(rows.selectedColumns));
    ListMultimap<Integer, ColumnReference> allColumns = ArrayListMultimap.create();
    for (ColumnReference column : ordering.getInputs().getFirst().getColumns()) {
      lineage.getValueNumbers(column).forEach(number -> allColumns.put(number, column));
    }
    for (int number : allColumns.keySet()) {
      // An UPDATE or a union can put a value into a second column, which then has more numbers.
      Map<String, ColumnReference> columnsByPath = new TreeMap<>();
      allColumns.get(number).stream()
          .sorted(
              Comparator.comparingInt(
                      (ColumnReference column) -> lineage.getValueNumbers(column).size())
                  .thenComparing(column -> lineage.getValueNumbers(column).getFirst()))
          .forEach(column -> columnsByPath.putIfAbsent(getPath(column), column));
      if (!Collections.disjoint(columnsByPath.keySet(), selectedPaths)) {
        columnsByPath.keySet().retainAll(selectedPaths);
      }
      columnsByValue.put(number, List.copyOf(columnsByPath.values()));
    }
  }

  /** Returns the selected inputs, without those that the sort keys are shown not to order. */
  private List<String> findOrderedPaths() {
    List<ColumnReference> sortColumns = TieBreaker.getSortColumns(ordering);
    Set<Integer> sortValues = Set.copyOf(lineage.findValues(sortColumns));
    // Only a condition can equate a sort key with its counterpart in another input.
    List<String> unorderedPaths =
        getPaths(
            Lists.filter(
                ordering.getColumns(),
                column ->
                    !Collections.disjoint(sortValues, lineage.getValueNumbers(column))
                        && !getPaths(sortColumns).contains(getPath(column))
                        && !lineage.isCompared(column)));
    List<String> paths = getPaths(selectedColumns);
    return unorderedPaths.containsAll(paths)
        ? paths
        : Lists.filter(paths, path -> !unorderedPaths.contains(path));
  }

  /** Returns whether sorting by {@code valueNumber} has the same effect on both orderings. */
  boolean agreesWith(TiedRows other, int valueNumber) {
    List<String> paths = getPaths(getColumns(valueNumber));
    List<String> otherPaths = other.getPaths(other.getColumns(valueNumber));
    return joinShapeId == other.joinShapeId
        ? paths.equals(otherPaths)
        : paths.size() == otherPaths.size() && paths.size() <= 1;
  }

  private List<String> getPaths(List<ColumnReference> columns) {
    return Lists.map(columns, this::getPath);
  }

  private String getPath(ColumnReference column) {
    return joinPaths.getOrDefault(column, "");
  }
}
