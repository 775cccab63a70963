package io.lineal.planner.stage;

import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.core.plan.PlanNode;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.TableRows;
import io.lineal.planner.statistics.Estimate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a lookup needs to repeat the first scan of {@code rows}, and to skip its exceptions.
 *
 * @param ids reads the row id and the duplicate id of what {@link ExceptionPlanner} emits
 * @param alignedSize of {@code ids}, if they are still in the tasks that found them; null once they
 *     are in the tasks of their scan
 * @param firstScanStageId the stage that shuffles the keys of all rows, or 0 if none does
 */
record ExceptionIds(
    TableRows rows,
    Fragment ids,
    @Nullable Estimate alignedSize,
    int firstScanStageId,
    @Nullable DistinctSpeculation speculation) {
  ExceptionIds withReturnedIds(Fragment returnedIds) {
    return new ExceptionIds(rows, returnedIds, null, firstScanStageId, speculation);
  }

  /** Keeps only the duplicates and their survivors, if each other exception has its values. */
  ExceptionIds omitKeptIds() {
    Fragment pairs =
        ids.addFilter(Expressions.createPredicate("is_not_null", ids.columns().getLast()));
    return new ExceptionIds(rows, pairs, alignedSize, firstScanStageId, speculation);
  }

  Scan extendScan(Scan second, ColumnRegistry registry) {
    return rows.extendScan(
        second,
        Lists.concat(
            rows.conjuncts(), speculation == null ? List.of() : speculation.listUncomparedValues()),
        registry);
  }

  /** Returns the ids that no default row stands for. A survivor that is only listed has none. */
  PlanNode readExceptionIds() {
    ColumnReference rowId = ids.columns().getFirst();
    ColumnReference duplicateId = ids.columns().getLast();
    Expression isException =
        Expressions.combineDisjuncts(
            List.of(
                Expressions.createPredicate("is_null", duplicateId),
                Expressions.createPredicate("=", rowId, duplicateId)));
    return (speculation == null ? ids : ids.addFilter(isException))
        .selectColumns(List.of(rowId))
        .root();
  }

  /** Filters {@code input}, which reads {@code second}, as the first scan was filtered. */
  PlanNode repeatRows(Scan second, PlanNode input) {
    Expression predicate = rows.bindToScan(Expressions.combineConjuncts(rows.conjuncts()), second);
    PlanNode filtered =
        rows.conjuncts().isEmpty()
            ? input
            : new PlanNode.Filter(
                input, Fragment.bindExpression(predicate, second.columns()), input.outputTypes());
    return speculation == null
        ? filtered
        : speculation.addCheck(
            second,
            filtered,
            ids.addFilter(Expressions.createPredicate("is_not_null", ids.columns().getLast()))
                .root());
  }
}
