package io.lineal.planner.stage;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.PlanNode;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.SourceSelection;
import io.lineal.planner.statistics.Estimate;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a lookup needs to skip the active rows of its source.
 *
 * @param ids reads the row id and the duplicate id of what {@link ActiveRowPlanner} emits
 * @param alignedSize of {@code ids}, if they are still in the tasks that found them; null once they
 *     are in the tasks of their scan
 * @param firstScanStageId the stage that shuffles the keys of all rows, or 0 if none does
 * @param distinct the selection whose duplicates are among the active rows
 */
record ActiveRowIds(
    Fragment ids,
    @Nullable Estimate alignedSize,
    int firstScanStageId,
    @Nullable DistinctPlanner distinct) {
  boolean isSpeculative() {
    return distinct != null && distinct.isSpeculative();
  }

  ActiveRowIds withReturnedIds(Fragment returnedIds) {
    return new ActiveRowIds(returnedIds, null, firstScanStageId, distinct);
  }

  /** Keeps only the duplicates and their survivors, if each other active row has its values. */
  ActiveRowIds omitKeptIds() {
    return new ActiveRowIds(readPairs(), alignedSize, firstScanStageId, distinct);
  }

  private Fragment readPairs() {
    return ids.addFilter(Expressions.createPredicate("is_not_null", ids.columns().getLast()));
  }

  /** Returns the ids that no default row stands for. A survivor that is only listed has none. */
  PlanNode readListedIds() {
    ColumnReference rowId = ids.columns().getFirst();
    ColumnReference duplicateId = ids.columns().getLast();
    Expression isActive =
        Expressions.combineDisjuncts(
            List.of(
                Expressions.createPredicate("is_null", duplicateId),
                Expressions.createPredicate("=", rowId, duplicateId)));
    return (isSpeculative() ? ids.addFilter(isActive) : ids).selectColumns(List.of(rowId)).root();
  }

  /**
   * Returns what a read needs in order to leave the duplicates to its lookup, and to check them.
   */
  Map<SourceSelection, SourceReader.DroppedRows> listOverrides() {
    return distinct == null
        ? Map.of()
        : Map.of(
            distinct.getSelection(),
            new SourceReader.DroppedRows(
                null, isSpeculative() ? readPairs() : null, distinct.listAssumedValues(), 0));
  }
}
