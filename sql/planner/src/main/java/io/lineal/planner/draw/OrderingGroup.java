package io.lineal.planner.draw;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Window;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Orderings by the same columns, and the values by which all of them break their ties. */
final class OrderingGroup {
  private static final Set<String> SELECTING_FUNCTIONS = Set.of("row_number", "ntile");

  private final List<TiedRows> members;
  private final ColumnLineage lineage;
  private final Set<Integer> sortValues;
  private final List<Integer> tieValues;

  /**
   * @param removals the members that select the rows that a statement changes
   * @param updatedValues the value numbers that UPDATE and MERGE assign
   */
  OrderingGroup(
      List<TiedRows> members,
      List<TiedRows> removals,
      Set<Integer> updatedValues,
      ColumnLineage lineage) {
    this.members = members;
    this.lineage = lineage;
    members.forEach(member -> member.resolveColumns(members, removals));
    sortValues =
        Set.copyOf(
            Lists.flatMap(
                Lists.flatMap(removals, rows -> TieBreaker.getSortColumns(rows.getOrdering())),
                lineage::getValueNumbers));
    tieValues = chooseTieValues(removals, updatedValues);
  }

  private List<Integer> chooseTieValues(List<TiedRows> removals, Set<Integer> updatedValues) {
    Set<Integer> selected =
        Sets.difference(
            Set.copyOf(Lists.flatMap(removals, TiedRows::getSelectedValues)), sortValues);
    List<TiedRows> partners =
        Lists.filter(members, rows -> !Collections.disjoint(rows.getSelectedValues(), selected));
    Multiset<Integer> readCounts =
        HashMultiset.create(
            Lists.flatMap(members, rows -> lineage.findReadValues(rows.getOrdering())));
    // An aggregation or union can hide a column, so those that most orderings have are first.
    List<Integer> values =
        removals.stream()
            .flatMap(
                rows ->
                    lineage.findValues(rows.getOrdering().getColumns()).stream()
                        .filter(number -> !rows.getColumns(number).isEmpty()))
            .distinct()
            .filter(number -> readCounts.contains(number) && !sortValues.contains(number))
            .sorted(
                Comparator.comparingLong((Integer number) -> -countResolved(partners, number))
                    .thenComparing(number -> isUpdated(number, updatedValues))
                    .thenComparingLong(number -> -countResolved(members, number))
                    .thenComparing(number -> !selected.contains(number))
                    .thenComparingInt(number -> -readCounts.count(number)))
            .toList();
    // Values after the last selected one cannot change which rows are removed.
    return values.reversed().stream()
        .dropWhile(number -> !selected.contains(number))
        .filter(
            number ->
                members.stream().filter(rows -> !rows.getColumns(number).isEmpty()).count() > 1)
        .toList()
        .reversed();
  }

  private boolean isUpdated(int valueNumber, Set<Integer> updatedValues) {
    return Lists.flatMap(members, rows -> rows.getColumns(valueNumber)).stream()
        .anyMatch(column -> !Collections.disjoint(updatedValues, lineage.getValueNumbers(column)));
  }

  private static long countResolved(List<TiedRows> orderings, int valueNumber) {
    return orderings.stream().filter(rows -> rows.getColumns(valueNumber).size() == 1).count();
  }

  /**
   * Returns {@code ordering}, which is that of {@code rows} over a rewritten input, with the tie
   * keys. It fails on the ties that one of the members that {@code mustAgree} can break otherwise.
   */
  LogicalNode breakTies(
      TiedRows rows,
      LogicalNode ordering,
      Predicate<LogicalNode> mustAgree,
      ColumnRegistry registry) {
    LogicalNode result = ordering;
    for (TiedRows other : members) {
      if (selectsBySameOrder(rows.getOrdering(), other.getOrdering())
          && mustAgree.test(other.getOrdering())) {
        List<Integer> commonValues =
            tieValues.stream().takeWhile(number -> rows.agreesWith(other, number)).toList();
        result =
            TieBreaker.addTieCheck(
                result,
                Lists.flatMap(commonValues, rows::getColumns),
                Lists.flatMap(findCheckedValues(rows, other), rows::getColumns),
                registry);
      }
    }
    return TieBreaker.appendSortKeys(result, Lists.flatMap(tieValues, rows::getColumns));
  }

  /** Returns the values that both select, or all if they have disjoint columns of one table. */
  private Set<Integer> findCheckedValues(TiedRows rows, TiedRows other) {
    Set<Integer> selected = new TreeSet<>(Sets.difference(rows.getSelectedValues(), sortValues));
    Set<Integer> otherRead =
        Sets.difference(Set.copyOf(lineage.findReadValues(other.getOrdering())), sortValues);
    boolean hasDisjointColumns =
        selected.stream().allMatch(number -> other.getColumns(number).isEmpty())
            && otherRead.stream()
                .allMatch(
                    number ->
                        rows.getColumns(number).isEmpty() || other.getColumns(number).isEmpty())
            && !Collections.disjoint(
                lineage.findTableNames(selected), lineage.findTableNames(otherRead));
    return hasDisjointColumns ? selected : Sets.intersection(selected, other.getSelectedValues());
  }

  private boolean selectsBySameOrder(LogicalNode first, LogicalNode second) {
    return selectsRows(first)
        && selectsRows(second)
        && hasSameValues(TieBreaker.getSortColumns(first), TieBreaker.getSortColumns(second))
        && hasSameValues(TieBreaker.getPartitionKeys(first), TieBreaker.getPartitionKeys(second));
  }

  private static boolean selectsRows(LogicalNode ordering) {
    return !(ordering instanceof Window window)
        || window.functions().stream().anyMatch(call -> SELECTING_FUNCTIONS.contains(call.name()));
  }

  private boolean hasSameValues(List<ColumnReference> first, List<ColumnReference> second) {
    return matchesEachOther(
        Lists.map(first, lineage::getValueNumbers), Lists.map(second, lineage::getValueNumbers));
  }

  /** Returns whether each set of either list shares an element with a set of the other. */
  static boolean matchesEachOther(List<? extends Set<?>> first, List<? extends Set<?>> second) {
    return matchesAll(first, second) && matchesAll(second, first);
  }

  private static boolean matchesAll(List<? extends Set<?>> keys, List<? extends Set<?>> otherKeys) {
    return keys.stream()
        .allMatch(key -> otherKeys.stream().anyMatch(other -> !Collections.disjoint(key, other)));
  }
}
