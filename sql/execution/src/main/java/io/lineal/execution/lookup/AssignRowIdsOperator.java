package io.lineal.execution.lookup;

import io.lineal.core.column.LongColumn;
import io.lineal.core.table.RowIds;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import java.util.Arrays;

/** Evaluates a {@link PlanNode.AssignRowIds}. */
public record AssignRowIdsOperator(Operator input) implements Operator {
  @Override
  public PageSource openTask(int taskIndex) {
    long[] nextId = {RowIds.createId(taskIndex, 0)};
    return input
        .openTask(taskIndex)
        .transformPages(
            page -> {
              long[] rowIds = new long[page.rowCount()];
              Arrays.setAll(rowIds, _ -> nextId[0]++);
              return page.appendColumns(new LongColumn(rowIds.length, rowIds, null));
            });
  }
}
