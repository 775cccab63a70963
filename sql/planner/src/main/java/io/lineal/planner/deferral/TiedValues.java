package io.lineal.planner.deferral;

import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.SourcePosition;
import io.lineal.planner.logical.Aggregation;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.RowLookup;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.SourceRead;
import io.lineal.planner.logical.PlanCopy;
import io.lineal.planner.logical.Plans;
import java.util.List;

/**
 * Looks up deferred columns for only the rows that are compared by them: those that tie with
 * another row in {@code comparedColumns}.
 *
 * <pre>
 * Join LEFT on partition keys, row id
 *   rows
 *   RowLookup url
 *     Join SEMI on compared columns
 *       rows
 *       rows GROUP BY compared columns HAVING count(*) &gt;= 2
 * </pre>
 *
 * @param partitionKeys some of {@code comparedColumns}. One shuffle by them serves all three reads
 */
record TiedValues(
    DeferralContext context,
    List<ColumnReference> partitionKeys,
    List<ColumnReference> comparedColumns) {
  /** Appends {@code values}, which are {@code sourceColumns} in the tied rows, and else NULL. */
  LogicalNode addColumns(
      IdentifiedPlan input, List<ColumnReference> sourceColumns, List<ColumnReference> values) {
    ColumnRegistry registry = context.registry();
    SharedRead rows = ActiveRowSelection.shareRows(input.plan());
    PlanCopy counted = PlanCopy.create(rows, registry);
    Aggregation count =
        context
            .factory()
            .createAggregation(registry, "count", List.of(), null, SourcePosition.NONE);
    LogicalNode ties =
        new Filter(
            new Aggregate(counted.plan(), counted.mapColumns(comparedColumns), List.of(count)),
            List.of(
                Expressions.createPredicate(">=", count.column(), Expressions.createBigint(2))));
    PlanCopy candidates = PlanCopy.create(rows, registry);
    List<ColumnReference> joinKeys =
        Lists.removeDuplicates(Lists.append(partitionKeys, input.getRowId()));
    List<ColumnReference> tiedKeys = candidates.mapColumns(joinKeys);
    LogicalNode tiedIds =
        Plans.createDistinct(
            new Join(
                JoinKind.SEMI,
                candidates.plan(),
                ties,
                Expressions.matchNullSafely(
                    candidates.mapColumns(comparedColumns), counted.mapColumns(comparedColumns))),
            tiedKeys);
    LogicalNode tiedValues =
        new RowLookup(
            tiedIds,
            tiedKeys.getLast(),
            new SourceRead(context.source(), sourceColumns, values),
            Lists.concat(tiedKeys, values),
            false);
    return new Join(
        JoinKind.LEFT, rows, tiedValues, Expressions.matchNullSafely(joinKeys, tiedKeys));
  }
}
