package io.lineal.execution.sort;

import io.lineal.core.column.Column;
import io.lineal.core.column.Page;
import io.lineal.core.column.PageBuilder;
import io.lineal.core.plan.SortKey;
import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.runtime.SpillFile;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges sorted runs of flat pages, a page at a time.
 *
 * <p>No unread row precedes the smallest last row of the runs' current pages. Each step takes all
 * rows up to that bound and sorts them, which is faster than a heap of single rows.
 */
final class RunMerger implements PageSource {
  private final List<DataType> types;
  private final RowComparator comparator;
  private final List<Cursor> cursors = new ArrayList<>();

  private static final class Cursor {
    final PageSource run;
    Page page;
    int nextRow;

    Cursor(PageSource run, Page page) {
      this.run = run;
      this.page = page;
    }

    /** Returns false at the end of the run. */
    boolean refillPage() {
      if (nextRow < page.rowCount()) {
        return true;
      }
      Page next = run.nextPage();
      if (next != null) {
        page = next;
        nextRow = 0;
      }
      return next != null;
    }
  }

  RunMerger(List<DataType> types, List<SortKey> keys, List<SpillFile> runs) {
    this.types = types;
    comparator = new RowComparator(types, keys);
    for (SpillFile run : runs) {
      cursors.add(new Cursor(run.consumePages(), new Page(0, new Column[0])));
    }
  }

  /** Returns unsorted rows that precede all rows of later calls. */
  @Override
  public @Nullable Page nextPage() {
    cursors.removeIf(cursor -> !cursor.refillPage());
    if (cursors.isEmpty()) {
      return null;
    }
    Page bound = cursors.getFirst().page;
    for (Cursor cursor : cursors) {
      if (comparator.compareRows(
              cursor.page, cursor.page.rowCount() - 1, bound, bound.rowCount() - 1)
          < 0) {
        bound = cursor.page;
      }
    }
    PageBuilder builder = new PageBuilder(types);
    for (Cursor cursor : cursors) {
      int end = findEnd(cursor, bound);
      builder.appendRange(cursor.page, cursor.nextRow, end - cursor.nextRow);
      cursor.nextRow = end;
    }
    return builder.build();
  }

  /** Returns the cursor's first row that follows the last row of {@code bound}. */
  private int findEnd(Cursor cursor, Page bound) {
    int low = cursor.nextRow;
    int high = cursor.page.rowCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (comparator.compareRows(cursor.page, middle, bound, bound.rowCount() - 1) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
