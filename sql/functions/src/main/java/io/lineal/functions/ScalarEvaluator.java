package io.lineal.functions;

import io.lineal.core.column.Column;
import io.lineal.core.column.Page;

/** A compiled expression. Not thread-safe; it is reused for all tasks of a batch. */
public interface ScalarEvaluator {
  /** Returns one value per row of {@code page}. */
  Column evaluate(Page page);
}
