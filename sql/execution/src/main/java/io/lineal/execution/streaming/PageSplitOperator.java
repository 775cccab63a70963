package io.lineal.execution.streaming;

import io.lineal.core.column.Column;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Page;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.runtime.RowSizes;
import java.lang.ref.WeakReference;
import java.util.Arrays;

/**
 * Splits the pages that would be too large to copy. A join or an explode can repeat one long value
 * in every row of a page, which costs nothing until a consumer stores the rows.
 */
public final class PageSplitOperator implements Operator {
  private final Operator input;
  private final ColumnBound[] bounds;

  public PageSplitOperator(Operator input, int columnCount) {
    this.input = input;
    bounds = new ColumnBound[columnCount];
    Arrays.setAll(bounds, _ -> new ColumnBound());
  }

  @Override
  public PageSource openTask(int taskIndex) {
    return input.openTask(taskIndex).expandPages(this::splitPage);
  }

  private PageSource splitPage(Page page) {
    // A scan enlarges its pages only if it has the memory, and their consumer copies them in parts.
    long maxBytes =
        RowSizes.MAX_PAGE_BYTES
            * Math.ceilDiv(
                Math.clamp(page.rowCount(), 1, Page.CLUSTERED_ROW_COUNT), Page.TRANSIENT_ROW_COUNT);
    return getUpperBound(page) <= maxBytes
            || page.rowCount() == 1
            || RowSizes.sumBytes(page) <= maxBytes
        ? PageSource.of(page)
        : RowSizes.copyRows(page, page.rowCount());
  }

  private long getUpperBound(Page page) {
    long byteCount = 0;
    for (int index = 0; index < bounds.length; index++) {
      byteCount += bounds[index].getUpperBound(page.getColumn(index));
    }
    return byteCount;
  }

  /** Bounds a column's size by the longest entry of a dictionary that enough rows have used. */
  private static final class ColumnBound {
    private static final int SCANNED_ENTRIES_PER_LOOKUP = 16;

    /** Weak, because a dictionary can be a join's table, whose memory is released. */
    private WeakReference<FlatColumn> dictionary = new WeakReference<>(null);

    private long rowCount;
    private long maxValueBytes;

    long getUpperBound(Column column) {
      if (column instanceof DictionaryColumn encoded) {
        if (!dictionary.refersTo(encoded.dictionary())) {
          dictionary = new WeakReference<>(encoded.dictionary());
          rowCount = 0;
          maxValueBytes = -1;
        }
        rowCount += column.rowCount();
        if (maxValueBytes < 0
            && rowCount * SCANNED_ENTRIES_PER_LOOKUP >= encoded.dictionary().rowCount()) {
          maxValueBytes = RowSizes.getMaxValueBytes(encoded.dictionary());
        }
        if (maxValueBytes >= 0) {
          return maxValueBytes * column.rowCount();
        }
      }
      return RowSizes.sumBytes(column, 0, column.rowCount());
    }
  }
}
