package io.lineal.planner.stage;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.statistics.Estimate;
import java.util.List;
import java.util.Map;

/**
 * Plans the last shuffle before a lookup, which sends the active rows' values to the tasks of their
 * scan. It also carries the ids of {@link ActiveRowIds}, which so need no shuffle of their own. See
 * journal/aligned-exceptions.md.
 *
 * @param rowId a column of the values
 */
record ActiveRowReturn(StageContext context, TaskCount scanTaskCount, ColumnReference rowId) {
  /** What the lookup reads, with the columns that each had before. */
  record Reads(Fragment values, Fragment ids) {}

  /**
   * @param ids a row id and a duplicate id, in any task
   */
  Reads returnRows(Fragment values, Estimate valueSize, Fragment ids, Estimate idSize) {
    ColumnReference listedId = ids.columns().getFirst();
    ColumnReference duplicateId = ids.columns().getLast();
    StageCollector graph = context.graph();
    // The tasks of one stage read both only if they have the same number of partitions.
    if (values.taskCount().getPinnedCount() != ids.taskCount().getPinnedCount()) {
      return new Reads(
          graph.shuffleByRowId(values, rowId, scanTaskCount, valueSize),
          graph.shuffleByRowId(ids, listedId, scanTaskCount, idSize));
    }
    values.taskCount().merge(ids.taskCount());
    ColumnReference isId = context.registry().createColumn("", DataType.BOOLEAN, List.of());
    Fragment valueRows =
        values.addColumns(
            List.of(
                new Assignment(duplicateId, Expressions.createNull(duplicateId.type())),
                new Assignment(isId, Expressions.FALSE)));
    Map<ColumnReference, Expression> idValues =
        Map.of(rowId, listedId, duplicateId, duplicateId, isId, Expressions.TRUE);
    List<ColumnReference> columns = valueRows.columns();
    Fragment idRows =
        ids.addProject(
            Lists.map(
                columns,
                column ->
                    new Assignment(
                        column,
                        idValues.getOrDefault(column, Expressions.createNull(column.type())))));
    List<DataType> types = Fragment.getTypes(columns);
    PlanNode union =
        new PlanNode.Union(
            List.of(valueRows.root(), new PlanNode.OncePerPartition(idRows.root(), types)), types);
    Fragment stored =
        graph.shuffleByRowId(valueRows.withRoot(union, columns), rowId, scanTaskCount, valueSize);
    // The first read has all columns, so that the others can share its requests to relays.
    return new Reads(
        stored.addFilter(Expressions.createPredicate("not", isId)).selectColumns(values.columns()),
        stored
            .selectColumns(List.of(rowId, duplicateId, isId))
            .addFilter(isId)
            .selectColumns(List.of(rowId, duplicateId)));
  }
}
