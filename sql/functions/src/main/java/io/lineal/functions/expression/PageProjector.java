package io.lineal.functions.expression;

import io.lineal.core.column.Page;

/** A compiled SELECT list. Not thread-safe; it is reused for all tasks of a batch. */
public interface PageProjector {
  /** Returns one column per expression. */
  Page projectPage(Page page);
}
