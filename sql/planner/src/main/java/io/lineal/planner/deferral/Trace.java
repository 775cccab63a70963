package io.lineal.planner.deferral;

import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.TopN;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Says that each row of an operator's output can have the id of one source row, from which a lookup
 * could read some of its columns.
 *
 * @param inputIndexes the inputs that provide the id
 * @param sourceColumns for each such column, the source's column with its value
 * @param examinedColumns the source's columns that are read since the last lookup anyway
 * @param hasMoved whether a shuffle is predicted since the last lookup
 * @param isPadded whether an outer join can have made the id NULL
 * @param isActive whether the ids are those of active rows and default rows
 */
record Trace(
    List<Integer> inputIndexes,
    Map<ColumnReference, ColumnReference> sourceColumns,
    Set<ColumnReference> examinedColumns,
    boolean hasMoved,
    boolean isPadded,
    boolean isActive) {
  /** Deferring fewer bytes per row does not repay an id and its shuffle. */
  private static final double MIN_DEFERRED_BYTE_COUNT = 17;

  static Trace createForRead(
      List<ColumnReference> columns, List<ColumnReference> sourceColumns, boolean isActive) {
    return new Trace(
        List.of(), Lists.zipToMap(columns, sourceColumns), Set.of(), isActive, false, isActive);
  }

  /** Returns the trace above {@code node}, or null if it passes none of this input's columns. */
  @Nullable Trace passOperator(LogicalNode node, int inputIndex, DeferralContext context) {
    if (node instanceof TopN top
        && DeferralContext.hasFrequentKey(context.estimateSize(top.input()), top.partitionKeys())) {
      return null;
    }
    GroupRow groupRow =
        node instanceof Aggregate aggregate ? GroupRow.chooseRow(aggregate, this, context) : null;
    Map<ColumnReference, ColumnReference> passed =
        new LinkedHashMap<>(
            groupRow == null
                ? ColumnNeeds.findPassedColumns(node, inputIndex)
                : groupRow.passedColumns());
    // The default rows need their ids, whether or not a column is deferred.
    if (passed.isEmpty() && !(node instanceof Project || node instanceof SharedRead)) {
      return null;
    }
    passed.values().retainAll(sourceColumns.keySet());
    passed.replaceAll((_, column) -> sourceColumns.getOrDefault(column, column));
    Set<ColumnReference> examined = new HashSet<>(examinedColumns);
    examined.addAll(
        findSourceColumns(
            groupRow == null
                ? ColumnNeeds.findExaminedColumns(node)
                : groupRow.findExaminedColumns()));
    boolean padsRows = ColumnNeeds.padsRows(node, inputIndex);
    Trace result =
        new Trace(
            List.of(inputIndex),
            passed,
            examined,
            hasMoved || context.movesRows(node, inputIndex),
            isPadded || padsRows,
            isActive && !padsRows);
    // An aggregation has few rows or few columns, so only a wide one repays a lookup above it.
    return groupRow == null || result.listDeferredColumns().stream().anyMatch(context::isWide)
        ? result
        : null;
  }

  /**
   * Returns the trace of a union's rows from this trace's inputs and from those of {@code other}.
   */
  Trace unite(Trace other) {
    Map<ColumnReference, ColumnReference> common = new LinkedHashMap<>(sourceColumns);
    common.entrySet().retainAll(other.sourceColumns.entrySet());
    return new Trace(
        Lists.concat(inputIndexes, other.inputIndexes),
        common,
        Set.copyOf(Lists.concat(examinedColumns, other.examinedColumns)),
        hasMoved || other.hasMoved,
        isPadded || other.isPadded,
        isActive && other.isActive);
  }

  Trace passLookup(boolean restoresRows) {
    return new Trace(
        inputIndexes, sourceColumns, Set.of(), false, isPadded, isActive && !restoresRows);
  }

  List<ColumnReference> findSourceColumns(Collection<ColumnReference> columns) {
    return Lists.map(
        Lists.filter(columns, sourceColumns::containsKey),
        column -> sourceColumns.getOrDefault(column, column));
  }

  /** Returns the source's columns that no operator has needed so far. */
  List<ColumnReference> listDeferredColumns() {
    return Lists.filter(
        Lists.removeDuplicates(sourceColumns.values()),
        column -> !examinedColumns.contains(column));
  }

  /** Returns whether a lookup here would keep enough bytes out of a shuffle. */
  boolean isWorthDeferring(DeferralContext context) {
    return hasMoved && context.estimateWidth(listDeferredColumns()) >= MIN_DEFERRED_BYTE_COUNT;
  }

  /** Returns whether {@code consumer} is the first to need the value of a wide column. */
  boolean losesWideColumn(LogicalNode consumer, DeferralContext context) {
    return findSourceColumns(ColumnNeeds.findExaminedColumns(consumer)).stream()
        .anyMatch(column -> !examinedColumns.contains(column) && context.isWide(column));
  }
}
