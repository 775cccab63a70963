package io.lineal.execution.lookup;

import io.lineal.core.column.ColumnViews;
import io.lineal.core.column.Page;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.SortKey;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.sort.ExternalSorter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates a {@link PlanNode.RowIdFilter}. It holds only one task's ids, which can spill. */
public final class RowIdFilterOperator implements Operator {
  private final Operator input;
  private final Operator rowIds;
  private final boolean keepsListedRows;
  private final boolean isLazy;
  private final ExternalSorter idSorter;
  private int[] rows = new int[0];

  /** {@code isLazy} says that the consumer reads each value once, so that a view saves a copy. */
  public RowIdFilterOperator(
      BatchResources resources,
      Operator input,
      Operator rowIds,
      PlanNode.RowIdFilter node,
      boolean isLazy) {
    this.input = input;
    this.rowIds = rowIds;
    this.isLazy = isLazy;
    keepsListedRows = node.keepsListedRows();
    idSorter =
        new ExternalSorter(
            resources, node.rowIds().outputTypes(), List.of(new SortKey(0, false, true)));
  }

  @Override
  public PageSource openTask(int taskIndex) {
    RowIdCursor cursor = new RowIdCursor(idSorter.sortPages(rowIds.openTask(taskIndex)), 0);
    return input
        .openTask(taskIndex)
        .transformPages(page -> filterPage(page, cursor))
        .runAtEnd(cursor::checkEnded);
  }

  private @Nullable Page filterPage(Page page, RowIdCursor cursor) {
    long[] pageIds = RowIdCursor.getRowIds(page, page.columns().length - 1);
    rows = Columns.ensureLength(rows, page.rowCount());
    int count = 0;
    long listedId = cursor.getRowId();
    for (int row = 0; row < page.rowCount(); row++) {
      boolean isListed = pageIds[row] == listedId;
      for (; pageIds[row] == listedId; listedId = cursor.getRowId()) {
        cursor.advanceRow(null);
      }
      if (isListed == keepsListedRows) {
        rows[count++] = row;
      }
    }
    return isLazy && count > 0 && count < page.rowCount()
        ? ColumnViews.selectRowsLazily(page, rows, count)
        : Columns.filterRows(page, rows, count);
  }
}
