package io.lineal.execution.streaming;

import io.lineal.core.column.ColumnViews;
import io.lineal.core.column.Page;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import io.lineal.functions.RowSelector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Emits some columns of the rows for which a predicate is true. */
public final class FilterOperator implements Operator {
  private final Operator input;
  private final RowSelector selector;
  private final List<Integer> outputColumns;
  private final boolean isLazy;
  private int[] rows = new int[0];

  /** {@code isLazy} says that the consumer reads each value once, so that a view saves a copy. */
  public FilterOperator(
      Operator input, RowSelector selector, List<Integer> outputColumns, boolean isLazy) {
    this.isLazy = isLazy;
    this.input = input;
    this.selector = selector;
    this.outputColumns = outputColumns;
  }

  @Override
  public PageSource openTask(int taskIndex) {
    return input.openTask(taskIndex).transformPages(this::filterPage);
  }

  private @Nullable Page filterPage(Page page) {
    rows = Columns.ensureLength(rows, page.rowCount());
    int count = selector.selectRows(page, rows);
    Page output = page.selectColumns(outputColumns);
    return isLazy && count > 0 && count < page.rowCount()
        ? ColumnViews.selectRowsLazily(output, rows, count)
        : Columns.filterRows(output, rows, count);
  }
}
