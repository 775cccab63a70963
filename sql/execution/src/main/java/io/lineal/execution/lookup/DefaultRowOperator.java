package io.lineal.execution.lookup;

import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.Page;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.table.RowIds;
import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.streaming.RangeOperator;
import java.util.Arrays;
import java.util.List;

/** Evaluates a {@link PlanNode.DefaultRow}. */
public final class DefaultRowOperator implements Operator {
  private final PlanNode.DefaultRow node;
  private final Operator rowIds;

  public DefaultRowOperator(
      BatchResources resources, PlanNode.DefaultRow node, int scanTaskCount, int taskCount) {
    this.node = node;
    long firstId = RowIds.createDefaultId(0);
    PlanNode.Range range =
        new PlanNode.Range(
            firstId, RowIds.createDefaultId(1) - firstId, scanTaskCount, List.of(DataType.BIGINT));
    rowIds = new RangeOperator(resources, range, taskCount);
  }

  @Override
  public PageSource openTask(int taskIndex) {
    return rowIds.openTask(taskIndex).transformPages(this::addNullColumns);
  }

  private Page addNullColumns(Page ids) {
    Column[] columns = new Column[node.outputTypes().size()];
    Arrays.setAll(
        columns,
        i -> ConstantColumn.createNulls(node.outputTypes().get(i), ids.rowCount()).flatten());
    columns[node.rowIdColumn()] = ids.getColumn(0);
    return new Page(ids.rowCount(), columns);
  }
}
