package io.lineal.functions;

import io.lineal.core.column.Page;

/** A compiled predicate. Not thread-safe; it is reused for all tasks of a batch. */
public interface RowSelector {
  /**
   * Writes the rising indexes of the rows where it is true to {@code rows}; returns their count.
   */
  int selectRows(Page page, int[] rows);
}
