package io.lineal.core.column;

import io.lineal.core.Heap;
import java.util.IdentityHashMap;

/** Selects rows without copying strings and nested values. */
public final class ColumnViews {
  /** A view keeps its whole source alive, so it must select at least this fraction of it. */
  private static final int MAX_SOURCE_ROWS_PER_VIEW_ROW = 4;

  private ColumnViews() {}

  /**
   * Returns the rows {@code rows[0 .. count)}. Strings and nested values become views, so that they
   * are copied once, by the operator that finally stores them.
   */
  public static Column selectRows(Column column, int[] rows, int count) {
    return (long) count * MAX_SOURCE_ROWS_PER_VIEW_ROW < column.rowCount()
        ? column.gatherRows(rows, 0, count)
        : createView(column, rows, count);
  }

  public static Page selectRows(Page page, int[] rows, int count) {
    Column[] result = new Column[page.columns().length];
    for (int i = 0; i < result.length; i++) {
      Heap.checkColumn(i);
      result[i] = selectRows(page.getColumn(i), rows, count);
    }
    return new Page(count, result);
  }

  /**
   * Like {@link #selectRows(Page, int[], int)}, but numbers become views too, and columns that
   * share their ids still do. A chain of selections then gathers each value once, at its end.
   */
  public static Page selectRowsLazily(Page page, int[] rows, int count) {
    return (long) count * MAX_SOURCE_ROWS_PER_VIEW_ROW < page.rowCount()
        ? selectRows(page, rows, count)
        : createViews(page, rows, count);
  }

  /** Like {@link #selectRowsLazily} for a page that stays alive anyway. */
  public static Page createViews(Page page, int[] rows, int count) {
    int[] selectedRows = Heap.copyArray(rows, count);
    IdentityHashMap<int[], int[]> selectedIds = new IdentityHashMap<>();
    Column[] result = new Column[page.columns().length];
    for (int i = 0; i < result.length; i++) {
      Heap.checkColumn(i);
      result[i] =
          switch (page.getColumn(i)) {
            case FlatColumn flat -> new DictionaryColumn(count, selectedRows, flat);
            case DictionaryColumn view ->
                new DictionaryColumn(
                    count,
                    selectedIds.computeIfAbsent(
                        view.ids(), _ -> view.gatherRows(rows, 0, count).ids()),
                    view.dictionary());
            case ConstantColumn constant -> constant.gatherRows(rows, 0, count);
          };
    }
    return new Page(count, result);
  }

  public static boolean isFixedWidth(FlatColumn column) {
    return column instanceof LongColumn || column instanceof Int128Column;
  }

  /** Like {@link #selectRows} for a column that stays alive anyway, so that a view always pays. */
  public static Column createView(Column column, int[] rows, int count) {
    return column instanceof FlatColumn flat && !isFixedWidth(flat)
        ? new DictionaryColumn(count, Heap.copyArray(rows, count), flat)
        : column.gatherRows(rows, 0, count);
  }
}
