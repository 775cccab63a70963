package io.lineal.execution.streaming;

import io.lineal.core.column.Page;
import io.lineal.core.plan.PlanNode;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import org.jspecify.annotations.Nullable;

/** Skips and limits the rows of each task, and stops reading its input at the limit. */
public final class LimitOperator implements Operator {
  private final Operator input;
  private final PlanNode.Limit node;
  private long rowsToSkip;
  private long rowsToEmit;

  public LimitOperator(Operator input, PlanNode.Limit node) {
    this.input = input;
    this.node = node;
  }

  @Override
  public PageSource openTask(int taskIndex) {
    rowsToSkip = node.offset();
    rowsToEmit = node.limit();
    if (rowsToEmit == 0) {
      return PageSource.EMPTY;
    }
    PageSource pages = input.openTask(taskIndex).transformPages(this::limitPage);
    return () -> rowsToEmit == 0 ? null : pages.nextPage();
  }

  private @Nullable Page limitPage(Page page) {
    int start = (int) Math.min(rowsToSkip, page.rowCount());
    int count = (int) Math.min(rowsToEmit, page.rowCount() - start);
    rowsToSkip -= start;
    rowsToEmit -= count;
    if (count == 0) {
      return null;
    }
    return count == page.rowCount() ? page : page.copyRange(start, count);
  }
}
