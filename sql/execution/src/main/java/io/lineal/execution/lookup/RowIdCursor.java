package io.lineal.execution.lookup;

import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.column.PageBuilder;
import io.lineal.execution.runtime.PageSource;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A position in pages that are sorted by row id. */
final class RowIdCursor {
  static final long END = Long.MAX_VALUE;

  private final PageSource pages;
  private final int rowIdColumn;
  private @Nullable Page page;
  private long[] rowIds = {END};
  private int row;
  private int firstUncopiedRow;

  RowIdCursor(PageSource pages, int rowIdColumn) {
    this.pages = pages;
    this.rowIdColumn = rowIdColumn;
    loadPage();
  }

  static long[] getRowIds(Page page, int column) {
    return ((LongColumn) page.getColumn(column).flatten()).values();
  }

  /** Returns {@link #END} after the last row. */
  long getRowId() {
    return rowIds[row];
  }

  /** Returns the current row's value in a flat BIGINT column. */
  long getLong(int column) {
    return getRowIds(Objects.requireNonNull(page), column)[row];
  }

  /** Moves to the next row. {@code copies} has the passed row after {@link #flushCopies}. */
  void advanceRow(@Nullable PageBuilder copies) {
    if (++row == Objects.requireNonNull(page).rowCount()) {
      if (copies != null) {
        flushCopies(copies);
      }
      loadPage();
    }
  }

  /** Throws unless all rows were passed. A cursor stops at an id that its scan lacks. */
  void checkEnded() {
    if (getRowId() != END) {
      throw new IllegalStateException("The second scan of a table lacks row id " + getRowId());
    }
  }

  void flushCopies(PageBuilder copies) {
    if (page != null) {
      copies.appendRange(page, firstUncopiedRow, row - firstUncopiedRow);
      firstUncopiedRow = row;
    }
  }

  private void loadPage() {
    page = pages.nextPage();
    rowIds = page == null ? new long[] {END} : getRowIds(page, rowIdColumn);
    row = 0;
    firstUncopiedRow = 0;
  }
}
