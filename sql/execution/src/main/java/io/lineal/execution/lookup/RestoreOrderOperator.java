package io.lineal.execution.lookup;

import io.lineal.core.column.Page;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.SortKey;
import io.lineal.core.table.RowIds;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.sort.ExternalSorter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a {@link PlanNode.RestoreOrder}. A shuffle usually keeps the order of one task's rows,
 * so this passes each page on that continues the ids, and sorts only from the first that does not.
 */
public final class RestoreOrderOperator implements Operator {
  private final Operator input;
  private final int rowIdColumn;
  private final ExternalSorter sorter;

  public RestoreOrderOperator(
      BatchResources resources, Operator input, PlanNode.RestoreOrder node) {
    this.input = input;
    rowIdColumn = node.outputTypes().size() - 1;
    sorter =
        new ExternalSorter(
            resources, node.outputTypes(), List.of(new SortKey(rowIdColumn, false, true)));
  }

  @Override
  public PageSource openTask(int taskIndex) {
    PageSource pages = input.openTask(taskIndex);
    return new PageSource() {
      private long nextId = RowIds.createId(taskIndex, 0);
      private @Nullable PageSource sortedPages;

      @Override
      public @Nullable Page nextPage() {
        if (sortedPages == null) {
          Page page = pages.nextPage();
          if (page == null || hasConsecutiveIds(page, nextId)) {
            nextId += page == null ? 0 : page.rowCount();
            return page;
          }
          sortedPages = sorter.sortPages(PageSource.of(page).appendSource(() -> pages));
        }
        return sortedPages.nextPage();
      }
    };
  }

  private boolean hasConsecutiveIds(Page page, long firstId) {
    long[] rowIds = RowIdCursor.getRowIds(page, rowIdColumn);
    for (int row = 0; row < page.rowCount(); row++) {
      if (rowIds[row] != firstId + row) {
        return false;
      }
    }
    return true;
  }
}
