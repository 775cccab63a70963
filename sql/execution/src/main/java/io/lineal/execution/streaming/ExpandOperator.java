package io.lineal.execution.streaming;

import io.lineal.core.column.Page;
import io.lineal.core.plan.PlanNode;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import io.lineal.functions.expression.PageProjector;
import java.util.List;

/** Emits each input page once per projection. */
public final class ExpandOperator implements Operator {
  private final Operator input;
  private final List<PageProjector> projections;

  public ExpandOperator(BatchResources resources, Operator input, PlanNode.Expand node) {
    this.input = input;
    projections = node.projections().stream().map(resources::compileProjection).toList();
  }

  @Override
  public PageSource openTask(int taskIndex) {
    return input.openTask(taskIndex).expandPages(this::expandPage);
  }

  private PageSource expandPage(Page page) {
    return PageSource.slice(
        projections.size(), 1, (index, _) -> projections.get(index).projectPage(page));
  }
}
