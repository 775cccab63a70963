package io.lineal.execution.streaming;

import io.lineal.core.column.Column;
import io.lineal.core.column.Page;
import io.lineal.core.column.PageBuilder;
import io.lineal.core.expression.Expression;
import io.lineal.core.plan.PlanNode;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import java.util.List;

/** Emits rows of constant expressions from task 0. */
public final class ValuesOperator implements Operator {
  private static final Page ONE_EMPTY_ROW = new Page(1, new Column[0]);

  private final BatchResources resources;
  private final PlanNode.Values node;

  public ValuesOperator(BatchResources resources, PlanNode.Values node) {
    this.resources = resources;
    this.node = node;
  }

  @Override
  public PageSource openTask(int taskIndex) {
    return PageSource.slice(
        taskIndex == 0 ? node.rows().size() : 0, Page.TARGET_ROW_COUNT, this::evaluateRows);
  }

  private Page evaluateRows(int start, int count) {
    PageBuilder builder = new PageBuilder(node.outputTypes());
    for (List<Expression> row : node.rows().subList(start, start + count)) {
      builder.appendPage(resources.compileProjection(row).projectPage(ONE_EMPTY_ROW));
    }
    return builder.build();
  }
}
