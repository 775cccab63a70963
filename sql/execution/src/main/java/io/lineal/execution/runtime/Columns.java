package io.lineal.execution.runtime;

import io.lineal.core.Heap;
import io.lineal.core.column.ColumnViews;
import io.lineal.core.column.Page;
import io.lineal.core.type.DataType;
import io.lineal.execution.key.RowSelections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Small operations on columns, column lists and row index buffers. */
public final class Columns {
  private Columns() {}

  public static List<DataType> selectTypes(List<DataType> types, List<Integer> indexes) {
    return indexes.stream().map(types::get).toList();
  }

  public static List<Integer> createIndexes(int start, int end) {
    return IntStream.range(start, end).boxed().toList();
  }

  /** Returns {@code buffer}, or a longer array with the same contents if it is too short. */
  public static int[] ensureLength(int[] buffer, int length) {
    return buffer.length >= length
        ? buffer
        : Heap.copyArray(buffer, Math.max(length, 2 * buffer.length));
  }

  /**
   * Returns the rows whose group id is not negative, or null if there are none, and compacts {@code
   * groupIds} to match. Overwrites {@code rows}.
   */
  public static @Nullable Page filterRowsWithGroup(Page page, int[] groupIds, int[] rows) {
    int count = RowSelections.selectNonNegative(groupIds, page.rowCount(), rows);
    for (int i = 0; i < count; i++) {
      groupIds[i] = groupIds[rows[i]];
    }
    return filterRows(page, rows, count);
  }

  /**
   * Like {@link ColumnViews#selectRows} for distinct rows in any order. Returns null for no row.
   */
  public static @Nullable Page filterRows(Page page, int[] rows, int count) {
    if (count == 0) {
      return null;
    }
    return count == page.rowCount() ? page : ColumnViews.selectRows(page, rows, count);
  }
}
