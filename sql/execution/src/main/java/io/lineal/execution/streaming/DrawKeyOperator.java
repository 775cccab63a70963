package io.lineal.execution.streaming;

import io.lineal.core.Heap;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.execution.key.Hashes;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;

/** Appends a hash of the task's index and of each row's position in the task. */
public final class DrawKeyOperator implements Operator {
  private final Operator input;
  private long taskHash;
  private long nextPosition;

  public DrawKeyOperator(Operator input) {
    this.input = input;
  }

  @Override
  public PageSource openTask(int taskIndex) {
    taskHash = Hashes.mix(taskIndex + 1);
    nextPosition = 0;
    return input.openTask(taskIndex).transformPages(this::appendKeys);
  }

  private Page appendKeys(Page page) {
    long[] keys = Heap.allocateLongs(page.rowCount());
    for (int row = 0; row < keys.length; row++) {
      keys[row] = Hashes.combine(taskHash, nextPosition++);
    }
    return page.appendColumns(new LongColumn(keys.length, keys, null));
  }
}
