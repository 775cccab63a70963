package io.lineal.execution.lookup;

import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;

/** Evaluates a {@link PlanNode.ReadToEnd}. */
public final class ReadToEndOperator implements Operator {
  private final Operator input;
  private int openedTaskIndex = -1;
  private PageSource remainingPages = PageSource.EMPTY;

  public ReadToEndOperator(Operator input) {
    this.input = input;
  }

  @Override
  public PageSource openTask(int taskIndex) {
    openedTaskIndex = taskIndex;
    remainingPages = input.openTask(taskIndex).runAtEnd(() -> remainingPages = PageSource.EMPTY);
    return remainingPages;
  }

  /** Reads the pages that the consumer has not requested. Called after the task's last page. */
  public void finishTask(int taskIndex) {
    (openedTaskIndex == taskIndex ? remainingPages : openTask(taskIndex)).forEachPage(_ -> {});
  }
}
