package io.lineal.execution.lookup;

import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.table.RowIds;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import java.util.Arrays;

/** Evaluates a {@link PlanNode.DefaultRow}. */
public record DefaultRowOperator(PlanNode.DefaultRow node) implements Operator {
  @Override
  public PageSource openTask(int taskIndex) {
    Column[] columns = new Column[node.outputTypes().size()];
    Arrays.setAll(columns, i -> ConstantColumn.createNulls(node.outputTypes().get(i), 1).value());
    columns[node.rowIdColumn()] =
        new LongColumn(1, new long[] {RowIds.createDefaultId(taskIndex)}, null);
    return PageSource.of(new Page(1, columns));
  }
}
