package io.lineal.execution.runtime;

/**
 * A node of the operator tree of one batch, which runs on one thread. An operator keeps its
 * buffers, hash tables and compiled expressions from one task to the next.
 */
public interface Operator {
  /**
   * Returns the output of a task; a blocking operator reads its input in this call. Task indexes
   * rise and may skip, and repeat for the subpartitions of a task. The previous task's source
   * becomes invalid, even if it has unread pages.
   */
  PageSource openTask(int taskIndex);
}
