package io.lineal.execution.streaming;

import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.LongColumn;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;

/** Appends the task's index to each row. */
public record TaskIndexOperator(Operator input) implements Operator {
  @Override
  public PageSource openTask(int taskIndex) {
    LongColumn value = new LongColumn(1, new long[] {taskIndex}, null);
    return input
        .openTask(taskIndex)
        .transformPages(
            page -> page.appendColumns(new Column[] {new ConstantColumn(page.rowCount(), value)}));
  }
}
