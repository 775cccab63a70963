package io.lineal.core.task;

import io.lineal.core.column.Page;
import org.jspecify.annotations.Nullable;

/** The input of one leaf operator for a whole batch. One thread reads its tasks in rising order. */
public interface TaskInput extends AutoCloseable {
  /**
   * Returns the next non-empty page of a task, or null at the task's end. Asking for a later task
   * discards the unread rows of earlier ones.
   */
  @Nullable Page readPage(int taskIndex);

  /** Returns the size of the decoded data that the input holds between pages. */
  default long getRetainedBytes() {
    return 0;
  }

  /** Called when the batch has succeeded, also if it left rows unread; may still fail it. */
  default void finishReading() {}

  @Override
  void close();
}
