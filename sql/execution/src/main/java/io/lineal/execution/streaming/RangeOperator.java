package io.lineal.execution.streaming;

import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.plan.PlanNode;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;

/** Emits one task's contiguous part of an arithmetic sequence. */
public final class RangeOperator implements Operator {
  private final PlanNode.Range node;
  private final int taskCount;
  private final BatchResources resources;
  private long nextIndex;

  public RangeOperator(BatchResources resources, PlanNode.Range node, int taskCount) {
    this.resources = resources;
    this.node = node;
    this.taskCount = taskCount;
  }

  @Override
  public PageSource openTask(int taskIndex) {
    nextIndex = getFirstIndex(taskIndex);
    long endIndex = getFirstIndex(taskIndex + 1);
    return () ->
        nextIndex == endIndex
            ? null
            : createPage((int) Math.min(Page.TARGET_ROW_COUNT, endIndex - nextIndex));
  }

  private long getFirstIndex(int taskIndex) {
    return node.rowCount() / taskCount * taskIndex
        + Math.min(taskIndex, node.rowCount() % taskCount);
  }

  private Page createPage(int rowCount) {
    resources.checkCancelled();
    resources.recordGeneratedRows(rowCount);
    long[] values = new long[rowCount];
    long first = node.start() + nextIndex * node.step();
    for (int i = 0; i < rowCount; i++) {
      values[i] = first + i * node.step();
    }
    nextIndex += rowCount;
    return new Page(rowCount, new Column[] {new LongColumn(rowCount, values, null)});
  }
}
