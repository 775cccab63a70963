package io.lineal.core.task;

import io.lineal.core.column.Page;
import io.lineal.core.expression.Expression;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The input of one leaf operator for a whole batch. One thread reads its tasks in rising order. */
public interface TaskInput extends AutoCloseable {
  /**
   * Returns the next non-empty page of a task, or null at the task's end. Asking for a later task
   * discards the unread rows of earlier ones.
   */
  @Nullable Page readPage(int taskIndex);

  /**
   * Like {@link #readPage} for several partitions of a shuffle, whose rows come in any order. A
   * further BIGINT column has each row's task.
   */
  default @Nullable Page readTasks(TaskRange tasks) {
    throw new UnsupportedOperationException("Only a shuffle input can read several tasks at once");
  }

  /**
   * Lets a scan skip rows for which {@code predicate}, an expression over the table's schema, is
   * not true. Called before the first page. It changes neither a row's task nor its id.
   */
  default void addPruningPredicate(Expression predicate) {}

  /**
   * Promises that the caller uses these columns of a page only until it asks for the next page or
   * closes the input, so their arrays may then be overwritten. Called before the first page.
   */
  default void setTransientColumns(Set<Integer> columns) {}

  /**
   * Asks for pages of up to {@link Page#CLUSTERED_ROW_COUNT} rows if a transient column has long
   * strings, because more rows cluster to a smaller file. Called before the first page.
   */
  default void enlargePages() {}

  /** Returns the size of the decoded data that the input holds between pages. */
  default long getRetainedBytes() {
    return 0;
  }

  /** Returns {@link MalformedCounts#rowCountsByFile} for the pages so far. */
  default Map<Long, Long> getMalformedRowCounts() {
    return Map.of();
  }

  /** Called when the batch has succeeded, also if it left rows unread; may still fail it. */
  default void finishReading() {}

  @Override
  void close();
}
